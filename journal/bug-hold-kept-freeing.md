# Bytes were freed after `hold-reclamation`

**Found by** the independent check of storage (testers are models).

**Symptom.** 57 of 258 MiB were freed up to 31 s after the command.

**Cause.** Jobs were confirmed, and then queued for a permit.

**Fix.** Each operation that frees bytes checks the hold when it starts, with the controller unless its confirmation is
under 1 s old. The command returns once every node that is up knows of the hold and runs no such operation.

**Cost.** The command waits for running copies.

**Test.** `hold_keeps_freeing` in `tests/privileged/test_storage_cases.py`.
