# `recover-quorum` continued from an outdated survivor although the archive was newer

**Found by** a tester of the recovery fixes, a model.

**Symptom.** One of three index nodes was down while clients wrote, and the other two were then lost. After `recover-quorum`,
100 of 100 PUTs were lost and 40 of 40 deleted objects had returned. The archive had all of them, and the recovery replaced it.

**Cause.** Only a survivor that the map no longer listed was compared with the archive, and a group of which no storage node
showed an archive counted as having none.

**Fix.** Before it changes anything, the command compares the last log entry of each group's most advanced replica, which can be a
learner, with the archive's. A newer archive is verified, copied, and sent to the survivors as a Raft snapshot with a higher term, so
an interruption leaves either state whole. The controller's survivor supplies the storage nodes' addresses from its stored rows, and the
archived map adds the later ones. A restore starts the logs anew, so an archive from before it is older at any index.
A group whose archive cannot be read stays unchanged until the operator adds `--from-mirror` or `--ignore-archive`. A storage node
that waits for the controller now serves its archive files, read-only, since a power loss often precedes this command.
Refusing and naming `restore` would have been simpler, but a restore discards the surviving shards' unarchived changes.

**Cost.** `recover-quorum` needs as many storage nodes as a restore does, or `--ignore-archive`. A group that is taken from the
archive needs temporary space, and twice its size on the survivor.

**Tests.** `tests/deployment/test_quorum_recovery.py`, and the case `known/stale_survivor_replaces_archive`, also with `--five`.
