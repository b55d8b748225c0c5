# The gateway's CPU cost per lifecycle cycle

**Problem.** With HTTPS, a read-back and a DELETE, gateways took half of a photo cycle's CPU time: 1,300 us against a
roofline of about 550. [gateway-cpu.md](gateway-cpu.md) has the earlier designs.

## Where the time goes

3dbf55d at 2,500 photo cycles/s on 8 cores, from `perf record -g`. The virtual machine has no hardware counters.
The last column is from `--load small` at 9,000/s, after the first change below.

| Stage, us per cycle | Photo | Roofline | 8 KiB |
|---|--:|--:|--:|
| AES-GCM: client TLS both ways, seal, open, transport MAC | 149 | 80 | 19 |
| MD5 (29 of 32 lanes were filled) | 55 | 35 | 3 |
| CRC and parity | 28 | 20 | 2 |
| Copies in user space | 79 | 0 | 17 |
| Kernel: copying and zeroing socket pages | 93 | | 7 |
| Kernel: TCP and system calls (11.5 receives and 6.5 sends per photo) | 200 | | 68 |
| Kernel: waking the receivers of sends | 90 | | 24 |
| Kernel: context switches and `epoll` | 65 | | 14 |
| Allocator | 69 | 0 | 29 |
| Tokio | 57 | | 27 |
| RPC, blob and index clients | 65 | | 22 |
| HTTP, `rustls`, signatures, pipeline, object store | 149 | | 76 |
| Metrics and clocks | 13 | | 6 |
| Generic library code, and the rest | 200 | | 76 |
| **Total** | **1,312** | **550** | **390** |

Two things explain the gap. The kernels with a fixed amount of work run at half the speed that they have on an idle
machine, so the roofline under load is nearer 1,000 us. And the flat part consists of cache misses: a photo cycle touches
about 2.2 MB, twice a core's L2 cache, so each request finds its code and data evicted.

These suspects were small: page faults and purging (4 us), signing keys (already cached), metrics, and the sizes of
futures (3.8 KB per connection and about 4 KB per handler).

## Each change

Unless a row says otherwise, two gateways of one cluster ran the two variants at the same time, and then swapped
positions. That cancels the machine's noise, which was up to 20% between runs. The figures are gateway us per cycle.

| Change | Load | Before | After | Kept |
|---|---|---|---|---|
| The unbuffered API of `rustls`, with one buffer per thread | Photos | 1,423, 1,385 | 1,257, 1,357 | Yes: -7% |
| A stack of freed blocks per worker | Photos | 1,369, 1,378, 1,497, 1,412 | 1,331, 1,359, 1,439, 1,397 | Yes: -2% |
| The same, alternating on the reference setup | 6,500 photos/s | 1,276, 1,324, 1,326 | 1,236, 1,266, 1,291 | -3% |
| The same | 24,000 small/s | 327, 330, 323 | 303, 319, 308 | -5% |
| Poll for events only every 2 ms | Photos | 1,597, 1,667 | 1,397, 1,444 | Yes: -13%; built as `runtime::polling` |
| The same every 3 ms, with calls already sent in rounds | Photos | 1,349, 1,297 | 1,298, 1,231 | -4% |
| Read TLS records 64 KiB at a time, to touch less memory | Photos | 1,610, 1,549 | 1,530, 1,545 | No: no gain on the reference setup |
| Write them 64 KiB at a time | Photos | 1,551, 1,517 | 1,497, 1,567 | No |
| Prefetch a request's future before each poll | 8 KiB | 363, 421 | 461, 368 | No |
| Map the program's code on huge pages | Photos, overloaded | 1,020, 984 | 1,064, 1,027 | No |
| Add a worker at 0.95 cores each instead of 0.8 | Photos | 1,258, 1,273 | 1,038, 1,058 | No, see below |
| The same, alternating on the reference setup | 6,500 photos/s | 1,195, 1,287, 1,268 | 1,181, 1,218, 1,193 | |

The stacks were measured with 256 or 512 KiB per size class. They keep 128 KiB, so that a worker holds at most 7 MiB.

**Fewer workers looked like the largest gain, and were not.** On 8 cores, two workers instead of three saved 17%,
because each worker sends to every node in each round. On the reference setup the gain was 4%, and the median PUT took
75, 80 and 63 ms instead of 56, 72 and 72. A rule that adds a worker only when the others are never idle (not
kept) gave medians of 80-99 ms. That trial also undercounted busy time, by subtracting the sleeps between
polls, which Tokio already excludes.

## Refused HTTPS bodies

A refused body is still decrypted, now in the thread's buffer and without reaching a buffer of its own.
At 6,000 refused photos/s, alternating runs took 246, 211 and 176 us per refusal before, and 180, 178 and 177 after.

Skipping its records without decrypting them would be wrong. TLS 1.3 hides each record's padding and type, so the end of
the body is unknown, and unauthenticated lengths would let the network move the boundary of the next request. Closing
the connection instead costs the client's next handshake, about 650 us under load.

## Plaintext PUTs

They cost 20% more in gateways than in 0.2.0, which did not encrypt chunks. Sealing and its digest are about 50 us of a photo's
profile. Alternating runs of 4 s at 4,000 photos/s on 8 cores:

| Build | Gateway, us | All roles, us | p50; p99, ms |
|---|---|---|---|
| 780b24a | 487, 485 | 1,455, 1,450 | 32, 31; 43, 49 |
| 3dbf55d | 568, 594 | 1,445, 1,497 | 49, 43; 315, 70 |
| With the stacks and polling intervals | 527, 526 | 1,384, 1,391 | 52, 50; 69, 63 |

At this rate the total is lower than 0.2.0's, but [near saturation](total-gain.md) it is still 7% higher. The latency is not
recovered either, probably because each role waits for its batches.

## Left

- A record layer of our own would decrypt straight into the final buffer. It would save the remaining copies and most of
  `rustls`, an estimated 5%, and was not built. `rustls` 0.24 is not released yet.
- A connection per PUT, with full handshakes, took 2,068 us per cycle against about 1,400. Of the difference, about
  200 is key exchange and signing, and the rest is flat.
- Waking the load generator is about 3% of the gateway's time. A remote client would not cost that.
