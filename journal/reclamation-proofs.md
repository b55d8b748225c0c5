# Freeing records on the proof of a release

## Problem

A release was only a hint. Each dead fragment cost a read of its head and a lookup, six per photo, and each
group a fence command in every shard. Packing looked up the live records too, every time. On real file
systems reclamation fell behind at 1,000-2,000 deletes a second. Choosing the next group visited all of
them, and every erasure fetched the cluster map. [reclamation-method.md](reclamation-method.md) has the earlier design.

## When a release is proof

`crates/index/src/maintenance/model.rs` explores 52,963 states of one fragment and its relocated copy,
with every command repeated at any time, a restore, and a disk that restarts or is rolled back. No
referenced location is freed, and dropping any of its eight rules gives a violation.

- A release is proof only if the location was fenced *when it was released*. Otherwise a duplicate of the
  PUT can reference it again. So shards now fence each sealed group in the command that removes their
  release rows, which adds no command.
- The earlier design rejected proofs because of restores. Two rules answer that: a report names the disk's
  incarnation from before the query, and the controller confirms the incarnation before the freeing.
- The model's first run failed: a restore also loses fences, so a delayed command could reference bytes that
  were freed before it. That is the documented loss of a restore, and the property now says so.

With a mean lifetime of 6.7 s, about 30% of the photos die before their fence. For those:

| Option | Lookups per delete | Verdict |
|---|--:|---|
| The disk reads the head and looks it up | 1.8, estimated | rejected |
| The forwarder holds the release until its fences, and confirms the chunk once | 0.27-0.31, measured | built |
| Fence sooner | fewer | rejected: slow PUTs would fail |

## Measurements

All used `scripts/lifecycle.py` with the servers on 8 cores of an overloaded virtual machine, and the live
objects and the group size scaled with the rate. Equal runs differ by up to 75% in CPU time there, so
only counts and disk use are reliable. Except where noted, disk use is overstated by about 7% for photos and 4.5% for
small objects: the load generator did not yet count an object as live before its read-back.

The change alone, 1d74aa6 against 9b4ca9a, at 1,500 photos/s on tmpfs, in alternating runs:

| | Before | After |
|---|---|---|
| Storage CPU per cycle, us | 1,057; 1,782; 1,626 | 1,004; 1,682; 1,242 |
| Index CPU, us | 648; 1,203; 1,149 | 628; 1,139; 802 |
| Gateway CPU, which the change does not touch, us | 837; 1,491; 1,364 | 857; 1,531; 1,110 |
| Storage and index over gateway | 2.04; 2.00; 2.03 | 1.90; 1.84; 1.84 |
| p99, ms | 385; 59; 57 | 246; 50; 733 |

That is about 8% of storage and index CPU, far less than the guess. Aligned records had already removed the
costly part, the unaligned punches. In one pair of runs at 3,000/s, which saturated the cores, the old
code served 2,765/s with a disk use of 2.44, and the new one 3,007/s with 1.52.

## Punching against copying

On loop devices in memory, one run each. The size from which a record is punched was changed in `add_releases`.

| Load | File system | Method | Disk use | Storage CPU, us | p99, ms |
|---|---|---|--:|--:|--:|
| 1,200 photos/s | ext4 | **punch** | 1.53 | 1,871 | 148 |
| | | pack | 1.96 | 2,326 | 261 |
| | XFS | **punch** | 1.63 | 2,180 | 191 |
| | | pack | 1.88 | 2,257 | 377 |
| 6,000 objects of 8 KiB/s | ext4 | **pack** | 1.57 | 411 | 807 |
| | | punch, which served 3,938/s | 1.81 and rising | 614 | 1,401 |
| | XFS | **pack** | 1.54 | 425 | 442 |
| | | punch | 3.23 and rising | 476 | 1,974 |

So records from 16 KiB are punched, and smaller ones packed. Neither met 1.4, because the limit of 20% dead
bytes left no room for padding, undelivered releases and running jobs. Starting at four fifths of it gave 1.35-1.42 for
photos on XFS and 1.33-1.41 for small objects on ext4. With the corrected count of live objects, small objects
on tmpfs held 1.28-1.29. Packing then writes 1.7-1.9 bytes per appended byte instead of 1.1.

The lower start also picked groups whose releases were not proven yet, and looked all their records up: 2.6
lookups per small delete instead of 0.24. Waiting three polls after the fence brought that to 1.5.

## One real disk

All nodes on one virtual disk, photos, 15,000 live, `scripts/measure_maintenance.py reclaim`, one run each.
The target, 75% of the fresh rate with a disk use of 1.4, was **missed**.

| File system | Fresh PUT/s | Offered | Served | Disk use: mean, peak |
|---|--:|--:|--:|--:|
| ext4 without a journal, `discard` | 2,492 | closed loop | 1,336 | 1.50, 1.67 |
| | | 1,870 | 1,849 | 2.28, 3.07 |
| | | 1,870, beside a build | 1,228 | 1.35, 1.69 |
| XFS on a loop device over it, no `discard` | 1,599 | 1,198 | 1,052, with two stalls | 1.33, 1.41 |

On that ext4, 970 of about 1,330 sampled waiting threads were in `blkdev_issue_discard` under
`ext4_punch_hole`: each hole waits about 8 ms for the device. The cause of the stalls on XFS was not isolated.

## The periodic pass

It looked up every record twice per erasure period, because a hint could be lost silently. A release row is now
removed only after its disks have counted it, or with a note in the shard that a disk missed it. A group is
looked up once, and again only after such a note, a restart or an unproven release. Otherwise its pass frees
the listed records and syncs. The scrub still looks everything up. This was not measured at scale.

[reclamation-cost.md](reclamation-cost.md) corrects the real-disk figures, and the number of lookups.

## What the tests found

- Records of failed PUTs and hedges are never released. With lookups only for nearly empty groups, they would
  have stayed until the periodic pass. A group is now looked up once at an eighth of its length, or when half is gone and it is quiet.
- A search for keys, not only payloads, found two ways for a name to stay in a record list: a crash between
  the freeing and the list's update, and a hole in a packed file.
