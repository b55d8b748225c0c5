# `--resync` skipped objects after the target's bucket was created again

**Found by** an independent tester of the connectors, a model.

**Symptom.** The second site's bucket was deleted and created again while the first had nothing to send. `--resync` then left out every object that had come from the second site.

**Cause.** The gateway kept the old bucket's site ID until a request failed, and a scan does not send an object back to its origin.

**Fix.** Each scan, and each owner that continues one, asks for the ID again.

**Cost.** Some more HEAD requests of the bucket at the start of a scan.

**Test.** `test_a_resync_fills_a_target_bucket_that_was_created_again` in `tests/feed/test_replication_procedures.py`.
