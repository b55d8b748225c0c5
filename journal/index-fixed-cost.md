# The index's fixed cost

**Problem.** Three index nodes with 32 shards take 2.0 cores at 5,500 photo cycles/s, against a target of 1.0. **The target is missed,
and none of the trials below was kept.** Those that cost no latency save 3% together.

## Where the time goes

8cf9e50 at 5,500 cycles/s of 8 KiB objects, on 7 server cores of a shared machine, without link-time optimization. The index took 337 us
per cycle. Shares are rounded sums from `perf record`:

| Work | Share |
|---|--:|
| Sockets, TLS, RPC and polling | 29% |
| The driver and `raft`, without queries | 19% |
| Store writes and flushes | 18% |
| Apply, half of it lookups | 12% |
| Queries | 8% |
| Apply threads' wakeups and queues; the log | About 4% each |

Across those rows, the allocator takes 9%. No function exceeds 7%. Per second, a node makes about 160 syncs, 3,400 socket writes and
3,300 reads, and its runtime thread is scheduled 2,300 times. About half of the writes and reads are for gateways.

The first guess was Raft messages that carry nothing new. There are none: an append carries the commit index, a steady group sends no
heartbeats, and read probes share the frames of appends.

## Trials

A patched build changed its variant every 260 ms in random order, under the same load. A figure is the median change of the index's
CPU, with its standard error. The first series had 26 repetitions, and the second 63.

| Variant | First, % | Second, % | Why not |
|---|--:|--:|---|
| Unchanged | 0 +- 2.2 | 0 +- 0.9 | |
| Probe only one follower | -3.8 +- 2.5 | | A late follower would delay every read |
| The other follower's response shares its next frame (6873941, removed in acb7c58) | | -0.3 +- 1.1 | A ReadIndex round took 0.5 ms instead of 0.4, and its p90 1.6 instead of 1.2 |
| One fixed apply thread per priority, instead of the blocking pool | -2.1 +- 1.8 | -0.8 +- 0.8 | No gain |
| One fixed thread for both priorities | -1.5 +- 1.8 | | No gain |
| All shards send their write sets in the same tick | -2.7 +- 2.0 | -0.5 +- 1.0 | No gain |
| A GET skips its bucket's row, as a bound for caching it | -0.8 +- 2.7 | -0.1 +- 0.9 | No gain |
| The four of the second series together | | -2.8 +- 0.9 | |
| The driver applies a leader's entries itself | -7.7 +- 1.3 | | See below |
| It also stores the followers' write sets | -10.1 +- 2.2 | | The same |
| Rounds of 8 ms, instead of an estimated 4.5 | -16.2 +- 2.2 | | Adds half of the difference to the mean call |

Apply on the driver would make every shard and every heartbeat wait for one shard's disk read or store write. It would also add to
the thread that is already 40% busy at this load.

Runs that were to measure the latency of these last variants, and the cost with one shard per node, had 40-60% of CPU steal and show nothing.

## What remains

Four shards instead of 32 [saved](cpu-floor.md) a fifth, which bounds one log record per round and a fast path around `raft`. Neither was
built, nor were store writes without an allocation per row, which the profile puts at 1-2%. The rest is per socket write and per row,
so halving the cost probably needs longer rounds, and so more latency.
