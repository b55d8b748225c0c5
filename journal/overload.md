# Overload control in the gateway

[admission.md](admission.md) and [slow-clients.md](slow-clients.md) describe what replaced these rules, and which
promises of their tests became weaker.

The first gateway refused only when declared body sizes reached 1 GiB. Thumbnails never reached it,
and 128 stalled uploaders of long bodies did.

## When to refuse

A fixed concurrency limit refuses during a failover, when one node's shards hold thousands of PUTs
and the rest are healthy. So no limit exists until three quarters of PUTs exceed 70 ms for 300 ms.
The limit is then throughput times 70 ms, and at least 1,024, so that 1,000 closed-loop uploaders
are never refused. Fault tests found two mistakes in that rule:

- With six disks of 20 MB/s and 2,000 uploaders, the minimum was 8 s of disk work. Nearly every
  append expired: 105 PUTs succeeded in 4 s, against 1,040 with 32 uploaders. The minimum now yields
  once most appends time out, and only stored bodies count as throughput. After 4 s of that load,
  one run completed 242 PUTs/s, and its slowest answer took 1.94 s.
- One sick shard's timeouts counted as congestion, and 13 of 301 PUTs to other shards were refused.
  Commits over 500 ms are now left to the shard's own backpressure.
- A burst of 15,000 PUTs to one shard still filled the limit for all (8 of 282 refused on two cores).
  The limit now exempts a shard with under half the mean number of PUTs in flight. That adds two atomic
  operations to a PUT, and a key hash to a refusal. None of 480 was then refused, and none of 355 on
  two cores.

## Where the time beyond the deadline went

On the 20 MB/s disks, the slowest answers took 2.34-2.43 s in three runs, and 1.93 s in a fourth. I
suspected the wait for memory and the refusal delay, but the first is deducted and the second runs from
the request's start. The difference was in receiving the first burst's bodies: up to 0.5-0.7 s against
0.09 s, which the gateway attributed to its clients.

| Change | Slowest answer at the client | At the gateway |
|---|---|---|
| Deduct up to 800 ms of receiving while a quarter of the pool is reserved (chosen) | 2.42, 2.34, 2.14, 2.07, 2.04 s | 1.84 s in the last three |
| Also deduct the run-queue delay that a timer probe measures (not committed) | 1.90 (fast receive), 2.21, 2.30 s | Not measured |

The remainder is outside the request handler, in the sockets or in a run queue; the probe's lack of
effect points to the load generator's. The price of the deduction
is that a slow uploader on a busy gateway leaves the cluster less time. An earlier run's 264 errors did not
recur in 12 runs, and remain unexplained.

So the deadline fell from 1.8 to 1.5 s, and the deduction to 700 ms. Together with the
[new connection loop](gateway-cpu.md), in alternating runs with 2,000 uploaders on those disks:

| | Slowest answer, s | PUT/s |
|---|---|---|
| Version 0.1.0 | 2.48, 2.01, 2.05 | 333, 354, 370 |
| Now | 1.62, 1.61, 1.61 | 302, 350, 386 |

Steps also used to get a new timeout unless they deducted their time, and bucket operations did not. Now a
request has one deadline, which only waits for the client move. The price: DeleteBucket has five writes in
sequence, so on very slow disks it is refused, and the housekeeper finishes or cancels it.

At the connection limit, new clients used to wait in the listen backlog. Now each is accepted, and within
500 ms takes the slot of a connection that has stalled for 350 ms, or is refused.

## Refusals are not free

Thumbnails on 4 cores, 50,000/s offered with two retries over 10,000 connections. The closed-loop
peak was 13,000-15,200/s.

| Refusals are sent | Completed per second | Refusal p99 |
|---|---|---|
| At once | 2,959, 2,546, 2,473 | 270-340 ms |
| Within a tenth of the CPU, at an assumed 20 us each (e5a079d) | 4,478, 2,545, 4,264 | 485-561 ms |
| After 24 times the measured scheduling delay (version 0.1.0) | 14,280, 10,922, 12,597 | 803-1,090 ms |

A refusal cost about 65 us there, not 20, and each step of an admitted PUT waited in the run queue
behind thousands of them. The last rule needs no calibration and adds one tick when CPUs are idle.
It trades refusal latency for throughput.

On the reference setup, with 10,000 closed-loop clients that retry at once, photos keep 75-82% of
their peak rate (p99 264-293 ms, refusal p99 532-709 ms) and thumbnails 75-80% (p99 108-111 ms,
refusal p99 152-161 ms). Every answer took under 1 s. **The targets of 85% and 100 ms are missed.**
An open loop at three to four times the peak rate over 10,000 connections falls seconds behind its
schedule, because delayed refusals occupy its connections; no PUT is then within 100 ms of schedule.

The new connection loop refuses on the head, and drops the body with `MSG_TRUNC`, so a refusal is now held for
a fixed 50 ms. Photos on 6 cores of a shared machine, one gateway, 3,000/s stepping to 18,000-19,000/s with
two retries over 5,000 connections:

| Change | Measure | Before | After | Kept |
|---|---|---|---|---|
| Drop a refused body during the hold, not after it | Refusal p99, ms | 586, 141, 557 | 135, 132, 121 | Yes |
| Hand connections to workers unregistered, and poll their queue every 2nd task, not every 31st\* | Slowest answer, ms | 4,612 | 915 | Yes, though PUT/s fell from 6,448 to 3,695: the backlog had spared the gateway its refusals |
| Check admission again on a body's first bytes\* | Accepted p99, ms | 840 | 827 | Yes: no gain here, but it bounds the PUTs whose bodies lag their heads |
| Give a new connection to the least loaded of four workers\* | Accepted p99, ms | 721, 819, 782 | 885, 1,012, 1,040 | No |

\* With `Expect: 100-continue`. Such a refusal must close its connection, because the client may or may not
send the body. On loopback the reconnection costs more than dropping a photo does.

Two more changes were not measured alone. Held refusals count toward the 1,024 clients that are never refused,
so in a real overload the limit can fall to 512 PUTs; 1,024 are 100 ms of a reference gateway's photos. And
`x-amz-retry-after` is 250-750 ms instead of 500-1,500, because two retries prolonged an overload by 3 s.

On those 6 cores, p99 was normal again in the third second after a spike. **The targets of 85% and 100 ms are still
missed for photos.** With two retries, each success comes with three to five refusals, and each of those moves 200 KiB
through the kernel. The first 300 ms of an overload also fill the upload pool before any limit exists.

## Memory

A chunk is reserved after its first 8 KiB arrive, not on its declared size, and slow clients lose
their reservations only when a pool is three quarters full. A connection's buffers and parity
fragments are estimated, not reserved, and the first estimate missed that a request holds two read
buffers. With 64 KiB buffers, 10,000 photo uploaders on one overloaded gateway reached 2,585 MiB
against a budget of 2,048 MiB, and 2,179 MiB with the memory check repeated at the first reservation.
With 32 KiB buffers they reached 1,327 and 1,443 MiB. Now a waiting connection has no buffer, `aws-chunked`
bodies are decoded as they arrive, and the allocator has no added cache: 761 MiB in one run.
