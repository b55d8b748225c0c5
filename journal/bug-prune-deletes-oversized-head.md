# `--prune` deleted an object whose metadata or tags fit in no request

**Found by** an independent tester of the connectors, a model.

**Symptom.** One site had an object with 100 metadata fields from a form, or with ten long tags. The other groupstore refused the
replicated PUT with 431, and its `--resync --prune` then deleted the only copy.

**Cause.** Only SSE-C and metadata that is not UTF-8 counted as reasons why an object cannot be replicated.

**Fix.** Before `--prune` deletes or replaces another site's object at a groupstore, it estimates the head of that object's PUT. The estimate
errs toward keeping the object, so it does not apply to a client's deletion or write.

**Cost.** One `GetObjectTagging` for each pruned object. An object with over 75 headers is not pruned. Such objects are still dead letters.

**Test.** `test_a_prune_keeps_the_objects_that_no_request_head_can_carry` in `tests/feed/test_replication_only_copies.py`.
