# The other site's scan returns an erased object whose timestamp differs (open)

**Found by** an independent tester, a model, in [the fix for erased objects that a scan returns](bug-scan-returns-erased-object.md). The code before that fix has it too.

**Symptom.** Site A erases a prefix while its link to B is down, and B runs `--resync`. Two kinds of object return to A as noncurrent versions, after the receipt:
one that both sites had before the replication started, and one that B deleted and restored within the lag.

**Cause.** B withholds only the object with exactly the timestamp that A has recorded. A records none for the first kind, which it wrote itself.
The second kind has a higher timestamp at B, which was never sent.

**Not attempted,** for lack of time.

**Test,** expected to fail: `tests/cases/known/scan_returns_erased_original.py`.
