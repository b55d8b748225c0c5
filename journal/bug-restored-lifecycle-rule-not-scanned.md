# A lifecycle rule that was deleted and put again got no scan

**Found by** an independent tester, a model.

**Symptom.** A rule is deleted and put again unchanged, between two polls of the cleanup worker, which are 5 s apart. An object that was written meanwhile does not expire before the next midnight. 0.4.0 did the same.

**Cause.** `LifecycleScanner` compared only a digest of the rules with that of its latest pass, so it missed a change that was undone.

**Fix.** At each poll the scanner also asks the catalog which rows have changed since its previous poll, and forgets the passes of those buckets.
A revision of the rules would be more exact, but would change the bucket's row and how the controller applies a command.

**Cost.** One more query for each poll, if any bucket has rules. A change of any setting of such a bucket starts a scan. So do over 1,024 commands of the catalog
between two polls, because it keeps no more changes. None of this was measured.

**Test.** `tests/cases/known/restored_rule_is_not_scanned.py`. It failed in 4 of 5 runs without the fix, and passed in 10 of 10 with it.
