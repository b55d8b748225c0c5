# A rolled-back replica never caught up on idle shards

**Found by** the independent check of consensus, a model.

**How it showed.** After a clean stop and a start from an old directory, 22 of 33 groups still waited after 80 s.

**Cause.** With a handed floor the leader appends no barrier. It believed that the follower had its whole log, so it sent no
append that the follower could reject.

**Fix.** A follower reports that it is rejoining, and an idle leader answers with an empty append.

**Cost.** One byte per health report.

**Test.** `crates/simulation/tests/consensus/old_disks.rs` and `tests/cases/consensus/old_directory_on_idle_shards.py`.
