# `release-reclamation` removed the objects of lost buckets without asking

**Found by** a tester of the recovery fixes, a model.

**Symptom.** A recovered controller lacked one CreateBucket, while the shards held 89 of its objects. `fsck` reported nothing, and a
plain `release-reclamation` removed them. It printed their number only afterward.

**Cause.** The removal of rows without a bucket was written for buckets that a client had deleted, and ran for every recovery.

**Fix.** Without `--accept-data-loss`, the command first counts those rows, and refuses with their number. It still removes the
rows of a bucket of which any shard has a tombstone, since that shows that a client emptied and deleted it.

**Cost.** One more scan of the shards, which skips each existing bucket with one seek.

**Test.** `test_release_removes_the_objects_of_a_lost_bucket_only_if_the_operator_accepts_it`.
