# A node that sent heartbeats but accepted no connection was never replaced

**Found by** the independent check of the cluster, a model.

**How it showed.** Behind an inbound firewall rule, an index node kept its replicas and blocked its drain. A storage node's disk stayed active.
A learner on a full disk likewise kept its groups from replacing a dead voter.

**Cause.** A node was up for as long as its heartbeats arrived. A learner was removed only if it was down or leaving.

**Fix.** The controller's leader pings the senders of heartbeats, and ignores the heartbeats of a node that fails three pings, unless most do.
The node is then down like any other. It registers again only once it is up. The planner removes a learner whose node cannot take a
snapshot, and chooses no such node.

**Cost.** One ping per node every 2.5 s, and a field in an index node's status.

**Tests.** In `tests/cases/cluster/`: `unreachable_node_is_never_replaced.py`, `unreachable_storage_node_is_never_rebuilt.py` and
`full_learner_blocks_replacement.py`.
