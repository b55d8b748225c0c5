# A stall shorter than a second could start seconds of refusals

**Found by** a developer, a model, who ran the admission model with other seeds. It was not shown on real processes.

**How it showed.** After a stall of 900 ms under a sustainable load, one gateway refused 1,600 to 5,500 uploads, for 5 of 24 seeds.

**Cause.** The window that contains a stall lasts as long, and can end with just 8 samples, all of stalled requests. It then shows a long latency and almost no
throughput, so the limit fell from 512 to 98 until the next window. The bound on the waiters follows the limit, so some were refused at once. The gateway then counted as
shedding, raised its limit only slowly, and [was starved](bug-gateway-starves-another.md) by the others.

**Fix.** Until a gate sheds, that bound follows the higher of the last two limits. The two tests below then passed for 100 of 100 seeds.

**Cost.** At the onset of an overload, the first refusal can come one window later, which is usually 50 ms. A request still waits for at most 1 s.

**Test.** Seed 55 of `backlog_of_a_stall_drains_without_refusals_beside_a_quiet_key`, and seed 100 of `refusals_end_with_a_stall_although_the_latency_exceeds_the_target_of_an_overload`.
