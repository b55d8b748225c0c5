# `undelete` silently skips a key that a fast clock has created (open)

**Found by** an independent tester, a model, in [the fix for overwritten keys](bug-undelete-reverts-future-version.md). The code before that fix has it too.

**Symptom.** With one index replica, keys are created through a gateway whose clock is 10 minutes fast, and deleted later. `undelete --at` a time between the two exits with 0,
and neither restores them nor counts them as uncertain. Their versions remain.

**Cause.** `list_restorable` checks for wrong dates only when it selects a version. These keys have a delete marker or no row at that time.

**Not attempted.** The scan must report a key at its last row, which can be on a later page than the wrongly dated one.

**Test,** expected to fail: `tests/cases/known/undelete_skips_future_key.py`.
