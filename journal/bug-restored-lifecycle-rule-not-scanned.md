# A lifecycle rule that was deleted and put again got no scan

**Found by** an independent tester, a model.

**Symptom.** A rule is deleted and put again unchanged, between two polls of the cleanup worker, which are 5 s apart. An object that was written meanwhile does not expire before the next midnight. 0.4.0 does the same.

**Cause.** `LifecycleScanner` compares a digest of the rules with that of its latest pass, so it misses a change that was undone.

**Fix.** None yet.

**Test.** `tests/cases/known/restored_rule_is_not_scanned.py`, an expected failure.
