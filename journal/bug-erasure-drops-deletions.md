# An erasure dropped its own pending deletions

**Found by** an independent tester of the connectors, a model.

**Symptom.** The target answered 503 while `erase` removed 600 objects. Afterwards 344 stayed at the target, and `status` showed `is_caught_up`.

**Cause.** An erasure must remove the names from the feed, and with them went the deletions. The sweep that replaced them deletes only
this site's copies, so it left every object at a store without origins, and every original at a groupstore.

**Fix.** Before it removes an entry, a task or a dead letter that a replication still owes, the erasure records a hash of the key, keyed by
the cluster secret, with the deletion's timestamp. The sweep looks up each key that only the target has, and deletes an object that is
older than that timestamp. Deleting everything under the prefix would have been simpler, but would destroy objects that this site never had.

**Cost.** One row for each such key, until its bucket is deleted, and one more index query for each key that only the target has.
At a store without origins the two clocks decide. A copy that seems later than its deletion stays, and `status` counts it as skipped.

**Test.** `tests/feed/test_replication_erasure.py`.
