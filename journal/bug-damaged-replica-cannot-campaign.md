# A shard stayed without a leader if its longest log was on a damaged node

**Found by** seed 1997 of the simulation, at a19f29f.

**How it showed.** One replica's store was corrupt, a replica moved, and all index nodes lost power. The shard never elected a leader again.

**Cause.** After a restart of all replicas, only the longest log can win, and the damaged node had it. The `raft` library does not campaign
while a committed membership is above its applied index, which the corrupt row had stopped for good.

**Fix.** A replica adopts memberships when it scans its log, so one whose store has failed campaigns with its scanned index. It then replicates its
log, hands over its leadership, and is rebuilt.

**Cost.** None.

**Test.** `damaged_node_with_the_longest_log_is_elected_although_it_cannot_apply_a_membership` in `crates/simulation/tests/consensus/disk_faults.rs`.
