# Versions and counts in the index

## Problem

Versioning must not slow a bucket without it, nor a key with 100,000 versions. Reclamation's proof assumed that a
chunk's reference never moves between rows, and a storage node knows a chunk only by its key and blob ID. Objects of
formats 1 and 2 must become null versions without being rewritten. Options without numbers were not built.

## Where versions are stored

| Option | Result |
|---|---|
| All versions in one table, newest first | Every GET is a seek instead of a filtered lookup, and a listing steps over delete markers. |
| A pointer row per key, and a row per version | Two lookups per GET, and two layouts for a bucket that gains versioning. |
| **The latest object in the old row, everything else in a second table** | GET and LIST are unchanged. ListObjectVersions merges two scans. |

A delete marker is always in the second table. Only a GET that misses in a versioned bucket looks there.

## Where a noncurrent version's chunk is referenced

| Option | Result |
|---|---|
| Inline in the version's row | A storage node could not find it without the version ID. Removing the latest version would move the reference back, and a paged scan could miss it in either order. |
| Every versioned write uses chunk rows | Nothing moves, but each PUT writes three rows and each GET needs a second query. Objects from before versioning still have to move. |
| **The chunk moves to a chunk row when its version becomes noncurrent, and never back** | A lookup already read both rows from one snapshot. |

Scans visited chunk rows first, and would have missed a move. They now visit object rows first, and a cursor of the old
order restarts. The model in `index/src/maintenance/model.rs` has the move as a step, and fails if the move releases
anything or if a lookup reads one row.

The model's older rule, one row per location, found a hazard that the design had missed. A duplicate PUT that outlives
its request record used to replace its own row. With versions it would add a second reference, and removing either
version would free the other's bytes. Such a PUT is now rejected. A review then found the same hazard through an
undelete in an unversioned bucket, which is rejected too.

## Undelete and copies onto the same key

| Option | Result |
|---|---|
| Remove the newer versions and markers | A wrong time would destroy data. |
| Copy the old bytes | As slow as the data is large, and impossible for SSE-C. |
| **A new version shares the old one's blob** | One command at any size. The first blob's row counts the versions. |

## Expiry and erasure

A version does not store when it became noncurrent, which would cost a PUT over a marker another write. The scan instead
names a newer version from before the cutoff. Apply checks that it still exists, with enough versions above it, so a
version that has meanwhile become current or retained stays.

An erasure removes noncurrent versions first. In listing order, removing a marker would have made the deleted object
readable until the next command, or for good after a crash.

## Counts

One row per bucket and shard holds the versioning state and the counts, and is written once per log entry. Rows of older
formats are counted by commands that advance a cursor, and a change counts only below it. Counting from a snapshot
outside the log would have needed a second set of counters for the changes meanwhile. Only a command of format 3 starts
the count, because replicas resume an older log at different entries.

The counts also prove that a shard has no object of a bucket, so a LIST need not step over tombstones. After 8 million
deletions, the first LIST of all 32 shards took 550 ms without that and 1.8 ms with it
(`store_load --object-count 8000000 --delete-all --list-count 2`, one run each). This helps only where a shard has no
object of the bucket left. An emptied prefix still has one slow LIST, and then a compaction (`index-upkeep.md`).

## Results

All runs were on a busy host, and each pair ran together or in turn.

| CPU µs per cycle | Without | With |
|---|---|---|
| One replica's store, unversioned, without and with this code (`store_load --object-count 60000 --cycle-count 500000`) | 32.7, 30.6, 35.7 | 33.9, 34.2, 35.9 |
| The cluster at 2,000 photo cycles/s for 15 s, without and with versioning and a webhook | 3,485, 2,905, 3,320 | 3,557, 2,928, 3,626 |
| The index's share of that | 745, 670, 741 | 789, 736, 797 |

So an unversioned bucket pays about 5 µs per cycle on three replicas, or 0.2%. Versioning with events cost 1%, 2% and 9%;
the last pair had 4-5% of steal time. The load deletes each version by its ID, so the disks do the same work.

At first the index paid 764 against 896 µs for versioning alone, in one run. Removing a latest version created an iterator
over every memtable to find its predecessor. That is now skipped if the shard has no noncurrent version of the bucket, so
a bucket that has some still pays it. A plain DELETE adds a marker and needs no iterator.

With 127,345 versions of one key against 10, the median of 200 alternating requests was 5.1 against 5.0 ms for a PUT, 4.2
against 4.2 for a GET, 6.7 against 6.8 for a LIST, and 11.5 against 11.2 for a page of ten versions.

## A DELETE costs the index more than a PUT

In the store, an insert took 19-22 µs and a deletion among 8 million objects 59-61. An insert misses every filter and writes
one row. A deletion reads a block and writes four: the tombstone, its own request record, the PUT's, and the release. Its
profile is flat. P4 needs both records, so nothing was removed. Through the S3 API at saturation, a DELETE cost the cluster
211 µs and a 4 KiB PUT 220, at 37,300 and 28,100 per second (`scripts/time_operations.py --saturate`, one run).
