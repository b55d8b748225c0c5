# Transient read errors discarded the index, or blocked it

**Found by** a tester of the core, a model, in the fix of `bug-unreadable-index-sector.md`. 0.4.0 had neither bug.

**How it showed.** If reads failed for 3 s while the index nodes started, all three moved their intact files aside. If reads failed for
2 s on all running nodes, every shard stayed blocked until a restart.

**Cause.** One `EIO` counted as lasting damage. At a start, nothing checked that other nodes could replace the files. While running, nothing
ever cleared the condition, and no node could leave because none was undamaged.

**Fix.** After a read error at its start, a node is rebuilt only if every group has a voting majority without it. Otherwise it restarts with its
files. A running node that cannot leave verifies its store, and restarts cleanly once all of it can be read.

**Cost.** While the error lasts and no peer can replace the node, it spends a fifth of the time on verification.

**Tests.** `tests/cases/consensus/read_error_at_start_discards_index.py` and `read_error_blocks_shards.py`.
