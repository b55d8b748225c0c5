# The gateway's CPU cost per request

The first profile showed MD5 as the largest cost of a photo, and wakeups and system calls as the
largest cost of a thumbnail. The aims were 250 us per photo and 55 us per thumbnail. **Both are
missed.** On the reference setup (16 cores, closed loop, three runs):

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
by other threads, and their owner reads each link from another core's cache. Now each worker keeps
the blocks that it frees (up to 32 KiB each) in arrays, and reuses them. That can hold about 8 MiB
per worker, outside `--memory-budget`. Closed loop on 8 cores, without LTO:

| Load | Gateway us before | After | Requests/s before | After |
|---|---|---|---|---|
| Thumbnails, quiet machine | 97, 102, 97 | 87, 87, 89 | 43,018, 42,152, 42,581 | 46,754, 46,057, 44,603 |
| Thumbnails, busy machine | 168, 146, 184 | 131, 167, 174 | 26,370, 28,842, 24,060 | 31,624, 24,003, 24,163 |
| Thumbnails, both builds at once | 216, 193, 185 | 203, 180, 159 | 8,898, 10,798, 10,852 | 8,718, 10,350, 12,517 |
| Photos, busy machine | 565, 598, 625 | 544, 568, 596 | 6,220, 5,864, 5,394 | 6,243, 5,916, 5,702 |
| Photo GETs | 217, 210, 225 | 239, 219, 219 | 18,912, 19,087, 18,247 | 17,029, 18,648, 18,507 |
| Photo GETs, order reversed | 272, 251, 227 | 223, 269, 237 | 15,258, 16,372, 17,990 | 17,842, 15,408, 17,378 |

GETs gain nothing. jemalloc has such a cache built in and was not tried; it would also change how
every role allocates large buffers.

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

## What remains

The kernel is 46% of a photo, and the rest of the profile is flat apart from MD5.
Many hot instructions are the first load
from a request's state, which suggests cache misses after each wait. Two guesses were wrong: timers
did not matter, and signing key derivation is small (all of SHA-256 is 1.3% of a thumbnail), so it
is not cached. Untried: a PUT path that bypasses `s3s`.
