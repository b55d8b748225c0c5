# A threefold spike over HTTPS still collapses a saturated gateway's writes (open)

**Found by** a CI run, in the case of the original bug, which had counted as fixed.

**Symptom.** The case offers 80% of one core's capacity, and then three times that, over 12,000 connections. It requires a quarter of the
base rate during the spike.

| Build | Failed runs | PUT/s in the spike | Base rate |
|---|---|---|---|
| 1bed4288, before the latest changes of admission | 4 of 7 | 50-396 | 1,063-1,534 |
| a1b3eaa9 | 5 of 7 | 71-651 | 1,136-1,600 |
| 3e45ba06 | 3 of 4 | 186-368 | 786-1,415 |

The machine was shared. The independent probe's longest answer took up to 3.4 s in the first two rows, and 1.9 s in the last.
In each run of the last row, also the one that passed, the rate fell below 40 PUT/s in some second.

## Cause

Refusals fill the core. A model sampled the gateway's counters and cores each second, and profiled it with `perf`:

| Second of the spike | Refusals/s | PUT/s | Handshakes/s | Gateway's core | Load generator's cores |
|--:|--:|--:|--:|--:|--:|
| 4 | 4,406 | 450 | 0 | 100% | 100% |
| 8 | 5,981 | 244 | 0 | 100% | 100% |
| 11 | 6,168 | 29 | 0 | 100% | 100% |
| 2 after it | 7,451 | 23 | 0 | 100% | 76% |

No connection was closed and no client timed out. A saturated load generator only offers less.

A connection's next request is behind the refused body, so that body must be received and decrypted. With its head and its response, a
refused PUT of 200 KB costs 120-140 us, a quarter of a stored one. The profile has no single defect: copying from the kernel is 18%,
AES-GCM 11%, the copy in `rustls` about 7%, and sending 13%. The rest is spread thinly.

With two retries, the offered attempts keep all connections busy. Each is answered after 1.5-1.7 s, so 12,000 connections get about
7,500 refusals per second, which is the whole core. Even answers after exactly 2 s would take 72-84% of it. The case needs about
27% for PUTs, whose batches are small then. So no order of the work meets both the case and the limit of 2 s with any margin,
until a refusal costs under about 100 us. The case scales its rates with the machine's speed, but not its connections, so a faster core passes.

The share in `overhead.rs` does not prevent this. It counts a refused request's head as other work, and grants 2.5 times that work to
bodies. So each refusal pays for the next, rounds grow, and the gate falls to its lowest limit. That is also what keeps the answers within 2 s.

## What failed

Each variant also counted heads toward the share of refusals. One run each, with the host taking 4-12% of the gateway's core.
None was kept.

| Share of refusals, as a multiple of the other work | A refusal that gets no turn in time | PUT/s in the spike, of the base rate | Lowest second | Probe's longest answer |
|--:|---|--:|--:|--:|
| 2 | Closes its connection, as now | 98 of 1,402 | 1 | 2.1 s, and 26 of 152 were reset |
| 2 | Is sent, and its body waits | 271 of 1,288 | 143 | 3.1 s |
| 0.9 | The same | 326 of 1,215 | 201 | 4.4 s |
| 5.5, and held for 1.85-1.9 s | The same | 285 of 1,144 | 95 | 1.96 s |

Closed connections return with handshakes, mostly full ones, which cost more than the body. A waiting body delays the next request on its
connection, so the only variant that passed breaks the limit of 2 s instead. The last keeps that limit by 43 ms, and does not pass.

**Not attempted.**

- A longer `x-amz-retry-after` would slow down clients that obey it. In an open loop it only moves the retries, and the stall, to a later time.
- Skipping TLS records without decrypting them is unsafe, because their lengths are then not authenticated.
- A cheaper refusal: decrypting in place, or dropping the body while it is in the cache and delaying only the response.

## Fewer connections

The unchanged build, with `CONNECTIONS` set. The last two runs with 6,000 had 20-24% of the gateway's core taken by the host.

| Connections | Passed runs | PUT/s in the spike, of the base rate |
|--:|--:|---|
| 6,000 | 3 of 3 | 577 of 1,123; 324 of 1,111; 310 of 889 |
| 8,000 | 1 of 1 | 296 of 1,120 |

[Sizing](../docs/sizing.md#upload-duration) therefore has a rule for connections per core. It is no fix.

**Test,** unchanged and expected to fail: `tests/cases/overload/spike_stalls_writes.py`.
