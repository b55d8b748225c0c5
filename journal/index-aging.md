# Compaction in an aged index

## Problem

With 100 million objects and 100 million request records, the index took 2.4 times the CPU of a new one ([index-scale.md](index-scale.md#version-040)).
The target is 15% for all roles together. Those runs covered seconds 10 to 40 after a start, in which the load itself fills only about two flushes.

## The steady state

These have 20 million objects and 20 million request records, because three replicas and the archive of more did not fit the disk.

| One run each | New | Aged |
|---|--:|--:|
| `store_load`, 5.1 million cycles: CPU per cycle and replica, us | 44.5 | 58.9 |
| Of that, compaction threads | 5.3 | 16.9 |
| Bytes written per cycle | 604 | 1,684 |
| A cluster for 12 minutes: index CPU per cycle, us | 478 | 553 |
| Its range over the minutes | 443-511 | 482-729 |
| All roles | 777 | 854 |

The two clusters ran at the same time on the same cores. Their gateways cost 219 and 218 us, so the comparison is good to about 1%. In five of the twelve minutes
the aged index was within 4% of the new one. The rest comes in bursts, which fits compactions. The first minute also has the archive's snapshot of every row.

**A start measures something else.** In a profile from the first minute of another aged cluster, on tmpfs, 19% of all samples were in the kernel's clearing of new pages, against 1% when new.
The block cache and the archive's files were growing, and fresh memory is slow on these virtual machines. Compaction had 3%. The snapshots
had filled the cache with blocks that are read once, and [now bypass it](index-memory.md#thirty-minutes-with-three-budgets). The CPU gain of that change was not measured by itself.

## Options

A full-size store needs tens of millions of cycles to reach its steady state. So this is a model at 1/16: 6.25 million objects and as many request records, with
memtables, files and levels of a sixteenth of their size. It has the levels of 100 + 100 million rows, but not their cache misses. Each run made 700,000 cycles, and then
700,000 inserts, whose rows reach the last level as those of long-lived objects do. Four runs shared four cores at a time.

First, each option was applied to a copy of one store that today's settings had built.

| Option | Cycle: CPU us; bytes written | Insert: CPU us; bytes written | Size, MiB |
|---|--:|--:|--:|
| A new store | 34; 808 | 22; 943 | 139 |
| **Today's settings**, three runs | 52-56; 1,873-1,907 | 31-34; 1,730-1,837 | 1,102 |
| Files cut at each shard and table, so that request records and objects compact apart | 69; 1,812 | 36; 1,691 | 1,104 |
| Bloom instead of Ribbon filters above the last level | 55; 1,879 | 35; 1,702 | 1,106 |
| No compression in the last level | 52; 2,002 | 29; 1,850 | 1,353 |
| Level 0 compacted at 16 files, and a first level of twice the size | 50; 1,492 | 34; 1,544 | 1,106 |
| Each level 5 times the previous one, instead of 10 | 51; 1,283 | 31; 1,494 | 1,140 |
| The same with those Bloom filters | 42; 1,324 | 27; 1,492 | 1,141 |
| 4 times | 46; 1,207 | 31; 1,308 | 1,156 |
| Universal compaction | 36; 970 | 22; 1,035 | 1,169 |

**That flattered the last four.** A store whose levels may suddenly be larger postpones its compactions. Two options were repeated on stores that they had built themselves, twice, on a busier host.

| Option | Cycle: CPU us; bytes written | Insert: CPU us; bytes written | Size, MiB |
|---|--:|--:|--:|
| A new store | 55, 56; 800 | 34, 33; 980 | 138 |
| **Today's settings** | 81, 81; 1,910 | 51, 49; 1,800 | 1,102 |
| Each level 5 times the previous one | 81, 80; 1,850 | 49, 50; 1,660 | 1,140 |
| Universal compaction | 65, 67; 1,310 | 38, 36; 1,010 | 1,311 |

## Decision

The settings stay. Universal compaction is the one real gain: it removes 60% of what age adds in the store. But it merges whole sorted runs, so it needs free space of up to the store's
size, where [a full disk](index-upkeep.md#full-disks) now needs a reserve of 4 GiB. It also took 19% more space at rest. The gain would be about 5% of a cycle's CPU.

**A trap.** The `rocksdb` crate's `get_options_from_string` returns options that no longer own the logger's callback. Calling it after `set_info_logger`, as the experiment first did, crashed half of the starts.
