# `undelete` replaces a current version that a fast clock has dated

**Found by** a tester, a model, in the fix of `bug-restarted-node-trusts-own-clock.md`.

**How it shows.** With one index node whose clock was 1 h fast during an overwrite, `undelete --at` a later time exits with 0 and makes the older bytes
current, for 20 of 20 keys that were overwritten again and 20 of 20 that were left alone. No version is removed.

**Cause.** The check for wrongly dated versions covers only noncurrent ones, and compares none with the present time.

**Fix.** The query carries the clock of the command or gateway. A key is uncertain if a change after the selected version is dated over 2 s after that clock,
or after the current version. The selected row's history supplies the times of removed successors. The index node's own clock would not do, because it may still be fast.

**Cost.** A new query variant. A command whose own clock is over 2 s slow reports the keys that changed within that difference as uncertain, until it is repeated.

**Limit.** Once the wrong time has passed and no later version is dated earlier, the rows equal those of a write at that time, so no check can tell them apart.

**Tests.** `tests/cases/known/undelete_reverts_future_version.py --one-node`, and `crates/index/tests/shard/undelete.rs`.
