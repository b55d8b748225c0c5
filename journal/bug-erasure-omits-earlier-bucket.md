# An erasure omitted an earlier bucket of the same name

**Found by** the independent check of operations, a model.

**Symptom.** After a bucket was deleted and created again, a receipt said `erased` while the old bucket's names and bytes were on every node.

**Cause.** The removal selected cleanup tasks and feeds by the current bucket ID. The old bucket's large objects were within their
download grace, and its subscriptions still had entries.

**Fix.** The removal also finishes the tasks under its prefixes in every deleted bucket with a lower ID. It erases the feeds of those
buckets too, unless a subscription shows that the bucket had another name. `admin erase` treats a bucket whose deletion is committed as absent.

**Cost.** No row keeps a deleted bucket's name. So a download from another deleted bucket, under the same prefix, can lose its grace,
and a watcher of one can get an erasure notice in place of those keys' events.

**Test.** `test_erasure_covers_an_earlier_bucket_of_its_name_and_no_other` in `tests/feed/test_erasure_remains.py`.
