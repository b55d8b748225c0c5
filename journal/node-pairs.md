# Work per node pair

## Problem

The index took 2.4 cores at 3,000 photo cycles/s: 800 us per cycle, and 900 with 256 shards. Three idle nodes
took 0.15 cores with 32 shards and 0.30 with 256.

Appends, log syncs and store writes were already shared by all shards. In a profile of `index_load --lifecycle`
at 9,000 cycles/s, `raft` itself took 2%, and socket calls 29%. Every query started its own ReadIndex round trip,
because a round trip is shorter than the time between two queries. Every commit answered its clients at once.
Every shard sent its own heartbeats.

## Decisions

**Rounds.** A busy node releases commands *and queries* together, at most every 3 ms. The probes travel in the frame
with the appends. Responses to commands wait for the round's query responses, so a client gets one write per round.
A client's worker holds its calls to one node in the same way.

Only the command rate starts the waiting, and the wait is a fraction of the measured commit or sync latency.
Waiting whenever several calls are in flight was the first design. It was dropped before it was built: on a fast
disk, or with only GETs, a closed-loop client would lose most of its throughput to the wait that it causes.

**One heartbeat per node pair.** Each frame carries the node's epoch, which changes with any replica's role. A group
exchanges one heartbeat with both epochs, and needs no other while they stay the same. Anything unusual (a late peer,
a lagging follower, a slow disk, an imbalance) falls back to the group's own heartbeats, so the failure handling that
the tests cover did not change. An idle, healthy group gets no tick.

| Considered, not built | Why not |
|---|---|
| A list of all shards' terms in each heartbeat | Still work per shard when idle |
| A "quiesce" message | If it is lost, or the leader steps down later, the follower never finds out |
| Confirming reads by the epoch alone | Saves a few bytes per shard, and makes consistency depend on the epoch's bookkeeping |
| A batch RPC from clients | The calls already share one write, and would lose their own deadlines and trace IDs |

**Followers apply every 100 ms** instead of 25, and a worker reports a store write in one event.

## Result

`scripts/lifecycle.py --rate 3000 --live-objects 10000`, 8 s after 6 s of warm-up, on a quiet 32-core machine. The
baseline is 4495e2f, and the new build is that commit with only these changes and the failover's. The runs are too
short for the script's verdict, which neither build met. The 32-shard runs alternated; the baseline's 256-shard runs
come from an earlier series.

| us per cycle | Before | After |
|---|---|---|
| Index, 32 shards | 795, 785, 795 | 611, 533, 557 |
| Index, 256 shards | 916, 898, 900 | 663, 642, 677 |
| All roles, 32 shards | 3,756, 3,650, 3,695 | 3,590, 3,192, 3,322 |
| All roles, 256 shards | 3,972, 3,886, 3,865 | 3,410, 3,318, 3,481 |
| p99 with 32 shards, ms | 49, 44, 47 | 51, 48, 49 |

The changes were not timed one by one. The earlier series was meant to be the comparison, but a shared Cargo
target directory gave both sides the same binary. Its two sides differed by 1%.

The price is latency under load. In `index_load`, the median insert went from 15 to 19 ms, and a read from 1 to 6 ms.

`index_load --lifecycle --clients 8 --rate 9000`, on a busy machine and without link-time optimization. An earlier,
single run of the baseline on three nodes gave 380 and 497 us, and 148 and 296 ms idle.

| Replicas | us per cycle, 32 shards | 256 shards | Idle ms per second, 32 shards | 256 shards |
|--:|---|---|---|---|
| 3 | 276, 272 | 385, 371 | 65, 58 | 75, 58 |
| 5 | 343 | 417 | 88 | 100 |

## What remains

With 256 shards a cycle costs about 3% more in all, but the index role alone misses the aim of 10%. A shard then gets
70 commands per second, so nearly every command is its own Raft entry, log record, acknowledgement and metadata row.
The profile of that cost is flat. Only fewer Raft groups than shards would remove it.

The roofline of 87 us is far off. On separate machines, a fifth of an index node's profile is thread wakeups, a tenth
is the memtable, and no function of the driver reaches 1%.

Near saturation, reads wait for apply. Limiting a leader's apply batch to 4 KiB, so that more workers run at once,
showed no gain at 30,000 cycles/s: the median read took 24 ms (one run), against 24 and 18 ms. It was not kept.
Those runs cost 120-139 us per cycle.
