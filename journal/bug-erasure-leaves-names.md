# Names outlasted a receipt, and `reclaim`

**Found by** the independent checks of operations and of the known issues, both models.

**Symptom.** At `erased`, the index files held the names of pending replications, and of objects that `fsck` had found unreadable.
`admin reclaim` printed only "Finished" while a change feed held deleted names.

**Cause.** Nothing searched a replication's checkpoint. Only paced background checks removed the rows of unreadable and damaged chunks.
`reclaim` did not look at the feeds. Reading the code showed the same for the cursor of a repair scan.

**Fix.** The removal replaces a checkpoint that names an erased key by one without it, which restarts its owner, and repeats that
until neither the checkpoint nor the dead letters have one. A listing of the target then finds the deletions. Before the index nodes
rewrite their files, every erasing pass removes the rows of deleted chunks, and moves each scan's cursor to an existing row.
`reclaim` trims the feeds, and names each bucket whose feed still has a deleted name, because it must not drop undelivered events.

**Cost.** A dropped task may have a write on its way, so the target is listed again 20 minutes later. Each pass makes a
running repair scan repeat its unsaved pages. A listing of a target that still has the keys brings their names back until they are deleted there.

**Tests.** Two tests in `tests/feed/test_erasure_remains.py`, and `operations/receipt_leaves_unreadable_names` in `tests/privileged/test_erasure_cases.py`.
The cursor's query has a test in `crates/index/tests/shard/scan_cursors.rs`.
