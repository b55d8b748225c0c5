# Index batching and CPU

## Problem

Every PUT needs one Raft commit, and a disk does one 2-10 ms sync at a time. The baseline batches
at three levels, none with a timer:

1. A gateway's concurrent requests to one index node leave in one write. Each caller keeps its own
   deadline and retries. There is no shared batching worker, so a sick shard blocks no other.
2. A leader turns all queued commands of a shard into one Raft entry, with at most 4 uncommitted.
3. A node writes the entries of all its shards to one log, with one sync.

That cost 51 us of index CPU per PUT at 80,000/s, but 150-400 us at 4,000-12,000/s. The first guess
was that tiny Raft entries were to blame. A profile at 20,000/s said otherwise: 41% of the samples
were in the kernel, half of those in thread wakeups, and no `raft` function reached 1%.

## Proposal policy

Commit f32d21d has all variants behind environment variables. Reference setup, 4 KiB PUTs at
20,000/s, three alternating runs:

| Timer | Window | Apply workers | Threads | Index CPU, us | PUT p50, ms | PUT p99, ms |
|---|--:|--:|--:|---|---|---|
| none | 4 | 4 | 2 | 115, 130, 112 | 31.6, 32.3, 31.5 | 42.5, 43.8, 42.8 |
| **none** | **16** | **2** | **1** | 89, 106, 97 | 29.8, 30.8, 30.2 | 38.9, 40.2, 39.9 |
| 1 ms | 16 | 2 | 1 | 101, 100, 97 | 31.1, 31.5, 31.0 | 40.4, 40.7, 40.7 |
| 2 ms | 16 | 2 | 1 | 85, 92, 92 | 31.4, 31.5, 31.6 | 40.7, 40.7, 41.2 |
| 1 ms | 16 | 2 | 2 | 106, 109, 106 | 30.8, 30.6, 30.7 | 39.9, 40.2, 40.2 |

With 100,000/s offered, every variant cost 32-37 us. The 16 cores were saturated in those runs
(the gateways took 100 us per PUT), so their latencies say nothing about the index.

- **A timer** that makes all shards of a node propose together saves at most 8% of index CPU and
  costs 1.2 ms. Gateways already coalesce busy connections per millisecond. Removed in b49ce69.
- **Proposing only when the node's sync ends** looked ideal, because it is self-clocking. On a shared
  half-size machine it cut 84 us to 65, but raised p50 from 32.8 to 39.2 ms (one run). The writer has
  already started its next sync with followers' records, so the proposal waits for a whole extra one.
- **A small window** batches badly. Acknowledgements arrive in bursts, so the window fills with tiny
  entries and then stalls. A window of 2 gave 57 us and 36.9 ms in that same series.
- **One runtime thread** instead of two saves 8 us, the third and fifth rows.

The aim of 70 us at 20,000/s is missed. Each way that reaches it costs 4 ms or more, at a load where
CPU is idle and latency is what users see. Batches grow by themselves when CPU gets scarce.

## Applying before the local sync

`raft` offers an entry for apply only after the local sync, even if both followers have it. The
driver now applies every committed entry at once, so a commit waits for the median of three disks.
Recovery already had to accept a store that is ahead of its log. With `index_load`, 32 shards,
20,000/s and a window of 4, insert p50 went from 17.3, 17.3, 18.3 ms to 15.4, 15.3, 15.5, and p99 from
28-30 to 24-25 ms. CPU went from 74, 75, 98 us to 88, 91, 91, because the window frees sooner.

## Reads

`raft` implements ReadIndex with heartbeats, and answers each heartbeat response from a follower with
entries in flight by another append. The driver has its own probe instead, which touches no `Ready`
and goes first only to the followers that answered the previous round. This was not timed by itself.

Confirmed queries of all shards now share one blocking thread per 16. For 40,000 inserts/s, each read
back, CPU per insert and read went from 91, 91, 87 us to 78, 74, 84. Read p99 stayed at 3.7-4.2 ms.

Also not timed by themselves: followers apply at the next tick or together with a leader's batch, and
apply workers cache each group's metadata.

## One hot shard

    cargo run --release -p groupstore-consensus --example index_load -- --keys zipf --duration-seconds 4

16 cores, 2-10 ms syncs, two threads per node, at e2b4b06:

| Keys | Offered | Completed per second | p99, ms | Refused |
|---|--:|---|---|---|
| sequential | 120,000 | all | 42, 86, 71 | 0 |
| sequential | 200,000 | 173,000, 186,000, 176,000 | 198, 144, 167 | 5-12% |
| Zipf | 120,000 | 118,000, 114,000, 117,000 | 93, 213, 153 | 0, 2.7%, 0 |

