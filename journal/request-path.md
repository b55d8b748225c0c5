# The request path, from counts

**Problem.** A photo cycle takes 700 us of user code besides its per-byte work, and a [minimal model](cpu-floor.md) takes 170.
The aim was to come within 5% of the model. **It is missed.** The gateway takes 8% less CPU per small-object cycle and 0-3% less
per photo. Storage and index nodes are unchanged, and the path was not rebuilt.

Unless a section says otherwise, the base is e46e7c4 without cross-crate LTO, on 8 cores of a busy Intel virtual machine (model 207).

## Counts

Per cycle, from uprobes and tracepoints over 4 s, at 1,500 small objects or 700 photos per second. These rates form small batches,
so a saturated cluster makes fewer system calls. Allocations are calls of `__rust_alloc`. Locks and channels were not counted.

| Small object / photo | Allocations | Clock reads | Timers | System calls | Socket writes | Context switches |
|---|--:|--:|--:|--:|--:|--:|
| Gateway | 132 / 189 | 73 / 100 | 5.3 / 5.6 | 18 / 41 | 8.4 / 14.7 | 1.5 / 4.0 |
| Gateway, after the changes below | 99 | 72 | 5.3 | 17 | 8.1 | 1.5 |
| Storage | 45 / 85 | 43 / 106 | 1.1 / 2.4 | 15 / 48 | 2.8 / 9.2 | 5.1 / 12.3 |
| Index | 258 / 302 | 92 / 136 | 0.9 / 1.3 | 23 / 38 | 6.4 / 10.0 | 5.1 / 9.8 |

**The counts do not explain the cost.** No fragment has a task, and one timer serves the deadlines of a connection's calls. Of a
gateway's 350 us per small object at 7,000/s, the kernel takes 84, the allocator 23, copies 19 and clock reads 5. The rest is flat.
The most frequently sampled instructions are at the starts of functions that touch a connection's state, which suggests cache
misses: thousands of other requests run between two polls of one connection. The machine has no hardware counters to confirm that.

## Each change

The two gateways of one cluster ran two variants at the same time, each on its own core, at 4,500 small objects or 1,200 photos per
second in all. Figures are gateway us per cycle. The machine's speed drifted by up to 45%, so compare only within a pair.

| Change | Small: without, with | Photo: without, with | Kept |
|---|---|---|---|
| Prefetch a connection's future, its handler's future and its TLS session before use | 319, 296; 296, 276 | | Yes: -7% |
| A pool per thread of the last freed buffers, for heads, bodies, ciphertext, parity and reads | 303, 300; 301, 294 | 997, 987; 1,173, 1,177 | No: -1% |
| Both, decryption without a copy, and fewer allocations | 361, 329; 348, 320 | 983, 983; 1,003, 973 | Without the pool and the decryption |

The removed allocations are those of common header names, response values, digests and response slices. They were not timed alone,
and the rows leave at most 1% for them. The final combination was neither timed nor counted again.

An [earlier trial](gateway-cycle.md) of prefetching found no gain, in pairs that differed by 25% in either direction.

**The pool was the wrong guess.** Copies and zeroing take 150 of a photo's 1,418 us, and I expected cached buffers to halve that.
Probably most buffers live across a wait, and are evicted before they are freed.

Other trials ran two whole clusters at the same time on six cores. Equal clusters differed by up to 4% per role.

| Change | Index us: without, with | Storage us: without, with | Kept |
|---|---|---|---|
| Prefetch replicas, RPC tasks and internal TLS sessions; photos | 1,043, 1,043; 1,183, 1,158 | 1,138, 1,151; 1,411, 1,406 | No |
| The same; small objects | 429, 430; 436, 440 | 334, 330; 332, 340 | No |
| Transparent huge pages; photos | 1,086, 1,012 | 1,242, 1,217 | No: they [stall bursts](huge-pages.md) |
| Tokio's single-threaded scheduler, and no gateway polling; photos | 1,092, 1,058 | 1,363, 1,356 | No |

## The gateway's polling interval stays at 3 ms

| Longest interval | Gateway CPU, small | Gateway CPU, photo | Median PUT; GET of photos, ms |
|---|--:|--:|---|
| **3 ms** | | | 33-36; 8.8-9.9 |
| 1 ms | +13%, +11% | +3%, +2% | Lost in the machine's noise |
| None | +14% | +7% | 32.5; 5.0 |

