# A disk syncs on its own thread, and a storage node polls at no interval

## Problem

A PUT waits for a disk's running sync and then for its own. With syncs of 2-10 ms, one sync cycle took 8-9 ms instead of 6. Three
wakeups and the next write lay between two syncs: the network thread learned that the first had ended, wrote what had arrived or handed
that write to another thread, and then handed over the second sync. That thread also slept for up to 3 ms between two polls of its
sockets ([polling-interval.md](polling-interval.md)).

## Options

| Option | Verdict |
|---|---|
| A sync thread with a blocking form of `sync_data`, and a write for each arrival | A prototype. Alone it raised a closed loop near saturation by 8.6, 2.8 and 3.0%. But the disk monitor and the delay injector each needed a second path, which no simulation ran, and a direct write per arrival pads each small record to a block. |
| **One asynchronous loop that moves to a thread at its first blocking call** | Built. There, each disk call runs in place. A simulated disk makes no such call, so the simulation runs the same loop and the same wrappers in its task. |
| Completions on the disk's thread | Not built: the first response would wake the network thread and leave in a write of its own. A whole batch crosses in one message. |

Less than 1 MiB is written by the disk's thread between two syncs. The network thread's task still writes a longer backlog during the sync.

## Method

8 storage nodes, 3 index nodes and 2 gateways shared 6 cores of an 8-core virtual machine, on tmpfs with syncs of 2-10 ms, under the
lifecycle load. One build had a switch for each variant. A figure is a run of 8 s, and two figures are two alternating rounds. Equal runs
differ by over 10% on these machines, so the CPU at saturation was compared with two clusters on the same cores at the same time.

## Results

Each row adds to the one above.

| 1,100 photos/s | PUT p50, ms | GET p50, ms | One sync, ms | Storage CPU per cycle, us |
|---|---|---|---|---|
| The loop on the network thread | 44.0; 47.1 | 14.0; 15.7 | 7.06 | 1,393; 1,500 |
| The loop on its own thread | 40.4; 46.6 | 13.4; 16.9 | 6.38 | 1,363; 1,472 |
| No polling interval | 41.0; 43.0 | 12.5; 13.8 | | 1,494; 1,528 |

| 3,500 objects of 8 KiB/s | PUT p50, ms | GET p50, ms | One sync, ms | Storage CPU per cycle, us | CPU steal, % |
|---|---|---|---|---|---|
| The loop on the network thread | 47.1; 49.2 | 15.7; 16.8 | 7.61 | 352; 343 | 6.9; 11.1 |
| The loop on its own thread | 41.2; 37.6 | 13.6; 11.6 | 6.60 | 340; 281 | 4.5; 0.2 |
| No polling interval | 40.4; 35.1 | 12.9; 10.0 | | 370; 247 | 4.4; 0.1 |

The steal favours the later rows of that table, so it overstates both gains. The gateways still polled at intervals in all these runs.

| Change of storage CPU at saturation, in two pairs of clusters | Photos | 8 KiB |
|---|---|---|
| The own thread | +1%; +2% | +3%; +2% |
| No polling interval | -9%; -1% | +7%; +3% |

**The own thread saves no CPU.** The guess was that it would, because it removes wakeups. But the disk then syncs up to a tenth more often.

**The interval was removed from storage nodes.** It delayed a read by 1-3 ms. At saturation it saved at most 7% of their CPU, which is 2% of a
cycle's, and nothing for photos. At half load it saved up to 10%, where the CPU is idle anyway. The sync is now the only batching on this hop.

**Writing each append as it arrives** was tried in an earlier build without link-time optimization. Against the last row, it took a photo's
PUT from 39.4 to 40.2 ms in one run, and a small one's from 43.5 to 41.7 and 42.5 ms, at equal CPU. That is within the noise, and with direct I/O it
would cost padding and a thread wakeup per append, so the threshold stayed.

## What was ruled out for the storage node's CPU

A model that does one photo cycle's system calls, copies and checks and nothing else gave the floor. In microseconds per cycle, on 8 shared cores:

| Storage nodes at 2,500 cycles/s | 0.3.0 | Model |
|---|--:|--:|
| Sockets | 224 | 169 |
| File writes and punches | 397 | 371 |
| MAC and CRC | 35 | 36 |
| All other user code | 251 | 64 |
| Total, from other runs | 872 | 682 |
| Total at saturation, 4,400 cycles/s | 700 | 601 |

Files cost as much with direct I/O on ext4 with `discard` (433) as on tmpfs, and two thirds of that is punching.

| Tried | Effect per cycle, us | Why not |
|---|---|---|
| Overwriting freed extents instead of punching | -236 in the model, -83 to -114 in the product | Disk use was 1.53-1.68x. It needs a crash-safe allocator, and group files would no longer be append-only. |
| Striping across objects | -112, but +269 with its reclamation | A loss. |
| No transport MAC; no repeated CRCs | -43; -22 | Each protects something. |
| Fused passes of 16 KiB; `sendfile`; socket options; a 2+1 layout | +24; +56; at most -12; none | No gain. |
| io_uring, or an own event loop | At most about -60, estimated | Not built. |
| One write per message | +137 | Batches must stay when the cores are busy. |

The other user code has no hot spot. In profiles of 0.3.0 under both loads, no function of the append or read path in `storage` or
`commit-log` reached 1% of a storage node's samples. For small objects the largest cost is packing: see [reclamation-cost.md](reclamation-cost.md).
