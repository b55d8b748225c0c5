# A SIGTERM restart blocked the shards if the remaining peer was slow

**Found by** the independent check of consensus and of the cluster, a model.

**How it showed.** With one replica down, a clean restart of another blocked 33 of 33 groups if syncs took 150 ms, or packets were
lost for 0.25 s.

**Cause.** The custodian discarded its floors at every entry without commands, including its own first entry as the new leader.
And the stopping node skipped the handover, with no warning, if no peer was timely at that moment.

**Fix.** A leader's first entry keeps the floors. The model already had that rule: only barriers, memberships, snapshots and
nonces discard one. The stopping node waits for a late peer that is still connected, chooses its custodian anew until it has
fallen silent, steps down if nobody took its leadership, and warns whenever a floor was not stored.

**Cost.** A stop can take 7 s instead of 3 s.

**Test.** `crates/simulation/tests/consensus/old_disks.rs`, and the cases `sigterm_restart_with_slow_peer` and
`sigterm_restart_with_late_peer`.
