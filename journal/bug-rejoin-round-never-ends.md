# A rolling restart on full index disks left shards without a leader

**Found by** a tester of the index nodes' fixes, a model, in the fix of `bug-stop-loses-floor.md`.

**How it showed.** All three nodes ran with free space, but 2 to 5 of 8 shards stayed blocked until another restart.

**Cause.** The handed floor ended at an entry that no disk had. Later rounds lower such a floor, but an answer with a handed floor or a barrier
skipped the end of its round. If it came last, no peer was missing, and no request was sent again.

**Fix.** Every answer can complete the round.

**Cost.** None.

**Test.** `tests/cases/consensus/rolling_restart_on_full_disks.py`. The rule's model does not run this code; the simulation does.
