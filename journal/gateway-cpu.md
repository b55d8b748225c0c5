# The gateway's CPU cost per request

The first profile showed MD5 as the largest cost of a photo, and wakeups and system calls as the
largest cost of a thumbnail. The aims were 250 us per photo and 55 us per thumbnail. **Both are
missed.** The [second design](#second-design-a-connection-loop-and-a-runtime-per-worker) is today's.
The first ran `hyper` and `s3s` on a work-stealing runtime. On the reference setup (16 cores, closed loop, three runs):

| Request | Per second | Gateway CPU | All roles |
|---|--:|--:|--:|
| Photo PUT, 1,500 connections | 14,600-16,600 | 481-546 us | 921-1,037 us |
| Thumbnail PUT, 5,000 connections | 82,400-92,700 | 108-125 us | 166-189 us |
| Photo GET, 400 connections | 22,100-23,000 | 395-418 us | 676-709 us |

## Each change

Gateway CPU in us per PUT, from alternating runs on 8 cores of a shared virtual machine unless a row
says otherwise. Its speed changed by more than 1.5x between rows, so compare only within a row.

| Change | Load | Before | After | Kept |
|---|---|---|---|---|
| One timer per RPC connection, not per call | 15,000 thumbnails/s | 159, 160, 158 | 158, 164, 170 | Yes, but it gained nothing |
| Coalesce calls on a busy connection for one tick | the same | 158, 164, 170 | 142, 147, 143 | Yes |
| Reno instead of BBR between nodes | the same | 142, 147, 143 | 149, 142, 150 | Yes, for photos |
| the same | 3,000 photos/s | 901, 893, 856 | 731, 780, 1,917 | Three of these six runs stalled, so the gain is uncertain |
| MD5 in SIMD batches | 3,000 photos/s | 731, 780, 1,917 | 449, 506, 598 | Yes |
| Poll a connection again when it wakes itself | photos, reference setup | 573, 576, 566 | 546, 520, 481 | Yes; no gain for thumbnails |
| 32 KiB connection buffers instead of 64 KiB, after the table above was measured | photos, closed loop | 610, 657, 645 | 715, 692, 624 | Yes, to hold the memory budget |
| Append in a task of its own | thumbnails, closed loop | 169, 166, 173 | 178, 178, 173 | No |
| Allocator never returns memory | photos, closed loop | 634, 616, 684 | 630, 648, 679 | No: faults fell from 0.6 per photo to 0, CPU did not |
| 3 threads instead of 8 | thumbnails, closed loop | 167, 161, 174 | 157, 154, 164 | No: throughput fell by 2-7% |
| Thread per core, as six one-thread gateways | the same | 167, 161, 174 | 151, 148, 170 | No: storage and index CPU rose, throughput fell by 3-20% |

## MD5 without a timer

A SIMD batch needs 32 bodies, and waiting for them would add latency. But the digest is needed only
for the index entry, after the append. So the batch fills during the sync, and runs when it is full
or when one of its requests needs the result. Under load the mean batch has 31.7 bodies, and MD5 is
9% of the gateway's profile. A long body is one serial stream, hashed while its other chunks are
received and stored. Concurrent long bodies are not batched.

## A cache of freed blocks per worker

This came after the first table was measured. mimalloc was 15% of a thumbnail's profile, two thirds
of it in the two functions that follow free lists. Tasks move between workers, so blocks are freed
by other threads, and their owner reads each link from another core's cache. So each worker kept
the blocks that it frees (up to 32 KiB each) in arrays, and reused them (removed in the second design). That could hold about 8 MiB
per worker, outside `--memory-budget`. Closed loop on 8 cores, without LTO:

| Load | Gateway us before | After | Requests/s before | After |
|---|---|---|---|---|
| Thumbnails, quiet machine | 97, 102, 97 | 87, 87, 89 | 43,018, 42,152, 42,581 | 46,754, 46,057, 44,603 |
| Thumbnails, busy machine | 168, 146, 184 | 131, 167, 174 | 26,370, 28,842, 24,060 | 31,624, 24,003, 24,163 |
| Thumbnails, both builds at once | 216, 193, 185 | 203, 180, 159 | 8,898, 10,798, 10,852 | 8,718, 10,350, 12,517 |
| Photos, busy machine | 565, 598, 625 | 544, 568, 596 | 6,220, 5,864, 5,394 | 6,243, 5,916, 5,702 |
| Photo GETs | 217, 210, 225 | 239, 219, 219 | 18,912, 19,087, 18,247 | 17,029, 18,648, 18,507 |
| Photo GETs, order reversed | 272, 251, 227 | 223, 269, 237 | 15,258, 16,372, 17,990 | 17,842, 15,408, 17,378 |

GETs gain nothing.

## CPU by stage

Percent of the gateway's samples, from one 2 s `perf record -g` each. User time is classified by
the name of the sampled function, and kernel time by its system call. On loopback a send includes
the receiver's TCP processing and its wakeup.

| Stage | Thumbnail, no cache | With the cache | Photo, no cache | With the cache |
|---|--:|--:|--:|--:|
| Kernel: send | 19.0 | 19.6 | 29.3 | 30.5 |
| Kernel: receive | 8.3 | 7.6 | 11.4 | 11.6 |
| Kernel: other | 4.1 | 4.2 | 4.2 | 4.0 |
| Tokio, future combinators, locks | 14.6 | 16.9 | 8.5 | 9.6 |
| `s3s`, SigV4, S3 handlers | 9.5 | 11.6 | 6.1 | 5.6 |
| HTTP | 9.7 | 9.8 | 5.0 | 4.9 |
| RPC, blob and index clients | 5.5 | 8.6 | 3.8 | 4.9 |
| Allocator | 15.4 | 3.7 | 7.9 | 3.4 |
| MD5 | 0.9 | 0.9 | 9.5 | 9.9 |
| Erasure coding, CRC | 0.5 | 0.6 | 2.7 | 3.2 |
| `memmove`, `memset` | 1.4 | 2.3 | 5.3 | 4.7 |
| Other | 11.0 | 14.2 | 6.2 | 7.8 |

Three suspects were too small to pursue: `Histogram::observe` (0.5% of a thumbnail), clock reads
(0.6-1.2%) and page faults (1.7% of a photo).

## What remained

The kernel is 46% of a photo, and the rest of the profile is flat apart from MD5.
Many hot instructions are the first load
from a request's state, which suggests cache misses after each wait. Two guesses were wrong: timers
did not matter, and signing key derivation is small (all of SHA-256 is 1.3% of a thumbnail).

## Second design: a connection loop and a runtime per worker

A flat profile needs fewer layers and fewer threads. `http1/` reads a body from the socket into its final
buffer, object transfers bypass `s3s`, and a request stays on one single-threaded runtime with its own RPC
connections. Blocks are then freed by the thread that allocated them, so the allocator's cache went.

Reference setup, closed loop, alternating runs of 3 s, with only the gateway changed. The host withheld
the virtual CPUs for 21-112 s in all per 30-40 s of runs, the most in the first "after" run, so **only
the CPU figures and the long PUT show a clear gain**:

| Request | Gateway us before | After | Thousands/s before | After |
|---|---|---|---|---|
| Photo PUT | 519, 594, 542 | 471, 388, 426 | 15.2, 13.0, 14.9 | 10.2, 17.4, 15.0 |
| Thumbnail PUT, per success | 244, 228, 161 | 278, 78, 94 | 36.6, 41.7, 59.9 | 22.4, 97.5, 77.4 |
| Photo GET, uniform keys | 437, 412, 415 | 345, 351, 340 | 17.5, 20.3, 18.7 | 18.3, 20.6, 19.5 |

On a quiet host and with [fewer wakeups](wakeups.md) and [zero-copy sends](zero-copy.md), the gateway took 303-348 us per photo, 76-78 per
thumbnail and 302 per GET (236 with Zipf keys). The aims of 300, 60 and 200 us are missed.

A 1 GiB PUT fell from 1.87, 1.83 and 1.88 s to 1.64, 1.60 and 1.64 s. One thread now takes chunk after
chunk from a queue, where each chunk used to wait for two wakeups. What is left is serial MD5.

### How many workers

The first version was no faster than `hyper` for thumbnails (117 against 103 us, one run). It added workers by their
busy time, which includes waiting for a core, and it activated all of them. More workers mean smaller RPC
batches and more wakeups: `sock_def_readable` alone was 9-13% of the profile. Scaling by CPU time
keeps few workers busy. Jump consistent hashing moves few connections when their number changes.

CPU time alone failed beside a busy loop on every core: no worker reached the threshold for adding another. So busy
time may activate a quarter of the workers. That raised photos from 3,532 to 5,360/s there, and left thumbnails
on idle cores unchanged (48,070 and 48,430/s; 8 cores, one run each).

### What did not help

Reference setup, closed loop, thousands of requests per second. **One run each**; the base row shows the noise.

| Variant | Photo PUT | Thumbnail PUT | Photo GET, uniform |
|---|--:|--:|--:|
| Base: a worker per 0.7 cores of CPU time | 20.2, 20.7 | 117.2, 118.7 | 34.0 |
| A worker per 0.55 cores | 20.8 | 110.5 | 32.6 |
| A worker per 0.85 cores (0.8 is chosen) | 22.9 | 117.8 | |
| jemalloc | 20.1 | 119.9 | |
| Hash photos on the worker | 20.5 | | |
| Park at most once per 0.5-1 ms | 20.5 | 117.6 | 34.1 |
| `SCHED_BATCH` | 19.3 | 120.0 | |
| Poll for events every 250 tasks | | 119.2 | |
| Reno instead of BBR to clients, which a WAN would not want | | | 34.8 |

A receive low-water mark was not built: a photo takes only 2.1-2.9 `recv` calls, one of them for its head.
Zero-copy responses were not either. Zeroing and filling socket pages is 20% of a GET, but the gateway cannot
know when a client has read them, and a reused page would show it another object.

### What remains

For a photo, system calls are 52% of the samples (copying the body in is 11%, wakeups 9%), MD5 13%, and CRC and
erasure coding 7%. For a thumbnail they are 46%, and no function outside the kernel but the allocator reaches 2%.
