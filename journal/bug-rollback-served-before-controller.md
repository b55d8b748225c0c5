# A rolled-back shard served while it had waited only for the controller

**Found by** a tester of the rollback fixes, a model.

**Symptom.** Six index nodes were reverted, and the controller's majority started 10 s after the others. Shards answered `NoSuchKey`
and acknowledged PUTs that the restore then lost, although every storage node was running.

**Cause.** The 5 s for which a restarted group waits for the storage nodes began with its election. A listing needs the
controller, so they had run out before one was possible.

**Fix.** They begin once the node has also had an answer from the controller.

**Cost.** After a restart of all its replicas, a shard serves nothing until the controller has a quorum.

**Test.** The case `known/rollback_served_before_controller`.
