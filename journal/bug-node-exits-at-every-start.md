# A damaged small file or a full disk ended a node at every start

**Found by** the independent check of consensus, the cluster and storage, a model.

**How it showed.** An index node exited with 1 at each start with a damaged `CURRENT` or `identity`, a missing `MANIFEST`, or a
full disk. One corrupt `identity` stopped all disks of a storage node.

**Cause.** None of these errors was classified as damage or as a lack of space.

**Fix.** A file that RocksDB cannot find is damage, as is an `identity` that fails its checksum. An index node is then rebuilt,
and a storage node runs without that disk. Opening the store waits for space.

**Cost.** None.

**Test.** `tests/operations/test_node_identity.py` and `tests/cases/cluster/index_restart_on_full_disk.py`.
