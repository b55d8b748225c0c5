# A C++ SDK request that a proxy signed again was applied twice

**Found by** the independent check of clients, a model, with an imitated SDK.

**Symptom.** A PUT with `attempt=1` was applied, and another client wrote the key. The same PUT with a new signature then replaced that write.

**Cause.** Forked processes of the C++ SDK repeat invocation IDs, so the index took a first attempt with another signature for another process's request.
Nothing in the request tells the two apart.

**Fix.** At most once wins. A first attempt with the ID and content of a recorded write is a duplicate, whatever its signature. It gets the original
success while that effect holds, and otherwise `409 OperationAborted`. It also gets the 409 if it was signed over 30 minutes after the recorded one, so that no
process takes an old modification time for a new one. A recorded failure counts too. A CreateMultipartUpload still gets an upload of its own,
because otherwise no forked process could write a key in parts a second time.

**Cost.** A forked process whose write equals an earlier process's in ID, key and content now gets the 409, where it was applied if their signatures differed.
That includes a job that is forked again and again, for as long as the records are kept. Such first attempts search all periods of the request table.
A command's flag for shared IDs has a third value, so older logs replay as before.

**Tests.** `test_first_attempt_with_a_new_signature_is_not_applied_again` in `tests/s3/test_repeated_invocation_ids.py`, and the last two tests in
`crates/index/tests/shard/repeated_ids.rs`. `test_forked_pyarrow_workers_repeat_invocation_ids` required the second application, and now requires its refusal.
