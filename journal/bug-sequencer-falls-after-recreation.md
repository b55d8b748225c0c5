# Sequencers fell after a bucket's re-creation if a clock had been fast

**Found by** a tester of the core, a model.

**How it showed.** After the fault of `bug-restarted-node-trusts-own-clock.md` and a re-creation, 8 of 20 keys got a sequencer that was an hour lower
than their previous one. With one index node, all did. Receivers ignore such events.

**Cause.** Each bucket ID has its own sequence, which starts from the wall clock.

**Fix.** A feed that gets its first consumer continues above every sequence of its shard. A key's shard does not depend on its bucket.

**Cost.** A new log entry, `InstallConsumers`, which then scans one row per bucket that ever had a feed.

**Test.** `tests/cases/cluster/sequencer_falls_after_recreation.py`, also with `--one-node`.
