# Uploads that ended after an erasure stayed at MinIO

**Found by** an independent tester of the connectors, a model.

**Symptom.** During a first copy on a slow link, 24 of 100 erased objects were at MinIO when the replication had caught up. There was no fault.

**Cause.** Attempts read their rows, waited for the link, and uploaded after the deletion. The erasure then removed that deletion from the feed,
and its sweep spared each object whose `Last-Modified` was later.

**Fix.** An upload that has waited checks that its key still exists. One that ends after its key's deletion counts as a late write, which an erasure
records. The sweep also deletes an erased key's object that has this site's marker, whatever MinIO's clock shows.

**Cost.** One index query after each upload to a store other than a groupstore, and one for each upload that has waited.

**Test.** `test_an_upload_that_ends_after_its_keys_erasure_is_deleted` in `tests/feed/test_replication_erasure.py`.
