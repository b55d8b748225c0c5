# Uploads waited behind newly connected slow clients

**Found by** an independent tester, a model, in [the fix for the onset of an overload](bug-uploads-hang-at-onset.md). No release had it.

**Symptom.** 1,000 phones with a round trip of 250 ms started uploads of 3 MB at a gateway with 256 MiB. A local PUT then took 8.4 s, on idle disks.
If photos also flowed, 450 phones were refused instead. And when four idle access keys sent the burst of that fix, uploads still took 4.8 s.

**Cause.** Every head held a forecast of its whole first chunk until its first byte, so only 14 passed per round trip. A waiter behind slow clients extended its deadline without bound.
Quiet keys bypassed both bounds, with any number of bytes.

**Fix.** A head holds a forecast only while most recent clients, by their bytes, were fast. Otherwise an upload waits for one when it has sent 80 KiB quickly, and never after 256 KiB.
No wait is extended: at its deadline an upload is refused, or admitted if all fast clients before it have paused. Quiet keys share a further eighth of each bound. With a quarter, some uploads waited for memory and took 2.6 s.
All 1,000 phones then got `100 Continue` within 0.3 s, and no photo was refused.

**Cost.** Just after a period of slow clients, an overload is refused after `100 Continue` instead of before it.

**Tests.** `uploads_wait_behind_slow_uploaders.py` and `second_key_hangs_at_onset.py` in `tests/cases/overload`.
