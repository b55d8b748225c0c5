# `revoke-key` succeeded while a gateway with an outdated map accepted the key

**Found by** a tester of access control, a model, in the fix of `bug-unbounded-catalog-cache.md`.

**Symptom.** A gateway was cut off together with two of four index nodes, and a fifth was added on the other side. `revoke-key` exited 0,
and the key still read and deleted 27 of 64 objects through that gateway.

**Cause.** `revoke-key` needed a majority of the current witnesses, three of five. The gateway needed half of those in its own map, two of
four. Quorums of different lists need not intersect.

**Fix.** `revoke-key` tolerates only as many silent witnesses as a Raft group can lose. Every list has at least a group's replicas, so those
are less than half of any list. They are no shard's quorum either.

**Cost.** With three replicas and two index nodes down, `revoke-key` exits 1 in a cluster of any size. The revocation is stored, and
applies on every gateway that reaches the controller.

**Test.** `test_revocation_is_unconfirmed_while_two_index_nodes_are_silent` in `tests/s3/test_revocation.py`.
