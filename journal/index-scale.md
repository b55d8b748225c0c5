# The index's latency and CPU at scale

## Problem

On 60 storage machines, 120,000 cycles/s held at a p99 of 187-242 ms, most of it in the index. A query took 40-47 ms inside
an index node, and applying one batch 11-15 ms. With 256 shards and five replicas the index saturated below 100,000 cycles/s.

`index_load --lifecycle` reproduces one node's share of that: the same rate, shards and connections per node, on fewer nodes.
It has no TLS, and its store is small.

| Load | Options |
|---|---|
| Reference | `--shards 32 --rate 9000 --clients 6 --live-objects 20000` |
| Many clients | `--nodes 4 --shards 11 --clients 160 --client-threads 4`, at 24,000 or 40,000/s |
| Five replicas | `--nodes 5 --replicas 5 --shards 107 --rate 20000 --clients 160 --client-threads 4` |
| Saturated thread | `--shards 64 --rate 33000 --clients 200 --client-threads 4` |

The profile was flat, and dominated by cache misses. With many clients, apply took 56% of a node's CPU, over half of that in
RocksDB and its comparisons, and the network thread 40%, half of that in the kernel. With five replicas, apply took 70%.

Every figure is one run of 8-12 s on 12 cores of a heavily loaded host, whose other work shared their caches. Equal builds
differed by up to 20% between series, so compare only within a row.

## Changes

| Change | Load | Before | After |
|---|---|---|---|
| Leaders and followers apply on separate workers | Many clients, 40,000/s | p99 52 ms, reads 37 | 40 ms, reads 26 |
| | The same at 24,000/s | 28 ms, reads 12 | 29 ms, reads 13 |
| Reads do not wait for apply | 40,000/s; 24,000/s | Read p99 26; 13 ms | 29; 11 ms |
| One wakeup of the driver per round | 40,000/s; 24,000/s | 161; 201 us per cycle | 163; 199 us |
| Write sets, unsorted | Five replicas | 343 us, p99 50 ms | 314 us, 35 ms |
| | Reference | 272 us | 272 us |
| Rounds of 6 ms instead of 3 | Many clients, 24,000/s | 199 us, p50 16.8 ms | 171 us, 19.8 ms |
| | Reference | 272 us, p50 20.8 ms | 245 us, 23.7 ms |
| Two network threads; four | Saturated thread | 147 us, read p99 41 ms | 162 us, 17 ms; 176 us, 17 ms |
| All but the threads | Saturated thread | 178 us | 147 us |
| | Reference, two pairs | 241, 249 us | 229, 161 us |
| | Reference with 256 shards | 279 us | 238 us |
| | `lifecycle.py --load small --rate 5000`, with TLS and reclamation, two pairs | 411, 415 us | 367, 363 us |

Sorting a write set, and sparing a cached query the lookup of its group's metadata, were not timed by themselves.

**Separate workers.** At each tick the followers' backlogs of 100 ms joined the leaders' queue, and a worker filled a leader's
small batch with one of them. At 7,500 commands per second and shard, that is 750 commands before the leader's responses. An
earlier trial of smaller leader batches had gained nothing, probably for this reason (`node-pairs.md`).

**Reads** waited until the commit index was applied. They need only the entries of earlier terms: the leader sends a response
after the store write, so nobody has observed an entry that it has not applied. On one host applies are short, and the gain is
within the noise. Answering commands before the store write was the alternative. It excludes this one, and saves less.

**Write sets.** Every replica decoded each command and made the same lookups, and lookups are what grows with the index. A
leader now sends its followers the rows that it wrote, every 100 ms. The log still holds commands, and a follower that gets no
write set within 200-300 ms runs them, so nothing depends on a write set. The price:

- About twice the bytes between index nodes.
- A new leader has none of its shard's filter and index blocks cached, and no filter of the request table until the next
  period. In exchange, a node's cache serves only the shards that it leads.
- Followers no longer repeat the computation, so a leader's memory error reaches all replicas. Clients and reclamation already
  trusted the leader's answers.

**Rounds.** Followers sync about every 6 ms, so finer rounds make more entries and frames than the commits can use. The longer
round applies only above 2,560 commands per second and node, and only in proportion to the disk's latency.

