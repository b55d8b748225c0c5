# Each restart waited again for storage nodes that were down

**Found by** a tester of the rollback fixes, a model. [One of them](bug-rolled-back-shard-serves.md) had caused it.

**Symptom.** After a start of all index nodes with three of eight storage nodes down, each later restart of one index node made its
shards answer `SlowDown` for seconds.

**Cause.** The groups served without a verdict, because their timeout had expired. A restarted replica could adopt only a verdict, so it
ran its own timeout once it led.

**Fix.** A replica also tells its peers that its timeout has expired, and they then do not wait.

**Cost.** None.

**Test.** The case `known/rolling_restart_without_verdict`.
