# Two earlier observations under overload

**Found by** the independent check, a model, and by a developer. Neither had a script.

**An answer after 24.8 s on 14 machines.** It is neither reproduced nor ruled out, because only one machine was available.
On one, the [late answers of a saturated gateway](bug-late-answers-when-saturated.md) are fixed: two further runs had no answer over 1.4 s.
TCP's memory limit remains a lead. It was not tested, because that setting applies to the whole machine.

**Shedding that outlasted a stall by 17 s.** It was not reproduced. Two gateways got 200 PUT/s each, on disks good for about 530, and all storage or all index nodes were paused five times, for 1-4 s.
The last refused request began at most 1.8 s after a pause. [One gateway starving another](bug-gateway-starves-another.md) could explain it, and is open.
Read-backs that fail under heavy CPU steal were not tried.

**Refusals at a cold gateway with syncs of 100 ms.** They still occur. At 3,500 PUT/s on a busy machine, one run refused 1,836 PUTs, all in its second second, and another refused none.
The first had the shared pressure of that attempt, and the second was a19f29f. The cause was not found.

**Tests.** `tests/cases/overload/late_answers_when_saturated.py` now runs in CI. The others have none.
