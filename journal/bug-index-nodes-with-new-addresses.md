# Two index nodes at new addresses blocked the cluster

**Found by** the independent check of consensus, a model.

**How it showed.** Two of three index nodes restarted at new addresses, and 33 of 33 groups stayed blocked, each node waiting for
the other.

**Cause.** A relayed address was used only for an unknown node. The map could have corrected it, but needs a quorum.

**Fix.** A node takes the relayed address of a peer that has been silent for 1 s, if the relaying node currently hears from it.
Until its replicas have rejoined, it also asks the nodes in `--join` for their IDs, which covers a move of all nodes.

**Cost.** One byte per announced address.

**Test.** `test_index_nodes_return_at_new_addresses` in `tests/operations/test_node_identity.py`.
