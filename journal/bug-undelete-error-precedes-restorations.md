# A failed undelete could replace a write that started after its error

**Found by** the independent check of the S3 API, a model.

**Symptom.** It was found by reading the code, and was not reproduced on real processes. An undelete restores many keys
concurrently, and returned its first error at once.

**Cause.** The error cancelled the other restorations, whose commands were already sent. One that was delayed could be
appended after the client had the error and had written the key again.

**Fix.** After an error, the undelete waits for one request timeout. Every cancelled command has passed its deadline by
then, and a leader appends no such command.

**Cost.** The error of an undelete comes 1.5 s later.

**Tests.** `error_follows_the_deadlines_of_the_cancelled_commands` in `object-store/src/operations/versions.rs`.
