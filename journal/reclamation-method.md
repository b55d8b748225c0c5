# Reclamation: finding dead bytes, and copying against punching

## Problem

At the target rate a day of PUTs nearly equals the stored bytes, so in steady state there is a DELETE
for each PUT. A storage node has no index of its own, and 4 billion photos are 24 billion records.

## Finding the dead bytes

These three were compared on paper only.

| Option | Cost | Verdict |
|---|---|---|
| Sample records of every group | 1.2 million groups x 32 lookups a pass, even when nothing is deleted | rejected |
| A dead-byte counter row per group and shard | 6 read-modify-writes per DELETE on every replica | rejected |
| One row per Raft entry that lists the released fragments, consumed by the shard's worker | 1 put and 1 delete per batch | built |

The rows are only hints. The proof of death is one query that returns the fence and the references from
the same snapshot. The first plan was to fence every shard and remember that on the storage node, but a
restored shard loses its fences, and that memory would then be wrong.

## Copying against punching

Commit 8ba0f82 has both, behind `--reclaim-method`. Setup: `scripts/measure_maintenance.py reclaim`, 8
storage nodes, 3 index nodes and 2 gateways on 8 cores of a busy virtual machine, tmpfs, 2-10 ms syncs.
Fresh photo PUTs had p99 115 ms at 5,000/s there. **Each row is one run**, so only large differences
count. Disk use is allocated bytes over live fragment bytes, averaged over the second half of the run.

Uniform deletes of photos, 3,000 PUT/s, 18,000 live, 32 MiB groups:

| Method | Disk use | Bytes written | PUT p99 | Storage CPU per PUT |
|---|--:|--:|--:|--:|
| Scan and copy | 1.95, peak 2.39 | 1.19x | 684 ms | 1,065 us |
| Scan and punch | 1.39, peak 1.51 | 1x | 198 ms | 1,157 us |
| Punch the hinted offsets, in batches | 1.39, peak 1.43 | 1x | 156 ms | 983 us |

Uniform deletes of 4 KiB objects, 8,000 PUT/s, 64,000 live, 16 MiB groups:

| Method | Disk use | Bytes written | PUT p99 |
|---|--:|--:|--:|
| Copy above 20% dead | 1.72, peak 1.84 | 1.46x | 2,507 ms, and 3,077 errors |
| Punch | 1.79, peak 1.97 | 1x | 1,081 ms |
| Copy above 30% dead | 1.72, peak 1.99 | 1.37x | 496 ms |

Copying photos could not keep up. Punching a lone 4 KiB record frees nothing, because it shares both its
blocks with its neighbours. So neither method was removed, only the switch: a collection computes how
many blocks its live records would pin, and copies if that is over 9/8 of their size.

Small objects under uniform deletes remain the weak case. Each copied record costs three lookups and a
row rewrite on every replica, and no variant held 1.5x or 100 ms.

## What the profile changed

With scan and punch, 11% of storage CPU was in `pread`, which rereads the zeros of earlier holes, and 16%
in `futex`, with two thread handoffs per hole. Hints now carry the offsets of records of 16 KiB or more, so
such a group is punched without a scan, and holes are punched in batches. The two changes were only
measured together.

Each erasure syncs twice on a disk that does one sync at a time, so small groups hurt. With 128 MiB groups
and 30,000 live photos:

| Deletes | PUT/s | PUT p99 | Disk use |
|---|--:|--:|--:|
| Oldest first | 3,500 | 101 ms | 1.20, peak 1.24 |
| Uniform | 2,500 | 95 ms | 1.31, peak 1.33 |
| Uniform, one erasure at a time per disk (kept) | 2,500 | 85 ms | 1.33, peak 1.35 |

These p99 figures include the first third of the run, before deletes begin. The 2 s fence delay is a
fifth of an object's life here, which inflates disk use.
