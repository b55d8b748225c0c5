# A long download of a deleted object ended early while its gateway shut down

**Found by** an independent tester of storage, a model, by reading the code.

**Symptom.** A gateway got SIGTERM during a slow download. The object was deleted, the download grace passed, and the download ended early,
although the gateway was still finishing its transfers.

**Cause.** The cleanup asks the gateways in the cluster map which blobs they read. A gateway left the map as soon as it got the signal.

**Fix.** It stays in the map while it has a download whose grace can end before `--shutdown-timeout` does. With the defaults, that is one
that has run for about five minutes. `status` shows such a gateway as `stopping`, and does not count it as one that would remain.

**Cost.** A gateway that is killed in that state appears as down, like one that crashed. A node's health answer has one more field.

**Test.** `test_download_outlasts_the_grace_on_a_gateway_that_shuts_down` in `tests/gateway/test_running_downloads.py`.
