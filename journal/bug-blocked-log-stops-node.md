# A blocked log stopped a gateway

**Found by** an independent tester of the core, a model.

**Symptom and cause.** With standard error on a hung disk, a gateway answered nothing and stayed ready: its workers wrote log lines
themselves.

**Fix.** The log uses the access log's bounded queue and thread. Lines that do not fit or cannot be written count as `log_dropped`.

**Cost.** SIGKILL can lose the last lines, and an exit waits up to 1 s for a stalled log.

**Test.** `blocked_log_stops_nodes` in `tests/privileged/test_host_cases.py`.
