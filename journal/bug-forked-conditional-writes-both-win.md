# Two identical conditional PUTs of forked processes both succeeded

**Found by** a review of the fix in `bug-forked-sdk-write-not-applied.md`, a model.

**Symptom.** Two requests of the C++ SDK with one invocation ID, the same body and `If-None-Match: *` both got 200. If
they come from two processes, both believe that they hold the lock.

**Cause.** A duplicate got the recorded success whenever the key still had its content. That ignored the request's
condition, which the first request had made false.

**Fix.** Such a duplicate gets `409 OperationAborted` unless its conditions still hold. A conditional completion of that
SDK is never confirmed from an earlier one, because forked processes share uploads too.

**Cost.** A real retry of a conditional write from that SDK gets 409 although its first attempt succeeded, much as it
would get 412 from AWS. An `Idempotency-Key` avoids it.

**Tests.** `test_cpp_duplicate_does_not_meet_a_condition_again`, which imitates the SDK with boto3.
