# A rolled-back shard served while it had waited only for the controller

**Found by** a tester of the rollback fixes, a model.

**Symptom.** Six index nodes were reverted, and the controller's majority started 10 s after the others. Shards answered `NoSuchKey`
and acknowledged PUTs that the restore then lost, although every storage node was running.

**Cause.** The 5 s for which a restarted group waits for the storage nodes began with its election. A listing needs the
controller, so they had run out before one was possible.

**Fix.** They begin once the node has also had an answer from the controller.

**Cost.** After a restart of all its replicas, a shard serves nothing until the controller has a quorum.

**Test.** The case `known/rollback_served_before_controller`, also with `--partition`.

**Review,** by a model that did not write the case. Its 3 s wait before the restore is right, because shards without a later write were not rolled back, and a restore
may lose their last second. But with the fix undone, the case passed 9 of 9 runs on a busy machine, with or without that wait: the gateway serves only a moment before the
shards have their listings. `--partition` keeps three nodes from the controller. With the fix undone and with the wait, it got `NoSuchKey` and lost PUTs in 5 of 5 runs.