**Threads.** From about 10,000 cycles/s and 200 connections, one thread is saturated, mostly by system calls for clients. The
driver's own part stops growing at one entry per shard and round. Further threads cost wakeups, so `cluster up`, whose nodes
share a host, keeps one.

## On sixty machines again

With these changes and three threads, 120,000 cycles/s still had a p99 of 290 ms, and a query still took 41 ms inside an index
node. **So the guess that apply or the network thread caused that latency was wrong.** Every node proposed each 6-7 ms, and its
network threads were 22-31% busy. With 256 shards and five replicas they were 32-54% busy, and a query took 86 ms.

| Mean, ms | 32 shards, 3 replicas | 256 shards, 5 replicas |
|---|--:|--:|
| Gateway: commit; lookup | 89; 67 | 154; 112 |
| Gateway: read from a storage node | 16 | 14 |
| Index: query | 41 | 86 |
| Index: oldest command's wait; log queue; sync; apply | 6; 8; 9; 6 | 7; 8; 9; 5 |

The rest fits a round trip of over 20 ms between index nodes. Each handles about 65,000 small messages per second, and the test
network's tunnel carries about 100,000 packets. That is a hypothesis: the round trip was not measured, and the stages
`read_index_round` and `raft_commit` now do so. These changes follow from it:

- ReadIndex rounds overlap, and also ask the followers that get appends anyway. A query had waited for the running round and then
  for its own, both to whichever follower had answered the last one.
- All responses leave once per round. They had left whenever any shard's round was confirmed.
- Reclamation's bulk lookups, 3.7 per cycle in that run, have threads of their own.
- A leader counts as slow only from 75 ms. Its applies now cost more than its followers', and 161 leaderships had moved in 25 s.

One host cannot show their gain. With the saturated thread's load and two threads, p99 went from 54 and 58 ms to 51 and 49, and
the reference load did not change.

## An aged index

`store_load --copy-to` gave three nodes 30 million objects and 40 million request records, about 5 GB each on tmpfs, in 18 minutes
on a busy host. That is far from 200 million objects and a full table. Small-object cycles at 5,000/s for 25 s, one run each:

| | Index CPU, us | All roles, us | PUT p50; p99, ms |
|---|--:|--:|--:|
| New | 404 | 1,324 | 47; 79 |
| Aged | 553 | 1,354 | 49; 96 |

The index costs 37% more. The total is within 15% only because the other roles happened to cost less in the second run. Part of
the 37% may be the compactions that the generator left behind, which took 62% of a node's profile at the start of the next run.

## Not built or not kept

| Option | Why not |
|---|---|
| Polling the sockets at intervals | Tried on the reference load, twice: 234 and 229 us became 229 and 202 at 1 ms, and 203 and 200 at 2 ms. The latter added 8 ms to a commit, which crosses the thread five times |
| A runtime per 64 connections | It would avoid the threads' cost at low load, and needs a second kind of listener |
| A write-back cache above RocksDB | Queries need snapshots of it, and its gain would come from objects that live for seconds |
| `MultiGet` for a batch's rows | The state machine would decode each command twice, and write sets remove two thirds of the lookups anyway |
| Fewer Raft groups than shards | A format change. It is the only way to give 256 shards the batches of 32 at a low rate |

## Version 0.4.0

**The index's CPU was not halved.** Three nodes took 1.1 cores at 1,000 small-object cycles/s, and 1.65 at 5,000. A profile at the higher rate, with call graphs, had
the driver at 26%, apply at 26%, reading requests at 12% and flushes at 9%. Across those, RocksDB's writes took 11%, its lookups 10%, system calls 14% and `malloc` 5%.
No local change could remove half of that, and none was tried. At the lower rate a Raft entry holds 1.1 commands, so fewer Raft groups than shards remains the option.

**200 million rows** (`docs/scaling.md`, at e223ceb) cost 1,043, 859 and 917 us of index CPU per cycle, against 407, 412 and 350 when new. The target of 15% is missed.
Compaction took 35% of two later profiles. The guess that the generator had left a backlog was not confirmed: a store that was then opened without load was idle after three minutes.
Every run was within a minute of a start, with cold caches, so the steady state may be cheaper. A longer run with the index archive was stopped while the first snapshot
was still being written, at about 27 MB/s per node, because its copies filled the host's memory.

[index-aging.md](index-aging.md) has the steady state.
