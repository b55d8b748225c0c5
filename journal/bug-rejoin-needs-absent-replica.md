# After a clean stop, a replica may need one particular peer to rejoin (open)

**Found by** the independent checks of consensus and of the cluster, models.

**How it shows.** Replica A stops cleanly and leaves its floor with B. If B crashes before A returns, the shard is blocked until B is back,
although C ran throughout. After a clean stop of all nodes, one absent node blocks every shard, also one of five.

**Cause.** A floor is kept in one peer's memory, and without a floor a replica needs the answers of all voters.

**Why no fix is possible while a rolled-back disk must never vote.** No check of its own disk shows a replica that it was rolled back to a
clean stop. A cannot know in advance which peer will crash, so it would have to be able to rejoin with either peer alone. Then this
history is allowed: A rejoins with B while C is cut off, both commit a write, A is rolled back to its clean stop, and B crashes. A and C
now see exactly what they see in the harmless history. If they serve, they lose the write. The same history follows a clean stop of all
three. With five replicas it takes two rollbacks, as after restoring two machines from snapshots, which the rule also survives today.

A lease on the floor would tell the histories apart, but would make safety depend on clocks. It was not built.

**Way out.** Start the absent node, or use `declare-intact`, with which the operator states that no disk was rolled back.

**Tests,** expected to fail: `tests/cases/consensus/sigterm_restart_after_custodian_crash.py` and
`tests/cases/cluster/index_node_absent_after_clean_stop.py`.
