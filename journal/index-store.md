# RocksDB settings

## Problem

Each index replica spends two lookups (the object row and the request table, both usually absent) and
one insert per PUT. At 20 million entries that is the largest part of the index's CPU cost, and a write
stall would be an outage.

## Options

A stand-alone program ran that pattern on four threads: 20 million random 45-byte keys with 100-byte
values, 64 per write, no WAL, 256 MiB of cache. Each option changes one thing. The three figures are
three 8-core virtual machines, each running the options in turn.

| Option | CPU µs per insert | Bytes written per entry | Slowest batch, ms |
|---|---|--:|--:|
| Partitioned 10-bit filters, LZ4, 4 KiB blocks, leveled | 22.9, 27.4, 30.2 | 496 | 11 |
| Clock cache instead of LRU | 23.9, 25.0, 29.3 | 499 | 26 |
| Compression only in the last level | 23.3, 25.0, 28.7 | 560 | 21 |
| 16 KiB blocks | 22.8, 24.1, 26.1 | 482 | 15 |
| No adaptive yield between writers | 25.7, 27.6, 31.2 | 504 | 18 |
| Level 0 compaction at 8 files | 22.4, 27.1, 34.0 | 351 | 18 |
| 14-bit filters | 24.9, 24.9, 29.3 | 502 | 15 |
| Universal compaction | 26.8, 25.9 | 438 | 14 |
| Unpartitioned filters and index | 19.6, 18.6 | 470 | 12 |

An entry took 100-107 bytes on disk with every option, and no option stalled.

## Decision

The first row stayed, until the changes in the last section. The guess that the cache, compression or compaction style would matter was wrong:
their differences are within the spread between runs. 16 KiB blocks may save up to 14%, but make every
GET read and decompress four times as much.

Unpartitioned filters are the one clear gain, 14-32%. They were rejected by reasoning, not measurement:
once filters outgrow the cache, each miss reads a whole file's filter (about 800 KB) instead of 4 KiB,
so a growing index would meet a cliff instead of a slope.

## An index larger than memory

The comparison above ran with everything in the page cache, and so missed what matters at size. Filling four
index nodes under a 1.6 GB memory limit (`docs/scaling.md`) found three things.

1. **The nodes were killed for memory after three minutes,** at 1.56 GB with a budget of 1,152 MiB. RocksDB
   allocated through glibc, whose per-thread arenas held 1.1 GB for a 384 MiB cache. With mimalloc overriding
   `malloc`, the same load held 1.0-1.2 GB. Peaks over the whole fill still reached 1.3-1.5 GB. The log's
   per-entry memory was later cut from 32 to 4 bytes; the fill was not repeated with that.
2. **Apply waited for the disk.** About 15,000 reads/s at 0.11 ms each occupied both apply threads, and the rate
   fell from 123,000 to 33,000-54,000 PUT/s. With 11 threads it returned to 84,000 at once, which led to the
   adaptive apply pool.
3. **Ribbon filters** with the false-positive rate of 15 bits replaced the 10-bit Bloom filters. This was a
   guess from arithmetic (ten probes per insert at 1% each). They apply only to newly written files, so their
   own gain was not isolated, and none was visible in the first two minutes.

Beyond 130 million entries the rate halved again. Leadership also moved often under this saturation, with over
100 terms in 50 minutes for the groups that were inspected (`index-failover.md`).

## Removing the slowdown

    cargo run --release -p groupstore-consensus --example store_load -- DIRECTORY

This fills one node's store through the state machine. Lookups took about half of its profile. The table has
CPU µs per insert over 12 million entries, on five 8-core virtual machines that ran the rows in different
orders, with a 628 MiB cache and 1.2 GB of memory including the page cache.

| Option | CPU µs per insert | Kept |
|---|---|---|
| The settings above | 22.7, 16.8, 20.4, 21.6, 23.9 | |
| Those, with a filter of the request table | 18.3, 14.1, 16.1, 17.6, 19.3 | Yes |
| Those, with 16 KiB filter and index partitions | 20.5, 16.0, 18.4, 19.8, 22.6 | As 8 KiB (`index-memory.md`) |
| The row above, with 8 KiB data blocks | 20.7, 19.9, 17.4, 19.6, 21.7 | Yes: cached indexes take about half the memory |
| The row above, compressed only in the last level | 19.0, 16.1, 18.0, 19.2, 20.7 | Yes |
| The row above, with Bloom filters above the last level | 18.9, 16.0, 18.2, 18.6, 20.4 | No |

