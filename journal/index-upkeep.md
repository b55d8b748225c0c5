# Verifying, erasing and bounding the index store

## Verification

A flipped bit in a follower's table file went unnoticed until that follower had to lead.

| Option | Result |
|---|---|
| Scan all rows | Rejected: it reads cached blocks from memory, and never reads filters. |
| `VerifyChecksum` | One call for all files, which cannot be paced and keeps replaced files on the disk. Used only while files of format 2 remain. |
| **A CRC-32C of each file, kept in the MANIFEST** | Covers every byte, one file at a time, with the page cache dropped first. RocksDB's software CRC takes 1.4-3.7% of `store_load`'s CPU time. |

An erasure verifies first, because a compaction that meets damage stops the node even if its groups need it.
For the same reason a verification flushes last. At first it flushed first, which sometimes started a compaction that
replaced the damaged file before it was read, and nothing was reported.

## Erasure

Deleted names were in table files, in the MANIFEST (as the bounds of files) and in `LOG` (as the bounds of
compactions). A pass waits for older snapshots, rewrites every file, and checks that the old ones are gone. The C API
cannot ask for a new MANIFEST, so every change writes one. That also repairs a damaged one. There is no `LOG`.

Index nodes have no flags for the periods. Storage nodes ask for the passes, so an operator who shortens
`--erasure-period` cannot forget the index.

## Full disks

The reserve was 5% of the disk, the log alone could take 1 GiB, and deletions were never refused. But each deletion adds a
request record, also for an absent key. The reserve is now a quarter of the disk, up to 4 GiB, and RocksDB's file
and compaction sizes follow it. As it is used up, gateways refuse growth, then deletions that remove nothing, and
then all writes.

Deciding this at apply would have needed the level in each log entry. Refusing writes as soon as one replica is full
would have made one filled disk an outage. That replica waits for space instead.

## Wall clocks

Requiring both the gateway's and the leader's clock at expiry was not enough: one machine can run both. Lifecycle rules
now use the lower median of the index nodes' clocks. At write time the log has their median. Always taking the later
of that and the gateway's clock would let any fast gateway set modification times, so only a shard with one replica does.

Request records, upload timeouts and the download grace use the log's monotonic time.

## Scans behind deleted rows

After 8 million deletions, a LIST of one key stepped over all of them.

| Option | Result |
|---|---|
| RocksDB's conversion of tombstone runs into range deletions | Not tried: it is experimental, and a mistake would hide live rows. |
| Compacting every file that is dense in tombstones | Not tried: random deletions fill each new file, and each would rewrite the whole store. |
| **Compacting the runs that a scan has met** | Costs nothing where nobody lists. The first scans are still slow. |

Scans of over 128 rows run on four threads of their own, and stop at their deadline or after a million skipped rows.
These were single runs, on 20 cores with a load average of 50 to 70.

| Deletions | Measured at | First LIST | Until compacted | Later LISTs | GETs meanwhile |
|--:|---|--:|--:|--:|---|
| 8 million | `store_load --delete-all --list-count 3`, 32 shards in turn | 3.4 s | 46 s | 0.5-0.8 ms | |
| 2 million | The S3 API, one index node | 504 ms | 7 s | 4-6 ms | p50 2.9 ms, maximum 27 ms |

### Compacting before the first scan

The first LIST on each replica stayed slow, however long after the deletions it came.

| Option | Result |
|---|---|
| A full compaction at some share of tombstones | Not built: 8 million deletions are 4% of a large store. |
| Remembering empty ranges in memory | Not built: a mistake would hide live rows. |
| Sampling the deletions of all tables | Not built: the release queue always has long runs, which its cursor never visits. |
| **Sampling one in 4,093 deletions of listed rows** | After a million deletions and a pause, or 4 million without one, a seek at each sample finds the long runs. Uniform deletions leave none. |

The benchmark now leaves 512 objects among the deleted ones, because the counts answer for an empty bucket. That exposed a fault: each of the
544 runs rewrote a whole file. Ranges whose gap is at most one file are now merged. These are single runs of
`store_load --object-count 8000000 --delete-all`, on a busy host.

| | Compaction | First LIST after it was idle |
|---|--:|--:|
| Only scans request compactions | 608 s, after that LIST | 168 ms |
| With samples | 543 s | 2.7 ms |
| **With merged ranges too** | 42 s | 1.8 ms |

A LIST during those 42 s still misses the target of 10 ms, as may the first one after fewer than a million deletions.
