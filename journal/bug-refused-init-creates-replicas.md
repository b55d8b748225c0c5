# A refused `cluster init` left extra replicas

**Found by** the independent check of operations, a model.

**How it showed.** A second `cluster init` with more shards was refused, but no erasure or `reclaim` finished afterward.

**Cause.** The command created and configured every replica before the controller could refuse it.

**Fix.** It first learns whether the cluster exists: from any node's cached map, or else from the controller's quorum, whose group alone it
creates. An existing cluster gets no replica and no shard setting.

**Cost.** None. Replicas that 0.4.0 has created this way are not removed.

**Test.** `tests/cases/operations/refused_init_creates_raft_groups.py`.
