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

The first row stays. The guess that the cache, compression or compaction style would matter was wrong:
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

Beyond 130 million entries the rate halved again. Not tried: giving filters more than half of the block cache,
and skipping the request-table lookup. Leadership also moved often under this saturation, with over 100 terms
in 50 minutes for the groups that were inspected.
