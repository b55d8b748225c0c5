# With one replica, a drained node with an old directory served overwritten objects

**Found by** the independent check of consensus, a model.

**How it showed.** After a drain and a rollback of the drained node, 64 of 64 GETs returned the overwritten bytes.

**Cause.** A replica that was the only voter according to its own disk led at once, beside the group's real replica.

**Fix.** With one replica per group, a starting node asks its seeds and the nodes of its stored map for a newer map. Each of its replicas
then also waits for the voters that this map names, whose answers carry the newer membership.

**Remains.** If no node with a newer map answers within 1 s, nothing can reveal the old directory, as for any rollback of a single replica.

**Cost.** Such a node starts up to 2 s later while another node is silent.

**Test.** `tests/cases/consensus/old_directory_of_drained_node.py`.
