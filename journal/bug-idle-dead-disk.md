# A dead disk without appends stayed healthy

**Found by** the independent check of storage and of operations (testers are models).

**Symptom.** 75 s after its file system shut down, the disk was active and 162 of 200 chunks were degraded.

**Cause.** Only failed appends and hangs counted toward its health.

**Fix.** Any failed operation starts a probe (write, sync, direct read) each second, and three failed probes fail the
disk. The latency probe of an idle disk counts too. Counting errors directly was rejected: one bad sector would fail a
whole disk.

**Cost.** One small write per second on a disk that has errors.

**Test.** `dead_disk_without_uploads`, `status_healthy_with_dead_file_system` in
`tests/privileged/test_storage_cases.py`.
