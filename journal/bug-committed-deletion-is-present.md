# Commands accepted a bucket whose deletion was committed

**Found by** the independent check's list of known limits, a model.

**Symptom.** Between the commit of a bucket's deletion and its end, S3 requests got `NoSuchBucket`, but `admin erase`, `replicate`, `compare` and `watch`
still found the bucket. That state lasts until a gateway finishes the deletion.

**Cause.** The commands read the bucket's row from the catalog, and ignored its `deletion`.

**Fix.** They treat such a bucket as absent.

**Cost.** None.

**Test.** `tests/feed/test_committed_bucket_deletion.py` slows the index's syncs, and pauses the only gateway as soon as the bucket is no longer listed.
