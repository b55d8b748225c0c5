# `recover-quorum` gave the wrong advice while the controller waited for a lost node

**Found by** a tester of the recovery fixes, a model.

**Symptom.** Of five index nodes, two were lost, and a voter of the controller had crashed and restarted. A shard had lost its quorum.
`recover-quorum` failed after 30 s, said that it could not read the archive, and offered `--ignore-archive` and `restore`.
The remedy was `declare-intact`, which the documents listed as the next step.

**Cause.** The controller still had a majority, so the command did not recover it, but that majority waited for a lost node's answer.
The command then took the timeout of its query of the map for a failure of the archive.

**Fix.** `recover-quorum` and `restore-shards` first check the replicas' status. If the controller can elect no leader without an
unlisted node, they stop at once and name `declare-intact`.

**Cost.** None.

**Test.** The case `recovery/blocked_controller_stops_recovery`.
