# A replaced index node and its successor counted as two witnesses

**Found by** reading the fix of `bug-revocation-outdated-witness-list.md`. It was not reproduced on real processes.

**How it could show.** While a wiped index node's replicas move to its successor at the same address, the map names both IDs. One process
answered for both, so a gateway that reached only that process had two of four witnesses, and could keep using a revoked key.

**Cause.** Witnesses were listed by node ID, and asked by address.

**Fix.** They are listed by address.

**Cost.** None.

**Test.** `replaced_node_and_its_successor_at_one_address_are_one_witness` in `crates/controller/src/tests/placement.rs`.
