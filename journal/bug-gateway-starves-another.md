# One gateway starves another (open)

**Found by** the independent check of overload, a model. It was a known issue.

**Symptom.** Two gateways got 300 PUT/s each, on disks good for about 530. One refused 2,593 of 7,500 PUTs, and the other none, for as long as the load lasted.

**Cause.** A gateway lowers its target latency with the fraction that it refuses. The first to refuse so aimed below the latency that the other kept, got an even smaller share, and refused more.

**Attempt.** In dcebc52c, gateways exchanged their pressures through an index node every 100 ms, and took their target from the mean. They then refused 492 and 2,406, 1,536 and 1,560, and 988 and 1,712 in three runs.

[An earlier attempt](admission.md#sixteen-cores) had made a third of the successes of a slight overload slow. Shorter backlogs at all gateways, once any had refused, cured that in the model.
A gateway with under a quarter of the busiest one's demand kept its own pressure, because it otherwise refused bursts.

**Why it was undone.** An independent tester, a model, limited one gateway's link to 100 Mbit/s. Its pressure lowered the target of a healthy gateway, which then refused 1,967 of 4,000 PUTs instead of none, in one run.
That is worse than the unequal shares. A gateway's pressure must count for others only if its bottleneck is one that they share. Comparing their latencies might show that, and was not tried.

**Test.** `tests/cases/overload/gateway_starves_another.py`, which is expected to fail. `faulty_gateway_sheds_healthy.py` beside it must pass.
The admission model showed it at 1.5 times the capacity, on a seed that was traced: one gateway of three refused three quarters of its uploads, and 15% of the capacity was served within 100 ms
instead of over 70%. `overload_of_the_cores_keeps_goodput_with_another_seed` is expected to fail. Its seed gives 59%, and was not traced.
