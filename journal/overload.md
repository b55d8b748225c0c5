# Overload control in the gateway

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
effect points to the load generator's. **Clients can still see more than 2 s.** The price of the deduction
is that a slow uploader on a busy gateway leaves the cluster 1 s. An earlier run's 264 errors did not
recur in 12 runs, and remain unexplained.

DeleteBucket keeps a deadline per write: with a shared one, it could never succeed on slow disks.

## Refusals are not free

Thumbnails on 4 cores, 50,000/s offered with two retries over 10,000 connections. The closed-loop
peak was 13,000-15,200/s.

| Refusals are sent | Completed per second | Refusal p99 |
|---|---|---|
| At once | 2,959, 2,546, 2,473 | 270-340 ms |
| Within a tenth of the CPU, at an assumed 20 us each (e5a079d) | 4,478, 2,545, 4,264 | 485-561 ms |
| After 24 times the measured scheduling delay (chosen) | 14,280, 10,922, 12,597 | 803-1,090 ms |

A refusal cost about 65 us there, not 20, and each step of an admitted PUT waited in the run queue
behind thousands of them. The chosen rule needs no calibration and adds one tick when CPUs are idle.
It trades refusal latency for throughput.

On the reference setup, with 10,000 closed-loop clients that retry at once, photos keep 75-82% of
their peak rate (p99 264-293 ms, refusal p99 532-709 ms) and thumbnails 75-80% (p99 108-111 ms,
refusal p99 152-161 ms). Every answer took under 1 s. **The targets of 85% and 100 ms are missed.**
An open loop at three to four times the peak rate over 10,000 connections falls seconds behind its
schedule, because delayed refusals occupy its connections; no PUT is then within 100 ms of schedule.

## Memory

A chunk is reserved after its first 8 KiB arrive, not on its declared size, and slow clients lose
their reservations only when a pool is three quarters full. A connection's buffers and parity
fragments are estimated, not reserved, and the first estimate missed that a request holds two read
buffers. With 64 KiB buffers, 10,000 photo uploaders on one overloaded gateway reached 2,585 MiB
against a budget of 2,048 MiB, and 2,179 MiB with the memory check repeated at the first reservation.
With 32 KiB buffers they reach 1,327 and 1,443 MiB.
