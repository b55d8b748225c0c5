# A retried CreateBucket or notification rule was applied twice after a gateway's crash

**Found by** a comparison of the guarantees with the brief, by a model. The guarantees named it as a limit.

**Symptom.** A gateway was killed just after its CreateBucket had committed. Another client deleted the bucket, and the retry with the same
`Idempotency-Key` created it again. In the same way, a retried PutBucketNotificationConfiguration brought back a rule that had been removed.

**Cause.** The gateway looked for the request's record, made the change, and wrote the record, in three separate calls to the controller.
A crash before the third left a change without a record. Two concurrent attempts could also both pass the first.

**Fix.** The commands `CreateBucketOnce` and `ReplaceFeedsOnce` look for the record, make the change and write the record in one apply.
A new bucket gets its tags and ACL in that command too. For an existing bucket the command changes nothing until the gateway has authorized
those changes against that very bucket. A duplicate notification request still installs the current rules in the shards, because the attempt
that was applied may have ended before that.

**Cost.** Two new entries in the controller's log. A CreateBucket takes one command instead of two to four. Its duplicate is now a command too,
so it gets `SlowDown` while the index disks are full.

**Test.** `tests/feed/test_interrupted_requests.py` pauses a gateway during the controller's sync and kills it after the commit. Both tests failed before the fix.
