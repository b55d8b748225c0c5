# Polling at intervals, and the cost of a fragment's path

**Problem.** A photo cycle takes ten requests to storage nodes, and nearly each had its own write and its own wakeup at
both ends. The aim was to remove most of that. **The result is 7% less CPU at two thirds of saturation, and nothing at
saturation**, so the goal of 1.45 ms per cycle is missed.

## Where the time goes

3dbf55d at 2,500 cycles/s on 8 cores, in microseconds per cycle, from 2 s of `perf record -g`:

| Storage nodes: 1,196 | | Gateways: 1,303 | |
|---|--:|---|--:|
| Writing to tmpfs | 276 | Sending, mostly to nodes; 76 of it wakes the receiver | 332 |
| Punching and finding holes | 137 | Receiving, from clients too | 98 |
| Sending | 137 | AES and GMAC, for clients too | 148 |
| Receiving | 84 | `memmove` | 74 |
| Polling, sleeping, waking, faults | 126 | CRC and parity | 27 |
| GMAC, CRC, TLS | 72 | MD5 | 48 |
| Allocator and `memmove` | 65 | Allocator | 62 |
| Tokio | 71 | Tokio, `rpc`, `blob` | 115 |
| Other user code; no function above 10 | 228 | Everything else | 399 |

## Method

A patched build read its switches from shared memory, and one cluster changed variant every 160 to 290 ms in random order.
A figure is the mean difference from the baseline in the same round, with its standard error over 27 to 53 rounds.
Other jobs made the machine up to 45% slower than in the profile above, so compare only within a table.

Two traps cost a run each. On saturated cores the total cannot change, because what one role saves another spends on smaller
batches. And a variant that a rate threshold guards may simply be off.

## Send rounds: built and removed

In 8447cfa, a worker that committed often held its calls for up to 3 ms, and one timer flushed all its connections.
I expected to halve the writes and save 300 us. But a worker handles only 300 to 600 photos per second, so a
round has one or two fragments per connection, and a 51 KB fragment is a TCP segment of its own anyway.

Photos at 1,800/s on 10 cores; the baseline took 1,863, 1,706 and 1,089 us:

| Variant | Gateway | Storage | Index |
|---|--:|--:|--:|
| Rounds of 3 ms | -32 +- 13 | -76 +- 30 | +12 +- 21 |
| Polls every 2 ms, and every 1 ms on index nodes | -63 +- 17 | -196 +- 29 | -21 +- 15 |
| Both | -109 +- 15 | -171 +- 33 | -33 +- 13 |

On top of polls every 3 ms, rounds saved 48 us and added 4 ms to a PUT and 7 to a GET. With 8 KiB objects at 7,000/s, rounds
saved 20 +- 9 of 1,178 us, and polls 30 +- 12 even without the deferral of a busy connection's calls. So the rounds went.
The deferral stays for threads that have no interval, as under a load of only reads.

## Polling at intervals: kept

A thread that commits at least once per interval sleeps before it parks, until the interval since its last poll has passed.
No sender wakes it, and it handles the events of all its connections with warm caches. The interval is a quarter of a commit's
latency, and at most 3 ms.

**The first version flattered itself.** Its storage figures, above too, include a fault: when a sync ended during the sleep,
Tokio's multi-threaded scheduler ran that task and skipped the poll. Appends took 40 ms instead of 31. The single-threaded
scheduler, which always polls, looked 7% more expensive and was rejected, probably for that reason. Now a yielding task
forces the poll, and a finished write or sync ends the sleep.

The final form (0602e09) against the same commit without intervals, on the reference setup of an otherwise idle machine.
Three alternating runs of 10 s, with 15,000 live photos and without link-time optimization:

| 4,500 cycles/s | Without | With |
|---|---|---|
| Gateway, us | 1,622; 1,670; 1,641 | 1,530; 1,556; 1,390 |
| Storage, us | 1,061; 1,046; 999 | 943; 941; 846 |
| Index, us | 386; 396; 378 | 394; 395; 350 |
| PUT p50; p99, ms | 45-50; 68-83 | 49-51; 68-74 |

| 7,000 cycles/s offered, which saturates | Without | With |
|---|---|---|
| Completed per second | 6,503; 6,662; 6,999 | 5,714; 6,765; 6,976 |
| All roles, us | 2,423; 2,352; 2,252 | 2,633; 2,336; 2,250 |

In the first run with intervals, the host withheld the CPUs for 71 s in all, against 1 to 22 s in the others, and 3,558 PUTs failed.
A saturated thread never sleeps, and its queue makes the same batches.

**ext4 and XFS: no gain was shown, and no loss.** On loop devices at 1,300 cycles/s, storage CPU changed by -62 +- 40 and
-35 +- 27 of 1,660 us, with 8% and 22% of CPU steal. `fragment_cycles --rate 4000` on oversubscribed cores took 78-91 us per append
on both, and 105-124 on tmpfs, with or without intervals. Nothing in the mechanism depends on the file system.

**Many nodes.** With 30 storage nodes and 6 gateways on 10 cores, at 3,000 cycles of 8 KiB per second, intervals saved 80 +- 12 of
886 us on gateways and 145 +- 42 of 961 on storage nodes, and added 1 ms to a PUT.

**Plaintext PUTs alone**, 3,000 photos/s on 9 cores, two alternating runs of 3 s, with all other changes of this release:

| | Gateway, us | Storage | Index | p50, ms |
|---|---|---|---|---|
| 780b24a | 587; 599 | 786; 813 | 396; 422 | 33; 34 |
| With intervals | 653; 673 | 719; 733 | 447; 457 | 46; 44 |

The total is 2-3% higher, although the objects are now encrypted. The latency is 11 ms higher; the share of the intervals in that was
not separated from that of the index's longer rounds.

**One failed storage node.** One run at 1,700 photo cycles/s, with three quarters of 9 cores busy and 7% of CPU steal. No request failed
or was refused. Each window has 10 s, and the first two faults last 7 s:

| p99, ms | PUT | Read-back | DELETE |
|---|--:|--:|--:|
| No fault | 80 | 41 | 43 |
| Paused | 97 | 48 | 48 |
| Syncs 100x slower | 96 | 50 | 50 |
| Killed | 86 | 43 | 44 |

Single seconds reached 159 ms. The first version, which skipped polls, had missed with 128 ms (paused) and 150 ms (killed).

## What gained nothing

Photos at 1,700/s; the baseline took 1,687 us on gateways and 1,627 on storage nodes.

| Variant | Gateway | Storage |
|---|--:|--:|
| Four consecutive photos of a worker on the same six of eight disks | +5 +- 15 | -22 +- 26 |
| Free a cached fragment when it is read, on half of the nodes | +20 +- 16 | -17 +- 26 |
| Decrypt straight from the fragments, without the copy | +10 +- 14 | -3 +- 23 |

With transparent huge pages allowed on half of the storage nodes, those took 1,235-1,273 us and the others 1,250-1,284.
A connection's reader, writer and timers became separate tasks, so that an event polls only one; that was not timed by itself.

**Not built: reading back from the gateway that wrote.** One request would replace four. But each photo would leave a gateway once
more, and gateways' links already limit photos on 60 machines (`scaling.md`).

## What remains

At saturation a cycle takes about 750 us on storage nodes and 1,300 on gateways. In the first profile, a third of the storage nodes' time is tmpfs
allocating and freeing pages, which direct I/O does not pay. Sockets cost per segment and per byte more than per call.
