# After `recover-quorum`, a paused gateway accepted a revoked key

**Found by** the independent check of whole clusters, a model.

**Symptom.** The surviving replica had missed one CreateBucket. A gateway was paused during `recover-quorum` and one `revoke-key`.
20 s later it accepted the key, and acknowledged a PUT to the lost bucket.

**Cause.** A recovery did not raise the catalog's version. The lost and the new history reached the same number, and the gateway took
equal versions for equal contents.

**Fix.** A recovery moves the version above all that the lost history can have used, and forgets the recorded changes, so every gateway reads
each cached row again. A log entry of an earlier release must replay unchanged, so this happens only once the catalog has the marker of
`TrackChanges`. That command makes the same jump, which covers a survivor that lacks the marker.

**Cost.** One refetch of each cached row after a recovery.

**Tests.** `tests/cases/cluster/revoked_key_after_recovery.py`, and `recovery_reuses_no_version_of_the_lost_history`.
