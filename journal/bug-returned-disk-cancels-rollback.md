# A returned disk cancelled the finding of a rollback

**Found by** a tester, a model.

**Symptom.** A cluster had once been recovered. Its index was reverted to a state in which a disk was absent or a node was down. The shards then served the
old state, and replaced the newer archive.

**Cause.** The old map could not tell that disk's newer incarnation from a repeated restore, so its node moved the controller to another range of IDs. The writers
take a new range for a restore, which ends a finding.

**Fix.** The controller refuses that command as it refuses clients: while it awaits its verdict, and after a rollback. The replicas of a restore are new, and refuse nothing.

**Not covered.** The command is accepted if fewer storage nodes than the check needs have answered within its 5 s, and none has reported the rollback.
The case shows that loss with `--down-node --late`, and is then expected to fail. Refusing the command until a verdict was rejected: after a repeated restore,
the verdict can need the very storage nodes that wait for the command.

**Cost.** After a repeated restore and a restart of all index nodes, such a storage node can start 5 s later.

**Test.** The case `known/returned_disk_cancels_rollback --down-node`.
