# The tests with offset clocks failed now and then

**Found by** CI.

**How it showed.** `faketime: sem_open: File exists`.

**Cause.** libfaketime and its wrapper create files in `/dev/shm` that are named after a process ID. A killed process leaves them, and the wrapper
fails when it gets that ID.

**Fix.** The tests preload the library directly, which ran when given such stale files. Their offsets and assertions are unchanged.

**Test.** `tests/faults/test_wrong_clocks.py` and `test_wrong_clock_is_named`.
