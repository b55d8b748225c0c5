# A damaged index node waited for a peer that had left its group

**Found by** seed 715 of the simulation, at a19f29f, in the fix that keeps a damaged node voting until its peers are healthy.

**How it showed.** A node with a corrupt store was never rebuilt after another replica of its shard had moved. The shard stayed without a spare
voter, and erasures were blocked.

**Cause.** The node counted the healthy voters of its own membership. It could not apply the change, so it waited for a replica that no longer existed.

**Fix.** It asks every node that it knows, and uses each group's latest membership among the answers.

**Cost.** The check takes up to 1 s longer while a former node is silent.

**Test.** `damaged_node_stops_although_it_has_missed_the_move_of_another_replica` in `crates/simulation/tests/consensus/disk_faults.rs`.
