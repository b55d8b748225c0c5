# Equal sites reported a skipped object, and advised `--prune`

**Found by** an independent tester of the core, a model. No release had it.

**Symptom.** One site wrote a key. The other overwrote and then deleted it. The first site was degraded for a day, although both were equal.

**Cause.** The first site's pending change found a row that had come from the target, and no object there. It reported that as a scan does.

**Fix.** For a change, that state means that the target's later write has replaced it. Only a scan reports it.

**Cost.** None.

**Test.** `test_a_deletion_that_is_on_its_way_counts_as_no_skipped_object` in `tests/feed/test_replication_conflicts.py`.
