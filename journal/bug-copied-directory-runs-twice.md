# Two processes ran with one node ID

**Found by** the independent check of operations, consensus and the cluster, a model.

**How it showed.** `cluster up` on a copy of a running cluster's directory lost 11 to 173 of the original's acknowledged PUTs. A
copy of one index directory let both sides of a partition commit. A moved storage disk took its former node's place in the map.

**Cause.** Peers and the controller accepted any process that stated a node ID, and nothing ended the earlier one.

**Fix.** Before it binds its RPC port, a node asks its seeds, its stored index addresses and its own address in their map who they
are. It exits if one has its ID. For a process that it cannot reach, each Raft frame carries a random process ID: a new one fences
its predecessor, and leaders pass the fenced IDs on before a barrier. That makes a copy equivalent to a restart on an old disk,
which the rejoin model covers. A fenced index node, or a storage node whose registration was replaced, restarts and repeats the
check. Stored addresses stop being seeds once the map lacks them. Two copies of a whole cluster that start at the same moment can
both pass the check; that is a rollback of a majority, and was not tested.

**Cost.** A start takes up to 2 s longer while a node is silent. Frames grow by 9 bytes, and by up to 512 more during a rejoin. No
stored data changes.

**Test.** `tests/operations/test_node_identity.py` and `tests/cases/consensus/copied_index_directory_votes_twice.py`.
