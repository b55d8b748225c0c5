# One faulty link made a healthy node down, and a down node kept leading

**Found by** a tester of the index nodes' fixes, a model, in those of `bug-unreachable-node-never-replaced.md` and `bug-leader-with-faulty-link.md`.

**How it showed.** If only the controller's leader could not connect to a storage node, its disk was lost after the repair delay. In a partial
partition, up to a third of the GETs failed every 17 s.

**Cause.** The leader trusted its own probe. A gateway stopped reporting an index node once that was marked down, although it could still lead.

**Fix.** The leader asks the other index nodes to probe the node too, and ignores its heartbeats only if none reaches it. Gateways probe
all index nodes.

**Cost.** One more RPC method.

**Tests.** `tests/cases/consensus/leader_link_marks_storage_down.py` and `partial_partition_keeps_leaders.py`.
