# Replicating back stripped the originals' metadata and tags

**Found by** an independent tester of the replication fixes, a model.

**Symptom.** The second site was seeded with the bytes alone, and both directions were started at once. 510 of 600 originals lost their tags.

**Cause.** Each site took the other's equal bytes for a seeded copy. Timestamps cannot tell: the copy is the later write, and so is a real update.

**Fix.** The site that began to replicate first has the original. Before a scan changes an equal object from before its replication, it asks
the target since when that replicates the bucket. If that is earlier, the scan leaves the object, unless its own has changed since then and is
the later one. That also keeps a restarted replication from undoing the other site's pending update of metadata.

**Cost.** One HEAD of the bucket every 5 s during such a scan. A target that replicates to a third site looks the same, so such keys count as skipped, and need `--prune`.

**Test.** `test_replicating_back_during_the_first_copy_keeps_the_originals` and
`test_a_restarted_replication_keeps_the_pending_metadata_of_the_other_site`, in `tests/feed/test_replication_order.py`.
