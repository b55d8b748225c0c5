# The deletion of a key that 0.4.0 removed as unreadable is not replicated (open)

**Found by** an independent tester, a model, in [the protection of such keys' copies](bug-unrecorded-loss-after-upgrade.md).

**Symptom.** After the upgrade, neither a DELETE nor an erasure of such a key reaches the target, with or without versioning. `--resync` spares the copy, and the replication is caught up.
It showed in 2 of 2 runs, and not if 0.5.0 had removed the key.

**Cause.** `loss_audit.rs` stores only a keyed digest of the loss. `take_loss` and `find_erasure` do not read it, and a delete marker does not change it.

**Not attempted,** for lack of time.

**Test.** None, because it needs a running 0.4.0, which CI lacks. Under 0.4.0, replicate a key, delete its group files, and run `remove-unreadable`. Then upgrade, delete the key and list the target.
