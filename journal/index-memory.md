# An index node's memory

## Problem

`--memory-budget` only sized the block cache, as the budget less an estimated 768 MiB. A node with
1,152 MiB had peaked at 1.3-1.5 GB. Each shard could hold 8 MiB of commands, 8 of queries and 8 of log
entries, so the estimate was wrong for 32 backlogged shards and far off for 256. Memtables and unsent
frames were outside it too, and a queued command kept its connection's whole read buffer allocated.

## Design

- **Pools.** Commands, queries and cached log entries each have a pool of 1/32 of the budget. A shard may
  hold no more than its pool has free, so backlogged shards always leave some for the others. Fixed shares
  were rejected: with 256 shards, one hot shard would get 256 KiB.
- **Followers.** Unsent frames have the same limit, divided among the peers. Beyond it, a leader drops
  appends, and Raft sends them again. Applied entries stay cached only while a follower lacks them, within
  a quarter of their pool. The longer log retention for a lagging follower ends when the entries' file
  offsets would fill a pool.
- **One cache** holds memtables, filters, indexes and data blocks.
- **Feedback.** The node reads its resident size every 100 ms, and shrinks that cache as it nears the budget.

## Why accounting was not enough

With a 628 MiB cache, `store_load` alone reached 780-940 MiB, and a whole node about 400 MiB more than its
cache. RocksDB does not charge the allocator's rounding, and the allocator cannot free a page while one
cached block lives in it. Four nodes with a budget of 1,152 MiB, at about 120,000 PUT/s:

| Configuration | Load | Peak resident MiB |
|---|---|--:|
| 8 KiB data blocks, 16 KiB filters and indexes; feedback in the last eighth | 23 minutes, most with a reclamation audit | 1,109-1,137 |
| All blocks 8 KiB | 6 minutes | 1,051, 1,058 |
| The same without transparent huge pages | 6 minutes | 1,024, 1,037 |
| **All blocks 8 KiB; feedback in the last quarter** | 2 minutes | 930-941 |
| | Then 24,000 clients, syncs of 200-1,000 ms on one node and later on all, and snapshots to a fifth node | 1,000-1,040 |

In the first row the feedback had cut the cache to 400-480 MiB, and the resident size still did not fall.
The likely cause is that filters displaced data blocks of another size class. The rows ran one after
another for different times, so they suggest that gain without isolating it.

## Huge pages

The table suggested that huge pages hardly matter, which was wrong. With a budget of 384 MiB and 8,000 closed-loop
clients saturating eight cores, nodes peaked at 389 and 532 MiB within 12 s. Probably each new apply thread's
allocator pages were populated whole. Without huge pages the same runs peaked at 122 and 127 MiB, and at 219 MiB
after 35 s. That costs 2-7% more CPU (65, 65, 69 µs per PUT against 61, 64, 66). A node first turned them off only
within 1 GiB of its budget, and now always does (`huge-pages.md`). The table predates this.

## Under the lifecycle load

One run of `scripts/lifecycle.py --load small --rate 2000` with a budget of 384 MiB, on an overloaded host, wrote
870,000 cycles in eight minutes. The largest node's resident size, every 40 s, was 146, 186, 230, 247, 252, 263, 273, 280,
283, 295, 286 and 288 MiB. It levels off where the feedback starts, at three quarters of the budget. The default budget
was not run for long enough to reach that point.

An aged index (`index-scale.md`) with a budget of 512 MiB ran 1.1 million cycles in ten minutes. The largest resident size, every
40 s, was 332, 374, 396, 400, 402, 406, 419, 409, 409, 421, 429, 427, 427, 433 and 421 MiB. Its cores were shared with a load
average of 70, and for half of the run it served well under the offered 2,500 cycles/s, with delays of many seconds. CPU starvation
is the likely cause, and was not proven. No leader changed meanwhile.

## Limits

