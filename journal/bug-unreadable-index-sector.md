# One unreadable index sector gave lasting 500s

**Found by** the independent check of consensus and of storage, a model.

**How it showed.** With one block of one replica returning `EIO`, 118 of 3,000 intact objects got 500 for over 70 s, while
`status` was healthy.

**Cause.** Only RocksDB's `Corruption` counted as damage. `EIO` became a failed query, which no client retries, and the node kept
its leaderships.

**Fix.** `store/rocks/errors.rs` classifies the errors of queries, applies, flushes, compactions and the start. A read that fails
with a media or file system error, or finds a file missing, is damage. The node then gives up its leaderships, the query is
retried, and the node is rebuilt once its groups can spare it.

**Cost.** A transient `EIO` on a read rebuilds the node too.

**Test.** `tests/cases/consensus/unreadable_index_sector.py`, with a real `EIO` from a loop device.
