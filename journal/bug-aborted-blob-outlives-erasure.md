# A receipt says `erased` while storage nodes hold an aborted upload

**Found by** an independent tester, a model.

**Symptom.** A PUT of 9 MiB to an erased key is resent while the erasure is `removed`. It is a duplicate and stores no object, but its name and bytes are on the storage nodes when the receipt says `erased`. The tester saw the same for a PUT that began before the erasure and failed.

**Cause.** `abort_blob` in `crates/index/src/apply/blobs.rs` gives an aborted blob the 10 minutes of grace that are meant for running downloads. Only an erasure's removal ends that early.

**Fix.** A gateway ends a PUT with the new command `DiscardBlob`, whose cleanup task says that no object ever had the blob. A pass first finishes all such tasks.
It covers every key, because the prefixes are deleted by then. `AbortBlob` stays for old logs, which must replay to the same rows.

Removing the blob at once would not do. Its closed row rejects the upload's chunks that are still on their way, each of which would open the blob again for 6 hours.

**Cost.** A new command, query and task variant. Each pass scans the shards' cleanup tasks once.

**Still open.** A PUT that stores chunks after the removal, and is still running or has lost its gateway when the pass starts, keeps them beyond the receipt.
The pass cannot tell its open blob from that of a later write, which must stay. Rejecting the next chunk of a removed blob was considered and not built:
that chunk is on the disks before the index sees it, and a resent PUT would get an error instead of its original outcome.

**Tests.** `tests/cases/known/resent_put_outlives_erasure.py`, also with `--running`, and `crates/index/tests/shard/cleanup.rs`. With `--running --unfinished`, the case is an expected failure.