The limit is not a hard one. A shrinking cache stops growth, but returns little memory, and RPC connections
and the controller's state are only allowed for. `tests/faults/test_index_memory.py` checks the smallest
budget, 384 MiB, with a paused follower, a slow one, stalled disks and a saturating load.

On 32 index nodes with a budget of 8 GiB and 120,000 cycles/s, the largest resident size was 485, 824, 1,044, 1,219 and 1,478 MiB in successive minutes, and stayed at
1,550 MiB once the load fell. That build drops the blocks of removed files, and has the index archive. So levelling off below the budget's feedback was not shown.

## Thirty minutes with three budgets

These are the runs of [disk-stalls.md](disk-stalls.md#thirty-minutes-of-uniform-deletes), with 1.8 million cycles each. The figures are the largest index node's resident MiB.

| Budget | Minute 1 | 5 | 10 | 15 | 20 | 25 | 30 | Peak |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 384 MiB | 139 | 195 | 235 | 309 | 321 | 327 | 328 | 333 |
| 512 MiB | 144 | 195 | 261 | 339 | 399 | 411 | 425 | 425 |
| 2 GiB, the default | 156 | 230 | 290 | 342 | 423 | 494 | 533 | 540 |

All three grow by about 13 MiB per minute until three quarters of the budget, and by 1 to 3 afterward. At this rate the default would need two hours to get there.
In another run, an index of 40 million rows filled the default's cache in 40 s, and then stayed at 1,506 to 1,526 MiB for the remaining 40 s.

**Snapshots filled that cache.** The archive reads each block once, as do backups and replica moves, and each block was cached. Those scans now bypass the cache.
With that, and a budget of 768 MiB, a node with as many rows had 246 MiB after the first minute, and 433 after twelve.

## Does it leak? Another 29 minutes

**Undecided.** The nodes stayed within the budget, and their growth slowed, but it did not stop.

The run used `cluster up --index-args=--memory-budget=384MiB` on tmpfs, and `bench --size=24 --connections=256 --delete=uniform --live-objects=100000 --retries=3`.
All processes shared two cores of an overloaded host, so the rate varied from 60 to 2,400 PUT/s. No request failed or got a wrong answer; 5,621 PUTs were refused.
The request retention was the default, because its minimum of an hour exceeds the run. So no request record expired. The figures are `VmRSS` in MiB.

| Minute | 4 | 8 | 12 | 16 | 20 | 24 | 27 | 29 | Peak |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Million PUTs | 0.28 | 0.41 | 0.55 | 0.70 | 0.83 | 1.08 | 1.37 | 1.61 | |
| Node 0 | 190 | 228 | 254 | 292 | 306 | 319 | 329 | 340 | 346 |
| Node 1 | 197 | 235 | 282 | 316 | 327 | 347 | 345 | 349 | 359 |
| Node 2 | 184 | 213 | 249 | 282 | 298 | 322 | 342 | 345 | 354 |

Each 100,000 PUTs added 24 to 32 MiB from minute 4 to 12, and 3 to 6 MiB from minute 20 to 29. The feedback starts at 288 MiB.

- **Against a leak.** At this budget the feedback takes 1.25 MiB from the cache for each resident MiB, which would cut the slope of a steady leak only to 44%.
  It fell to 9-25%. The earlier run with this budget ended at 328 MiB after 1.8 million cycles. The request filters and the log's entry offsets have limits in the code.
- **Not explained.** At 359 MiB the cache's limit is 71 MiB, and about 39 MiB are mapped files. The node exports no size of its cache or pools, so the other
  250 MiB cannot be divided between live data and the allocator's free blocks. The rate also tripled in the last minutes, which may account for that part's growth.

A run of two hours at a fixed rate, with `--request-retention-hours=1`, would decide it. A second, faster run was abandoned for lack of CPU.

`ReadFile` has a limit of 4,096 tasks (`bug-archive-reads-without-task-limit.md`). That bounds their number, not their bytes: each reader has one
request at a time, of 2 MiB or one frame, or up to 60 MiB while it searches a damaged file.