On 8 cores of CPU family 26, at 2,000 photos/s, gateways took 930 and 866 us with polling (median PUT 41.7 and 41.2 ms), and 1,042
and 1,005 without (39.9 and 38.9 ms). At saturation they were equal.

On 16 storage machines at 32,000 small objects/s, with a bare round trip of 3.3-4.2 ms, in one run of 15 s each:

| Variant | PUT p50; p99, ms | Gateway, us | Packets per cycle at the index |
|---|---|--:|--:|
| 0.3.0 | 70; 105 | 360 | 10.0 |
| **No deferral of calls** | 68; 96 | 349 | |
| No gateway polling | 65; 96 | 409 | 12.7 |
| No polling in any role | 67; 113 | 412 | |
| Polling every 1 ms | 63; 91 | 388 | 10.1 |
| One gateway thread | 66; 94 | 303 | 7.5 |

CPU limits goodput, so the interval stays. **That gives up the median GET of 5 ms**, which only a gateway without it reached.
No variant reached the median PUT of 30 ms.

## Earlier trials

On 6 server cores of CPU family 26, in runs of 7 s that vary by about 12%. A photo's gateway profile was 41% kernel, 10% AES,
5.4% `memmove` and 4.4% MD5, and no function of ours exceeded 1%.

- No deferral of calls: no difference, so it was removed.
- MD5 on the worker, the least busy worker, yielding before a body, and an `event_interval` of 2,000: no clear gain.
- The stacks of freed blocks, at saturation: photos took 856 and 933 us without them, and 874, 908 and 883 with them. Small objects
  took 339 and 331, against 337, 333 and 322. They were removed.

## Single operations

At saturation, all roles took 170 and 150 us per DELETE, and 257 and 200 per PUT of 4 KiB.

With a new connection and a resumed TLS session for each PUT, at 900 photos/s, a cycle took 2,864 and 2,989 us, of which 1,184 and
1,221 in gateways. With keep-alive it took 2,692 and 906, and in a run in which the machine slowed every role, 4,164 and 1,618.
So a connection costs about 300 us. Goodput was not measured.

## An explicit context

The deadline, the admission slot and the stage times were one task-local value. A step that ran outside the request's task silently got
a new timeout and no slot, and nothing in its signature showed that. Every step now takes a `RequestContext`. That adds one allocation
per request, and was not timed. The request ID stays task-local: like a tracing span, it only labels log lines and RPCs.

## Allocators, scheduling and larger batches

1510bad without LTO, on 6 server cores of CPU family 26, at 2,200 photos/s for 16 s, in two rounds. The machine's speed drifts, so the last
column divides a profile's samples by those of work that no variant changes: file writes, punches, AES and MD5.

| Variant | CPU per cycle, us | Samples per sample of fixed work | Kept |
|---|---|---|---|
| None | 2,401; 2,483 | 4.34; 4.60 | |
| tcmalloc instead of mimalloc | 2,351; 2,410 | 4.41; 4.09 | No: within the noise |
| `SCHED_BATCH` for all roles | 2,380; 2,452 | 4.56; 4.68 | No |
| Storage nodes poll every 3 ms again | 2,406; 2,498 | 4.35; 4.59 | No |
| Gateways poll at intervals of up to 8 ms | 2,435; 2,455 | 4.77; 4.62 | No |
| Huge pages in every role, and freed memory kept for 10 s | 2,327; 2,434 | 4.02; 4.34 | No: 2-7% does not pay for [their stalls](huge-pages.md) |

The load generator did not run with jemalloc preloaded, so that allocator has no figure.

**What a rebuilt path could gain.** At 2,500 photos/s with LTO, the kernel had 46% of all samples, AES, MD5 and CRCs 9%, and the index's user code 19%.
That leaves 26% for all other user code of gateways and storage nodes. Bringing it down to the model's quarter would give 1.24 times
the goodput. Apart from copies and the allocator, no function in it has over 0.5% of the samples.

## Not built

- **A TLS record layer of our own.** Internal sessions take about 130 of a photo cycle's 3,150 us, encryption included.
- **The index's allocations.** It makes more than the other roles together, and its allocator takes 27 of 243 us per small object.
