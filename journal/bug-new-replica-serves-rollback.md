# A replica that was added after a rollback served the old state

**Found by** a tester of the rollback fixes, a model.

**Symptom.** An empty index node joined a rolled-back index, got replicas and leaderships, and answered `NoSuchKey` for acknowledged
objects: for good if only the storage nodes' reports showed the rollback, and otherwise briefly at each new leadership.

**Cause.** A node followed the verdicts only of the groups that it held at its start. A later replica is a copy of a running one, but
that one can be rolled back.

**Fix.** A node follows the leader's verdict for every new replica too, and applies the storage nodes' reports to it. Until it has
either, the replica serves, so that a new cluster and a restore wait for nothing.

**Cost.** A new replica polls its peers until one of them has a verdict.

**Test.** The case `known/new_replica_serves_rollback`, also with `--keep-storage`.
