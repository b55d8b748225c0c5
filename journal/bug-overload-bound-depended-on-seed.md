# The model's bound of 80 ms in an overload held only for its seed

**Found by** a developer, a model, who tried other seeds.

**Symptom.** In an established overload, the slowest answer of the admission model took 81-84 ms for 24 of 30 seeds.

**Cause.** The limit adds the square root of the load to Little's law, so that the shares of gateways converge. That term keeps the latency about 7 ms above the target,
so queues added about 35 ms, and not the documented 28. A request could also wait behind a backlog of 8 ms at the gate.

**Fix.** The shortest queue delay is 24 ms, and the shortest backlog 6 ms. The bound then held for 29 of 30 seeds. It is a maximum over 72,000 requests, and no tried setting removed every outlier without failing another test.

**Cost.** Shorter queues make smaller batches, which was not measured on real cores. A backlog of 5 ms left a refusal after the end of an overload for 4 of 30 seeds.

**Other seeds.** Four of the model's tests failed for some of 24 other seeds:

| Test | Failed | Verdict |
|---|--:|---|
| `backlog_of_a_stall_drains...`, `refusals_end_with_a_stall...` | 5 and 1 | A product bug, [fixed](bug-stall-window-starts-refusals.md) |
| `overload_of_the_cores...` | 4 | A product bug, open. The worst seed was traced: [one gateway starves](bug-gateway-starves-another.md) |
| `established_overload...` | 4 of 120 | The slowest of 72,000 answers took 81 ms. The bound is this model's measured maximum, and no promise. It is unchanged |

**Test.** `established_overload_answers_every_request_within_80_ms` now runs five seeds. `SEED_OFFSET=N` tries others in all of the model's tests.
