# A node in a restart loop was never rebuilt

**Found by** the independent check of storage (testers are models).

**Symptom.** A node with a read-only disk started every 2 s. Its disk stayed active, and its shards had no worker.

**Cause.** It registered before it opened its disks, and each registration restarts the repair delay.

**Fix.** A disk must pass a probe before it is registered. A full disk or an unreadable last group no longer ends the
start afterward. A loop of crashes that come after the registration, for another cause, still restarts the delay; no
such cause is known.

**Cost.** Two more syncs per disk at a start.

**Test.** `restart_loop_blocks_repair` in `tests/privileged/test_storage_cases.py`.
