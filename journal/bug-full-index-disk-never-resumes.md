# An index node did not resume after its disk was full

**Found by** the independent check of consensus and of storage, a model.

**How it showed.** After the index disks were full for 4 to 6 s, no PUT succeeded for minutes, and one node exited as if its disk
hung.

**Cause.** The store repeated a failed flush every 100 ms. A stopped RocksDB takes 1 s to discard each queued flush, and resumes
only with an empty queue. The time spent full also counted toward the timeout of a hung disk.

**Fix.** One flush runs at a time, and only after an empty write shows that RocksDB accepts writes. If it still refuses them after
20 s with free space, the node restarts itself; RocksDB's C API has no `Resume`. The timeout of a hung disk starts again when
space returns.

**Cost.** One empty write per flush.

**Test.** `tests/cases/storage/index_full_never_resumes.py`.
