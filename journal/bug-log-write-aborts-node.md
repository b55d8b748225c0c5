# A full log disk aborted every node

**Found by** an independent tester of the core, a model.

**Symptom and cause.** With standard error on a full disk or a closed pipe, each node aborted at its next log line: the logger reported the
failed write on standard error, which panics.

**Fix.** The log uses the access log's bounded queue and thread. Lines that do not fit or cannot be written count as `log_dropped`.

**Cost.** SIGKILL can lose the last lines, and an exit waits up to 1 s for a stalled log.

**Test.** `full_log_disk_aborts_nodes` in `tests/privileged/test_host_cases.py`.
