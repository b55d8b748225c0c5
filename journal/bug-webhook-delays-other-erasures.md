# One bucket's failing webhook delayed every erasure

**Found by** the independent check of operations, a model.

**Symptom.** Behind 24 erasures in a bucket whose webhook answered 503, an erased object of another bucket was readable 40 s later.

**Cause.** A removal kept one of the worker's eight slots while it waited for deliveries.

**Fix.** The slots cover only the removal of versions. The wait for deliveries has eight slots for each bucket, and its timeout starts
when the versions are removed, so erasures that queue for those slots share their wait.

**Cost.** Two more controller queries for each erasure.

**Test.** `test_erasures_that_wait_for_a_webhook_delay_no_other` in `tests/feed/test_erasure_remains.py`.
