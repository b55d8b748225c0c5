# `undelete` misses a fast clock that only the current version shows (open)

**Found by** an independent tester, a model, in [the fix for keys that a fast clock has created](bug-undelete-skips-future-key.md).

**Symptom.** With one index replica, a gateway whose clock is 15 s fast creates a key, and then deletes or overwrites it. A gateway with a correct clock writes it again.
After the fast dates have passed, `undelete` runs with a time between the first two changes. It skips the deleted key and exits with 0, as it did before that fix.
For the overwritten key, `--restore-uncertain` restores the second version, and its repeat the first. Before that fix, this key was silently skipped too, so the fix stays.

**Cause.** `is_misdated` in `crates/index/src/scan.rs` sees the current version's date only through the history of its direct predecessor.

**Not attempted,** for lack of time. The scan could start `min_unix_ms` with the current version's date.

**Test,** expected to fail: `tests/cases/known/undelete_ignores_current_date.py`.
