# What reclamation costs after a minute of load

All runs are single ones on a busy 32-core virtual machine, with the servers on 8 cores and no link-time
optimization. The later builds also have unrelated changes, so only the counters isolate reclamation.

## Small objects

    scripts/lifecycle.py --load small --rate 8000 --live-objects 80000 --warmup-seconds 25 \
        --cluster-arguments=--storage-args=--group-size=64MiB

In a profile at 10,000/s, packing was about half of the storage nodes' CPU: 14% in `pread`, most of the 26% in
`pwritev`, about 10% in freeing the replaced file, and 7% in user space.

| Build | Lookups per cycle | Packed per written byte | Storage CPU, us | p99, ms | Disk use |
|---|--:|--:|--:|--:|--:|
| 3dbf55d | 3.0 | 2.68 | 329 | 399 | 1.32 |
| Wait for proofs, seal without a scan, yield while packing | 0.5 | 2.48 | 336 | 247 | 1.32 |
| Also pack from 95% of the limit instead of 80% | 1.1 | 1.73 | 297 | 118 | 1.36 |

The first two rows saturated the cores. The last one relocates remainders below 4 MiB, which the second did not;
that explains its lookups, and happens at this rate only with groups of 64 MiB or less.

- **Lookups.** A release is confirmed when the groups of *all* its fragments are fenced, which is up to one group's
  fill time after the first. A group was collected 0.75 s after its own fence, had too many unproven bytes, and was
  scanned. It now waits while confirmations keep arriving. The open group was always scanned; now it is only sealed.
- **Latency.** On tmpfs, and from the page cache, neither a read nor a write suspends. So one packing held the node's
  only network thread for a whole group. It now yields after each read of 512 KiB.
- **Copies.** A group that is packed at a dead share `f` is copied `(1 - f) / f` times, so the threshold is the lever.
- **Punching small records one by one** took 7.5% of a node's CPU on ext4. Each takes about ten hops to a blocking
  thread and frees almost nothing. It was also the fallback after any failed copy, so a timeout under overload
  started thousands. Above 16 such records plus one per 256 KiB of live bytes, the group is now packed, and
  reclamation retries a copy once. Neither change was measured alone.

Not built: writing slices of the read buffer instead of copying them (an estimated 1% of a cycle), and punching only
the whole blocks inside 8 KiB records. The latter would cut the copies to about 0.7, but a scan would see the
remains as damage, and on a real file system each hole costs 14-26 us.

### On 60 machines

With the second row's changes, 120,000 cycles/s still made 3.7 lookups per cycle. With 256 shards a round of releases
takes 2 s there, so the first confirmation comes 2-4 s after the fence, and the disks waited 0.75 s. The wait now
follows the round, also for depleted groups, and the limit of unproven releases is per node, 98,304 instead of 8,192 per
shard. This cause was derived from the code: three nodes on one host did not reproduce it.

An object lives 3.3 s in that load, and a group is open for 5 s. So most dead bytes are in groups that cannot be
collected yet, in proportion to the write rate. They were counted as a backlog, which is why `status` reported one at a
flat disk use. `dead_bytes_that_only_wait_for_their_fence_are_no_backlog` has that load.

## Photos

At 2,500/s with 30,000 live, reclamation is `fallocate` (8.6% of storage CPU on tmpfs, nearly all of it freeing pages)
and the lookups. Those fell from 1.8 to 0.6 per cycle. A punch costs the same at any time, so it now starts at 60% of the
limit, which took disk use from 1.27 to 1.22. At first that made 245 jobs per second on eight disks (at 2,000/s with 15,000 live), one for each
arrival of releases; a group that still receives releases now gathers a batch, and there are 38.

## One real disk

All nodes share one virtual disk, with no added sync latency.

    scripts/measure_maintenance.py reclaim --parent-directory DIR --sync-latency-ms 0 --size 200KiB \
        --cluster-arguments=--storage-args=--group-size=128MiB --connections 450 \
        --delete uniform --live-objects 15000 --warmup-seconds 20 --duration-seconds 15

The fresh rate is from the same command with 300 connections and no deletes, run just before. Except in the last
rows, the file system is 11 GiB on a loop device with direct I/O, and has no `discard`.

| File system | Connections | Punching from | Fresh PUT/s | With deletes | Share | Disk use: mean, peak |
|---|--:|--:|--:|--:|--:|--:|
| XFS | 300 | 80% | 2,305; 2,722 | 1,604 | 59-70% | 1.33, 1.38 |
| | 450 | 80% | 2,043 | 1,728 | 85% | 1.41, 1.45 |
| | 450 | **60%** | 1,533 | 1,281 | 84% | 1.32, 1.37 |
| ext4 | 300 | 80% | 2,512 | 1,840 | 73% | 1.31, 1.35 |
| | 450 | 80% | 2,179 | 2,123 | 97% | 1.34, 1.36 |
| | 450 | **60%** | 2,505 | 1,685 | 67% | 1.29, 1.31 |
| ext4 without a journal, `discard` | 300 | 80% | 2,026 | 1,206 | 60% | 1.70, 1.76 |
| | 450 | 80% | 1,885 | 1,537 | 82% | 2.02, 2.26 |

Builds and tests used the same device, whose fresh bandwidth varied from 507 to 786 MB/s between minutes. So the shares
are rough, and the two ext4 runs with 450 connections leave open whether the earlier punching costs rate. 235 PUTs failed in the
last XFS run and 11 in the first ext4 run, each with seconds whose p99 exceeded 1 s; [disk-stalls.md](disk-stalls.md) has their likely cause.

**Part of the lost rate was the measurement.** A connection spends a quarter to a third of its time in its DELETE, so
with equal connections fewer PUTs were in flight and each sync carried less. In the first run with 450, ext4 wrote 685 MB/s against 692 fresh,
and the device was 95-98% busy in both. It got twice as many write requests, because new groups fill the holes of old ones.
On XFS, most blocked threads were in `xfs_buf_lock`.

**With `discard` and no journal the target is still missed.** Each hole is a synchronous request to the device, which
served 3,600 per second beside the writes, for 9,200 dead fragments. Ten jobs per disk instead of four were tried; that
run shared the disk with another load and did not finish, so the change was dropped. Copying instead would at least halve
the PUT rate.
