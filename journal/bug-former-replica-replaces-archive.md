# `recover-quorum` revived a replaced replica

**Found by** the independent check of recovery, a model.

**Symptom.** An index node was down until its replicas were replaced. One of those shards later lost all three voters, and
the operator started the old node. `restore-shards` demanded `recover-quorum`, which continued from the old replica:
46 of 300 PUTs were lost, and 17 of 100 deleted objects returned, although the archive was current.

**Cause.** Both commands trusted a replica's own list of voters.

**Fix.** If the controller's map lists none of a shard's surviving voters, both commands compare them with the archive.
If it is ahead, or its end cannot be read, the shard counts as lost, and `restore-shards` restores it.
The controller's survivors are compared with the voters of the archived map. Only the controller knows the storage nodes, so
that follows its reconfiguration. The command then stops before it changes a shard or the archive, and names `restore`.

**Not covered.** A replaced replica is still used if the storage nodes that answer have no archive of its group, even if a
mirror has one. A survivor that is still a voter is used although the archive is newer (`known/stale_survivor_replaces_archive`);
the command only warns of that, and names `restore`.

**Cost.** In that situation, `recover-quorum` needs as many storage nodes as a restore does.

**Tests.** The cases `recovery/former_replica_replaces_archive` and `recovery/former_controller_replaces_archive`.
