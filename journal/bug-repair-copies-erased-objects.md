# A drain or a repair copied objects during their erasure

**Found by** the independent check of operations, a model.

**Symptom.** The receipt said `erased`, while about a hundred records of the objects were in new groups of other nodes. `admin reclaim`
and `encrypt-objects` left such copies too.

**Cause.** A repair works from a page that it may have read long before. It appended its copy after the pass had selected its groups,
and the failed compare-and-swap left the record. A compaction within a disk had the same window.

**Fix.** A rebuild looks its chunk up again just before it writes. Rebuilds and compactions register from that lookup to the end of
the write, and every erasing pass first waits for the copies that are registered at its start.

**Cost.** One more index query for each rebuilt chunk, and a new RPC.

**Test.** `operations/receipt_during_drain_leaves_copies` in `tests/privileged/test_erasure_cases.py`.
