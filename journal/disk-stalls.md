# Stalls on real disks

## Problem

Commit 0cfd3e2 moved nearly all Python tests to tmpfs, because stalls of the host's disk failed them. tmpfs has neither direct I/O
nor a sync. One benchmark on XFS had also failed 235 PUTs in a stall ([reclamation-cost.md](reclamation-cost.md#one-real-disk)).
Neither had a known cause.

All numbers are from one 32-core virtual machine, whose only disk is virtio with ext4, **no journal** and `discard`. Builds and
other tests ran beside every measurement, at a load average of 20 to 150. Each row is one run unless it says otherwise.

## What the machine does without groupstore

A probe appended 64 KiB with `O_DIRECT` and called `fdatasync`, every 5 ms, beside one other activity.

| Other activity | Its duration | The probe's longest write | Its longest sync |
|---|--:|--:|--:|
| None | | 7 ms | 6 ms |
| Eight direct writers with syncs, 16 GiB | 10.6 s | 22 ms | 27 ms |
| 4,000 punches of 52 KiB | 6.1 s | 6 ms | 6 ms |
| Removal of that file, with 4,077 discards | 0.9 s | 6 ms | 20 ms |
| Removal of 40,000 small files | 9.8 s | 10 ms | 6 ms |
| Writeback of 8 GiB of dirty pages | 3.0 s | 103 ms | **190 ms** |
| Removal of 8 GiB | 0.6 s | 60 ms | **181 ms** |
| Removal of 16 GiB | 2.2 s | 87 ms | **240 ms** |

A second probe, with 4 KiB every 20 ms, saw a sync of 300 ms during the writeback.

So bulk writeback and large discards delay every sync on the device, and a PUT waits for two syncs in sequence. A test run had both.
This kernel keeps dirty pages for 600 s, so a build's output is written back in the middle of the tests. And before 0cfd3e2, pytest
kept each test's files, and removed a whole earlier run at once.

**No stall of seconds was reproduced.** The second probe ran for over half an hour and saw no sync above 400 ms. The stalls that
led to 0cfd3e2 may have come from these two causes on a slower host, but that is a guess.

## What groupstore did

Blocked threads were sampled from `/proc/PID/task/TID/stack` every 40 ms under the `reclaim` benchmark. To find what an append
depends on, `strace -e inject=CALL:delay_exit=1500000` delayed each punch, removal, rename and truncation by 1.5 s.

- **A slow free failed the whole disk.** A disk counted as hung once any operation was 30 s old, and a batch of 128 punches or
  one removal was one operation. With the delay and 1,000 PUT/s for 60 s, the p99 stayed at 30 ms for 36 s, and then all 24,107
  remaining PUTs were refused. Without injection, a discard took 5 ms under load, and a punched group of 1 GiB has thousands of extents,
  so its removal can approach the timeout. Now each successful sync restarts the age of the running frees, and the same run refused
  nothing, at a p99 of 37 ms. An earlier pair of runs on saturated cores showed the same outage, and `cluster_busy` refusals in both builds.
- **The network thread could close a removed file.** Closing the last descriptor frees the blocks, which took up to 0.6 s for a
  group of 128 MiB. Another thread was meant to do that, but a response that waited for `sendfile` held its own reference, and
  dropped it on the thread that also serves appends. This was found by reading; no sample caught it. The descriptor's own destructor
  now hands it over.

Wrong guesses:

| Suspect | Evidence |
|---|---|
| Directory syncs at a group's rollover | The next file is created when the open one is half full, by another task. |
| Frees occupy the threads of appends | They have their own limit. No network or Raft thread was sampled in disk I/O. |
| Removal of Raft log or RocksDB files | At 8,000 PUT/s, with read-backs and deletes, the PUT p99 was 276 ms with the delay and 293 ms without, and nothing failed. A run at 15,000/s with the delay did fail requests, but had no control on an equally busy machine. |

## XFS: fragmented free space

The benchmark of [reclamation-cost.md](reclamation-cost.md#one-real-disk) ran on 11 GiB of XFS on a loop device, which eight storage
nodes and three index nodes shared.

| Build, seconds measured | PUT/s | p99 | Failed PUTs | Samples of appends: at the device, at the allocator |
|---|--:|--:|--:|--:|
| 0.3.0, 15 | 2,308 | 369 ms | 0 | 1,387; 1,168 |
| 0.3.0, 55 | 1,604 | 684 ms | 76,839 | 1,761; 4,628 |
| With the fixes above, 55, on busier cores | 878 | 713 ms | 0 | 1,002; 1,402 |

Once the appends have cycled through the file system, its free space consists of punched holes: after the last run it had 40,892 free
extents, of 132 KiB on average and none of 1 MiB. A write of 2 MiB then needs about 15 allocations. Each waits for its allocation
group's lock (`xfs_read_agf`) behind the punches, and the holder may force the log because it chose a hole that is not durable yet
(`xfs_extent_busy_flush`). A probe that appended single blocks to the same file system never took 40 ms to write. The reason for the second
run's failures was not recorded; refusals by admission are likely. The fixes above do not touch this, so the last row shows no gain.

A C program without groupstore had eight appenders of 1.2 MiB with a sync, and punched random records of 52 KiB to keep 1.7 GB live in
3 GiB of XFS. Three alternating runs of 20 s:

| Variant | MB/s | Append p99, ms | Longest, ms | Records not yet punched |
|---|--:|--:|--:|--:|
| 32 punching threads, like eight nodes | 297, 273, 290 | 102, 101, 93 | 141, 138, 136 | 208 to 3,608 |
| 4 punching threads | 246, 275, 264 | 101, 115, 104 | 158, 186, 159 | 14,728 to 24,170 |
| 32, and each next file preallocated | 234, 221, 236 | 397, 644, 543 | 2,524, 2,275, 2,056 | 4,216 to 5,581 |

Fewer punches at once did not help the appends, and fell behind. Preallocation took the median from 21 to 12 ms, but made the same allocations, and
the rollover then waited for them. Neither was built. **This cause remains.** Removing it needs free space in large extents, which
means copying groups instead of punching them, at the cost that [reclamation-method.md](reclamation-method.md) measured. A node with a file system to
itself has an eighth of these punching threads; that was not measured.

## The tests

Every test cluster is on the host's disk again, with the assertions from before 0cfd3e2, except in the tests that compare the
latencies of disks. A session first writes back all dirty pages, and each test's files are removed when it passes, so no removal is
large. Deferring the removals to the end was rejected, because it needs the space of all tests at once.

The 695 Python tests of that day passed on the disk at their first attempt, at a load average above 100, and partly beside the XFS runs.

## Thirty minutes of uniform deletes

Two runs of uniform deletes had once been seconds behind ([total-gain.md](total-gain.md#uniform-deletes-at-half-of-goodput)).
[docs/scaling.md](../docs/scaling.md#thirty-minutes-of-uniform-deletes) has three runs of 30 minutes, on three 8-core virtual machines with
ext4, no journal and `discard`. They had an eighth of that rate, and a real disk instead of tmpfs, so they do not repeat it exactly.
In 30 s trials, one machine sustained 1,700 photos/s, one stalled at 1,200 and one collapsed at 2,200.

Each second had a sample of `/proc/stat`, the device's counters and every node's resident size. A separate process overwrote one allocated block with
`O_DIRECT` and synced it every 20 ms. A second counts as slow if its PUT p99 was above 500 ms, or if none of its PUTs succeeded.

| Slow seconds | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| The probe's sync took 100 to 947 ms, at most 2 s earlier or later | 116 | 17 | 12 |
| Otherwise, CPU steal was 4 to 5 of the 8 cores | 20 | 0 | 0 |
| Neither | 0 | 0 | 0 |
| For comparison: the share of the other seconds with such a sync | 8% | 4% | 1% |

- **The device slowed down without being asked for more.** In the worst stall of run 2, it completed 291 writes of 113 MiB in a second, at 216 ms each, and 89
  discards. An ordinary second had about 7,500 writes of 330 MiB at 1.3 ms, and 6,300 discards. The cores were mostly idle. The longest stage of the logged slow
  requests was `commit` or `append` in 577 of 624.
- **The stalls follow the machine, not the run's clock.** The three runs had equal loads, and their stalls came at different times. Their number follows the CPU steal.
  The host was not visible, so a delayed cost of our own discards is not excluded.
- **One second was probably ours.** Second 914 of run 3 had a p99 of 514 ms. Just before, the index nodes' CPU use doubled and writes rose by 70 MiB, and then the mean
  discard tripled in size. That fits a compaction on all three replicas, which here share one disk. Nothing was changed for it.
- **Fresh memory is slow on these machines.** Touching 24 GiB once took 73 to 81 s. That supports the guess about the original stall, whose data was on tmpfs, and does not prove it.
  Here the memory was touched before the runs.
