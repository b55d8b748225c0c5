# A gateway that was cut off from the controller's leader accepted a revoked key

**Found by** the independent check of known issues, a model.

**Symptom.** One gateway's packets to the controller's leader were dropped. 45 s after `revoke-key` had exited 0, the key read,
overwrote and deleted through that gateway, whose `/readyz` was 200.

**Cause.** A failed refresh was only logged, and cached keys and buckets never expired.

**Fix.** Each cached entry has a lease of 3 s, counted from the start of the poll that confirmed it. A lease that only the leader extends
would stop all PUTs during a controller outage, so the index nodes are witnesses: each remembers which rows the latest catalog commands
changed, and half of them can extend the leases of the other rows. `revoke-key` waits until enough of them know the revocation, and then for one
lease. A gateway without a lease answers `SlowDown`, and fails `/readyz`. See `controller/src/catalog/witness.rs`.

**Cost.** `revoke-key` takes about 3 s, and exits 1 if two index nodes do not answer. A gateway that reaches neither the leader nor half of
the index nodes stops after 3 s, also for shards that it reaches. An index node that restarts during a controller outage does not count.
A bucket that changed in the last 500 ms before an outage can be unavailable during it. Each index node sends the controller four queries
per second. There is one new RPC, one new catalog command, and up to 1,025 new rows. `bug-revocation-outdated-witness-list.md`
says why a majority is not enough.

**Tests.** `tests/privileged/test_partitioned_gateway.py`; the paused gateway and the controller outage in `tests/s3/test_revocation.py`;
the unit tests of `object-store/src/catalog_cache.rs`.
