# Reclamation: finding dead bytes, and copying against punching

[reclamation-proofs.md](reclamation-proofs.md) has since replaced the hints and the lookups.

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

Small objects under uniform deletes were the weak case. Each copied record costs three lookups and a
row rewrite on every replica, and none of these held 1.5x or 100 ms.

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

## Packing small records in place

Relocation's cost is in the index, so the third method leaves the index alone: the group is rewritten
without its dead records, in a format that keeps every offset (`docs/formats.md`). Relocation remains for a
group that is under 1/16 live, where the map and the file itself are the overhead, and for a nearly full disk.
The price is a second disk read per GET, no `sendfile` from such a group, and a new format version.

Reference setup on an otherwise idle 32-core virtual machine, commit c7d84a1. Three alternating runs; for
the first row, `choose_method` returned `Relocate` in place of `Pack`:

    scripts/measure_maintenance.py reclaim --size 4KiB --connections 4000 --delete uniform \
        --live-objects 500000 --warmup-seconds 18 --duration-seconds 8 \
        --cluster-arguments=--storage-args=--group-size=64MiB

| Method | PUT/s | p99, ms | Failed PUTs | Disk use | Bytes written | Index CPU per PUT, us |
|---|--:|--:|--:|--:|--:|--:|
| Relocate | 29,048, 31,559, 26,295 | 130, 128, 143 | 76,135, 34,473, 73,684 | 1.56-1.58 | 1.8x | 281, 265, 305 |
| Pack (kept) | 38,670, 40,705, 34,435 | 100, 95, 110 | 0 | 1.40 | 2.2-2.3x | 172, 162, 185 |

Relocation wrote less only because it fell behind.

## Steady state against fresh writes

The same machine and commit, in a closed loop, one run per row except as above. Photos used `--connections 900
--live-objects 100000 --warmup-seconds 14` and 256 MiB groups. Fresh rows are from `scripts/measure.py`.

| Workload | PUT/s | Of fresh | p99 | Disk use | Gateway, storage and index CPU per PUT, us |
|---|--:|--:|--:|--:|--:|
| Photos, fresh | 18,147 | | 71 ms | | 371, 360, 85 |
| Photos, oldest first | 13,589 | 75% | 64 ms | 1.18 | 406, 437, 225 |
| Photos, uniform | 12,948 | 71% | 72 ms | 1.36 | 380, 523, 220 |
| Thumbnails, fresh | 103,738 | | 53 ms | | 73, 26, 36 |
| Thumbnails, oldest first | 44,734 | 43% | 87 ms | 1.18 | 147, 49, 147 |
| Thumbnails, uniform (median) | 38,670 | 37% | 100 ms | 1.40 | 145, 84, 172 |

In an open loop on commit 7137bf3, one run each, with 80,000 live photos (`--connections 2000`) or 400,000
thumbnails (`--connections 6000`). There, fresh thumbnails held 100,000/s, and fresh photos did not hold 20,000/s.

| Workload | `--rate` | p99 | Failed PUTs | Disk use |
|---|--:|--:|--:|--:|
| Photos, oldest first | 10,000 | 91 ms | 0 | 1.18 |
| Photos, oldest first | 14,000 | 86 ms | 0 | 1.23 |
| Photos, uniform | 10,000 | 107 ms | 0 | 1.35 |
| Thumbnails, oldest first | 50,000 | 184 ms | 4,655 | 1.23 |
| Thumbnails, uniform | 35,000 | 107 ms | 0 | 1.39 |

Uniform photo deletes thus miss 100 ms at a little over half of goodput, although the closed loop held more.
The cause was not isolated. In a run at 4,500/s on 10 cores, deletes did not change the mean disk queue and
write times, and raised the mean sync from 6.6 to 7.1 ms.

Both thumbnail rates miss their targets of 70% and 50%. The wrong guess was that reclamation is the cause.
In a profile of uniform deletes, the collector's lookups were 7.4% of all server samples and its scans and
copies 8.6%, so free reclamation would give about 44%. The rest is the DELETE itself. It costs the gateway as
much as a 4 KiB PUT, and it writes three rows on each replica where a PUT writes one: the tombstone, and the
request records of the PUT and the DELETE, which P4 needs. Counting both requests, the oldest-first row
serves 86% of the fresh rate.

Two ways to spare lookups were rejected on paper. Taking a hint as proof of death is wrong after a restore.
Listing the offsets of small dead records, so that the others need no lookup, takes 16 bytes of memory for
each: 1 GB per terabyte of thumbnails at the 25% limit.

## Testing packing

The simulation's groups are 8 or 32 KiB, and packing needs a saving of over 8 KiB. So besides 500 ordinary
seeds, 1,000 passed with `choose_method` changed to pack unless the dead records were a multiple of three; they packed 688 MB.

A walk through rollbacks left 990 MiB allocated for 733 MiB of fragments after `admin reclaim`. The
snapshots were plain file copies, which fill holes with zeros, and no dead record covered those. A collection
now also packs a group whose allocated bytes neither its live nor its dead records explain.