Zipf is at its limit: an overwrite costs a second row for the replaced request, and one thread applies
a shard. Commit b49ce69 wrote a large batch on a second thread while the first computed the next over
an overlay. On a busy machine it completed 99,000, 67,000 and 92,000/s against 86,000, 70,000 and
86,000, for 15% more CPU. That is within the noise, so it was removed. A quiet machine might differ.

## Apply concurrency

With an index larger than memory, two fixed apply workers waited on disk reads, and inserts fell from
140,000/s to 75,000/s. Four fixed workers cost wakeups at low load. Shards now have their own queues. A
worker takes shards up to 32 KiB of entries and starts another worker if any remain, up to 16. All tables
above predate this change.

## Memory per log entry

With 1 ms syncs, a gibibyte of retained log holds millions of entries, and each kept 32 bytes for its
term and position. Terms and file IDs are now run-length encoded, which leaves a 4-byte offset.
Truncating by entry count was rejected, because a long snapshot transfer needs the log that follows it.

## Pacing a busy node

At 14,000 PUT/s almost every command had its own Raft entry and frames. The runtime thread took 63% of the index's
CPU, the kernel 36%, and the memtable's skip list 9%. An idle cluster's three nodes already use 0.22 cores.

| Option, 14,000 PUT/s | Index CPU, µs | PUT p50, ms |
|---|---|---|
| None | 118, 119 | 29.2, 29.3 |
| Commands released every 1 ms | 111, 110 | 29.7, 29.7 |
| Every 3 ms | 96, 96 | 30.6, 31.1 |

So the timer that was removed above is back, with an interval that follows the load: none up to 2,560 commands per
second and node, and 3 ms from 6,560. In three alternating runs at 28,000 PUT/s on six cores, it cut index CPU from
61, 61, 60 µs to 51, 51, 52, and raised p50 from 31.6, 33.3, 32.3 ms to 33.3, 33.8, 33.5.

Rejected, with one run each at 14,000 PUT/s against 99-105 µs and a p50 of 31-34 ms:

- Sleeping before each poll of the sockets batches every hop. 0.3 ms gave 95 µs and 35 ms; 0.8 ms gave 81 µs and 39 ms.
- Three blocking threads, for warmer caches, gave 105 µs. Memtables of 8 MiB gave 104.

Flushes and compactions at the lowest CPU priority did not improve p99 at 28,000 PUT/s (108, 50, 48 ms against 45,
48, 54).

Not timed by themselves: the driver answers cached point lookups itself, apply caches a shard's settings, bucket
and fence rows, followers apply after leaders, and a follower sends one acknowledgement per shard and sync.
With these and the store's changes, against commit 0e23130 (which had LTO, unlike the new build), on six cores
with 24-byte objects:

| Index CPU, µs | Before | After |
|---|---|---|
| Per PUT at 20,000/s | 83, 80, 77 | 63, 68, 63 |
| Per GET at 15,000/s, Zipf keys | 70, 70, 83 | 57, 52, 54 |

The aim of 50 µs per PUT is reached only from about 28,000 PUT/s.

## Latency spikes near saturation

Eight cores held 57,500 thumbnails/s in a closed loop. In an open loop, p99 was 72 ms at 80% of that and 107 ms at
90%. In both runs the two worst seconds came about every 380,000 PUTs, which is one memtable. So the probable cause
is that all three replicas flush at once, on cores that they share with the gateways. Giving each node a random
memtable size, 75-125% of 64 MiB, gave a p99 of 94, 113 and 91 ms at 50,000/s against 112, 117 and 98. Spikes
remained, and the difference is within the noise of that busy machine, so it was not kept.

## One hot shard, again

On an 8-core virtual machine that also ran the clients, with 120,000 Zipf inserts/s offered:

| Version | Completed per second | CPU, µs |
|---|---|---|
| Before the store's changes | 99,700, 102,800, 100,100 | 34-36 |
| With them | 105,300, 104,400, 107,700 | 32-33 |
| **With pacing too** | 108,000, 111,800, 108,000 | 31 |
| With a large entry's lookups on four threads (d1944a9) | 104,100, 103,400, 103,200 | 38-39 |

The last row alternated with three more runs of the third, which gave 108,300-111,200, and was removed. The
target of 120,000 is still missed: one thread applies a shard, with two lookups and two inserts per overwrite.
