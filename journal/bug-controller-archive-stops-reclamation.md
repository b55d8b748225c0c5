# A lagging archive of the controller stopped all reclamation

**Found by** the independent check of the known bugs, a model, as a part of [a wider stop](bug-one-shard-stops-reclamation.md).

**Symptom.** While only the controller's mirror failed, 120 deleted objects kept their bytes for the 60 s of the test.

**Cause.** Every wait before a free included the controller's latest change, whatever that was.

**Fix.** Freed bytes depend on the controller only through its disks: a fragment may have moved to a disk that a restored map would
lack. Shards keep their own copies of data keys. So each storage node tracks which disks the controller's archive has. While that
archive lags, a collection reads the current map, and proceeds if it has no other disk.

**Not covered.** Reclamation still waits if a disk has joined, or the storage node has started, since the lag began. It also waits
while the controller has no leader, which alone can confirm that no recovery holds it. `reclaim` and erasures need the controller's archive.

**Cost.** One wait for that archive when a node starts or a disk joins, and one query per confirmation during the lag.

**Test.** `test_controller_whose_mirror_fails_holds_back_no_bytes`. The one that ends in `_after_a_node_starts` shows what is not covered, as an expected failure.
