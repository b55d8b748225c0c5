# Soon after `recover-quorum`, a restore can still lose all new writes (open)

**Found by** a tester, a model, in the fix that archives a recovery's changes before its snapshot is complete.

**How it shows.** After the documented procedure, which adds empty index nodes, a restore 18 s later lost every new PUT of 5 to 9 of 16 shards, on disks
of 5 MB/s (3 of 3 runs). It said that the archive was incomplete. Without the empty nodes, 2 of 4 runs lost 15 to 17 s, and it called the archive complete.

**Likely cause,** from the code. The survivor first archives its last minute of changes again. Leadership then moves to a new replica, which lacks the rest.

**Not attempted.** The survivor could start at the archive's end, and keep its leadership until the archive has caught up.

**Test,** expected to fail: `tests/cases/recovery/new_replica_breaks_archive_link.py`.
