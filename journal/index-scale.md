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
| | `lifecycle.py --load small --rate 4000`, two pairs | 226, 235 us | 168, 160 us |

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

## Not built

| Option | Why not |
|---|---|
| Polling the sockets at intervals | Wakeups are about 15% of the reference load's profile, but a commit crosses the thread five times |
| A runtime per 64 connections | It would avoid the threads' cost at low load, and needs a second kind of listener |
| A write-back cache above RocksDB | Queries need snapshots of it, and its gain would come from objects that live for seconds |
| `MultiGet` for a batch's rows | The state machine would decode each command twice, and write sets remove two thirds of the lookups anyway |
| Fewer Raft groups than shards | A format change. It is the only way to give 256 shards the batches of 32 at a low rate |