**The request table's filter** is 32 KiB per shard and epoch, and leaves one lookup per new key. It is dropped
after 131,072 overwrites, deletes and other recorded requests in the shard's epoch, and is not rebuilt after a
restart if there are over 16,384. So it helps workloads that mostly add keys, and gains nothing at one DELETE
per PUT. A filter for that would need memory in proportion to a day's requests.

Longer fills had one machine per option, and machines differ by 30%, so they show only large effects. Between
60 and 70 million entries, an insert cost 40.5 µs with the first row's settings and 37.8 with a clock cache. On
top of the clock cache, direct I/O for compactions gave 36.6. With that, direct reads gave 30.8 (34.3 in the
interval before), and level 0 compaction at 8 files with a 1 GiB first level gave 39.3. None was kept. Direct
reads would cost GETs the page cache.

The first row's settings held 131,000-156,000 inserts/s from 70 to 150 million entries, with no second drop. At
100 million they cached 199 MB of filters and 155 MB of indexes, nearly all of the former 384 MiB cache. So the
drop was most likely the cache's size, and the main fix is the budget's new division (`index-memory.md`).

**A trap in the measurement.** The virtual machines report 24 GiB free of 252, so storage nodes count as nearly
full and check every sealed group against the index. That added random lookups and nearly doubled the index's
CPU. `admin hold-reclamation` stops new checks. The earlier fill may have had this load too. Repeated runs also
need one `--key-prefix`; otherwise each inserts into an empty key range.

### Result

Four 8-core index nodes with `--memory-budget 1152MiB`, each limited to 1.6 GB including the page cache; three
8-core gateways, which also ran the load; six storage nodes; mutual TLS and 2-10 ms syncs; built without LTO.
The load was 24-byte PUTs with new random keys, in consecutive runs of 28 s. The large index was measured
first, and the same machines were then wiped.

| | 0-16 million entries | 204-219 million entries |
|---|---|---|
| PUT/s, 9,000 closed-loop clients | 139,900, 143,400, 143,500 | 134,200, 135,600, 129,700 |
| p99 at 100,000 PUT/s, per generator | 70-98 ms | 82-90 ms |
| Index CPU per PUT at that rate, all replicas | 73 µs | 114 µs |

The rate is 4-10% lower, within the target of 15%. The index nodes were not saturated in either case, so a
cluster that is limited by index CPU would lose about a third.

| Measure, at 204-222 million entries | Result |
|---|---|
| Disk per entry and replica | 113 bytes; 18.8 GB per node, 12 times its memory |
| HEAD of a random key, one client, round trips of 2 ms | p50 6.7 ms, p99 22 ms; beside 67,000 PUT/s, 6.4 and 21 ms |
| SIGKILL until `/readyz` succeeds | 1.6, 1.7, 3.8, 3.9 s |
| Moving a shard of 6.9 million entries, two at a time | 22, 32, 43 s |

## Memtables under the lifecycle load

A profile of an index node under small-object cycles had 24-31% of its samples in two searches of the memtable's skip
list. Nearly every step of them misses the CPU's caches. These are single runs on eight shared cores, at 4,300 to 5,800 cycles/s.

| Memtables per flushed file | Skip list searches | All of RocksDB |
|---|--:|--:|
| 1 of 64 MiB | 23.6% | 38.8% |
| 4 of 8 MiB | 11.3% | 31.1% |
| **8 of 4 MiB** | 8.8% | 27.8% |

`store_load` hides this gain, because its tight loop keeps the skip list cached. It shows the cost instead, which is
smaller files in level 0. The rows of each column ran at the same time on a busy host.

| CPU µs per cycle and replica | 400,000 objects | 4 million objects |
|---|--:|--:|
| 1 of 64 MiB | 44.9 | 56.2 |
| The same without concurrent inserts | 46.7 | |
| 1 of 16 MiB; 1 of 8 MiB, each with a first level of four files | 53.7; 64.2 | |
| 8 of 4 MiB | 47.1 | 60.9, with a first level of 128 MiB |
| **8 of 4 MiB, and level 0 compacted at 8 files** | | 55.8 |

A scan seeks in every memtable, so a LIST pays for the smaller ones. One run each through the S3 API, with 200
closed-loop clients on an overloaded host and far below saturation, gave these server CPU times in µs.

| | PUT of 4 KiB | DELETE | LIST of 5 keys, 32 shards |
|---|--:|--:|--:|
| 780b24a | 523 | 654 | 1,385 |
| With the small memtables and the new request table | 679 | 611 | 1,759 |

The host's load changed between the rows, so only the ratios within a row mean anything. A LIST still makes one query per shard.
