# `undelete` silently skips a key that a fast clock has created

**Found by** an independent tester, a model, in [the fix for overwritten keys](bug-undelete-reverts-future-version.md). The code before that fix has it too.

**Symptom.** With one index replica, keys are created through a gateway whose clock is 10 minutes fast, and deleted later. `undelete --at` a time between the two exits with 0,
and neither restores them nor counts them as uncertain. Their versions remain.

**Cause.** `list_restorable` checks for wrong dates only when it selects a version. These keys have a delete marker or no row at that time.

**Fix.** The scan remembers each key's oldest noncurrent object that is dated over 2 s after a successor or after the command's clock. If the dates select no object,
it reports that one as uncertain. The cursor carries this state, because a key's rows can span pages.
The newest such object would not do: each `--restore-uncertain` makes another version noncurrent, so repeats would alternate between two.

**Still open.** If [only the current version shows the fast clock](bug-undelete-ignores-current-date.md), the key can still be skipped, or a repeat can restore another version.

**Cost.** Two lookups for each such key. A command whose own clock is over 2 s slow also reports the keys that were created and changed again within that difference.

**Tests.** `tests/cases/known/undelete_skips_future_key.py`, and `key_that_a_fast_clock_may_have_created_*` in `crates/index/tests/shard/undelete.rs`.
