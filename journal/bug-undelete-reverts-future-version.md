# `undelete` replaces a current version that a fast clock has dated (open)

**Found by** a tester, a model, in the fix of `bug-restarted-node-trusts-own-clock.md`.

**How it shows.** With one index node whose clock was 1 h fast during an overwrite, `undelete --at` a later time exits with 0 and makes the older bytes
current, for 20 of 20 keys that were overwritten again and 20 of 20 that were left alone. No version is removed.

**Cause.** The check for wrongly dated versions covers only noncurrent ones, and compares none with the present time.

**Not attempted.** Both comparisons can be added. Once the wrong time has passed and no later version exists, nothing shows the error.

**Test,** expected to fail: `tests/cases/known/undelete_reverts_future_version.py --one-node`.
