# A rolled-back shard served its old state

**Found by** the independent check of the known bugs, a model.

**Symptom.** After all index directories were reverted, GETs of acknowledged objects answered `NoSuchKey` or older bytes, and writes were
accepted that the restore then discarded. `status` had already reported the rollback.

**Cause.** Only the archive's writer acted on the finding. A check at that point alone would still have served from each election until
the writer's first listing, which is when retrying clients arrive.

**Fix.** A rollback needs a restart of every replica. A node therefore refuses the commands and queries of each group that it held at
its start, until it has a verdict: from its own writer, or from a replica that already has one, so a single restart waits for no
storage node. The controller refuses only the catalog and the erasures, because storage nodes must register before they list. A storage node
that cannot register in a rolled-back controller reports that each second, and the groups without a verdict then refuse too.
Exports continue, so a backup can keep the older state.

**Not covered.** If the storage nodes do not answer within 5 s, nothing can show a rollback, and the group serves until they do.

**Cost.** After a restart of all its replicas, a group serves only once the storage nodes have listed its archive, or after 5 s.
Two new RPC methods, and one atomic load for each request.

**Tests.** `tests/deployment/test_index_rollback.py`, and the case `known/index_rollback_frees_live_bytes`.
