# `recover-quorum` revived a replaced replica

**Found by** the independent check of recovery, a model.

**Symptom.** An index node was down until its replicas were replaced. One of those shards later lost all three voters, and
the operator started the old node. `restore-shards` demanded `recover-quorum`, which continued from the old replica:
46 of 300 PUTs were lost, and 17 of 100 deleted objects returned, although the archive was current.

**Cause.** Both commands trusted a replica's own list of voters.

**Fix.** At first, both commands compared only the survivors that the map omits with the archive. That left out a survivor that
is still a voter, so `recover-quorum` now compares every survivor, and installs the archive on it if that is newer
([the later fix](bug-stale-survivor-replaces-archive.md)).

**Cost.** `recover-quorum` needs as many storage nodes as a restore does.

**Tests.** The cases `recovery/former_replica_replaces_archive` and `recovery/former_controller_replaces_archive`.
