# Disks that hang, cannot read a sector, or are full

**Problem.** At 780b24a a disk failed only if its writes returned errors. I/O that never returned left it
healthy and took all 512 blocking threads of its node. A persistent `EIO` stopped the scrub at that sector
forever. Repair filled disks to 0 bytes, and each `ENOSPC` then retired a file. These options were compared
by reasoning; the tests are in `simulation/tests/volume` and `tests/faults/test_storage_limits.py`.

## Hung I/O

| Option | Verdict |
|---|---|
| Time out each operation | Rejected. The thread goes on, and a late rename of a packed copy could replace a group with the unfinished file of the retry. |
| Compare the oldest start time with the clock | Rejected. A process that was paused for a minute would fail all its disks on waking. |
| Count ticks of a task, wait for started operations, refuse new ones while one is overdue | Built. The disk recovers by itself if the operation returns. |

Each disk has its own limits of blocked threads, for reads, writes and frees, so that a sync never waits for
a thread behind a punch. Two calls on the network thread could also block. A `RWF_NOWAIT` read may start
read-ahead, which waits for a request slot, so it now follows a `cachestat` check on a descriptor without
read-ahead. Closing a removed file frees its blocks, so that moved to another thread.

## Unreadable sectors

The first plan was to show an unreadable block to the scan as garbage, like bit rot. That loses data when the
error comes and goes: the scan reports damage, the shards verify their fragments there and find them intact,
and the damage is then erased as unreferenced, with its live records. So a block that fails four reads in a
scan stays unreadable for scans and verification until it is freed or the node restarts. Reads for clients and
repair still ask the disk. Packing uses the real bytes, or it would copy the garbage into a live record.

Punching the bad block to make the damage permanent was rejected: a controller that fails all reads for a minute
would lose a disk. A group's first block says whether it is packed, so without it the whole group is rebuilt.

## Full disks

A write that gets `ENOSPC` is undone by truncation, so the file stays open, and appends fail for a second without
I/O. Running out of descriptors is treated alike and no longer counts against the disk. The free space estimate
also forgot the queued appends at each measurement, which could exceed the reserve of a small disk.

Repair stops at the compaction reserve. Uploads stop a quarter of a reserve earlier; otherwise a cluster that
uploads had filled could not repair one corrupt fragment.

## Memory

Compaction put its copies in the read-back cache, where each kept a 4 MiB scan buffer allocated. With a budget of
256 MiB, uniform deletes alone reached only 68-184 MiB. Keeping one record in 60 of a 420 MiB group reached 266 MiB,
and is now the test. Every record now has its own buffer, copies are not cached, and scans read 1 MiB at a time.
