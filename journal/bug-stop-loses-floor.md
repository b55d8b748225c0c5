# A clean stop left no floor on a full disk, or just after a start

**Found by** a tester of the core, a model.

**How it showed.** With one replica down, a SIGTERM restart of another blocked every shard if its disk was full, or if it had only just started.

**Cause.** A replica handed over its floor only once its log was synced, and not at all while it was still rejoining.

**Fix.** Once a write has waited for 2 s, the floor is the end of the log in memory, which bounds all that the replica can still
acknowledge. A stopping replica that is rejoining waits for that within the stop's timeout, while a peer is connected.

**Cost.** A node that cannot rejoin takes the whole timeout to stop.

**Tests.** `tests/cases/consensus/sigterm_restart_on_full_disk.py` and `second_sigterm_loses_floor.py`.
