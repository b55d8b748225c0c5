# A threefold spike over HTTPS still collapses a saturated gateway's writes (open)

**Found by** a CI run, in the case of the original bug, which had counted as fixed.

**Symptom.** The case offers 80% of one core's capacity, and then three times that. It requires a quarter of the base rate during the spike.

| Build | Failed runs | PUT/s in the spike | Base rate |
|---|---|---|---|
| a1b3eaa9 | 5 of 7 | 71-651 | 1,136-1,600 |
| 1bed4288, before the latest changes of admission | 4 of 7 | 50-396 | 1,063-1,534 |

Three to five clusters ran side by side, each on its own six cores. The independent probe's longest answer took up to 3.4 s.

**Cause.** Not established. In most runs the gateway fell below the base rate before the spike, so this machine's speed probably varies by more than the case's margin of 20%.
That does not explain all: one run held 1,600 PUT/s until the spike, and then served 282. Touching the memory beforehand did not help.

**Not attempted.** No fix was tried. The case is unchanged, and is marked as expected to fail again.

**Test,** expected to fail: `tests/cases/overload/spike_stalls_writes.py`.
