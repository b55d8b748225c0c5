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

## What remains

The photo profile is flat: kernel copies 14%, MD5 9%, wakeups 7%, page allocation 5%, the allocator
4%, erasure coding 3%, the copy out of hyper's buffer 3%. Many hot instructions are the first load
from a request's state, which suggests cache misses after each wait. Two guesses were wrong: timers
did not matter, and signing key derivation is small (all of SHA-256 is 1.3% of a thumbnail), so it
is not cached. Untried: a PUT path that bypasses `s3s`.
