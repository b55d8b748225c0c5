# An index node whose store filled half of its disk was never rebuilt

**Found by** a tester of the core, a model.

**How it showed.** After one bit flipped, the node refused snapshots without end, and `reclaim` failed.

**Cause.** The damaged files were deleted only after the rebuild, which needed their space.

**Fix.** Once the disk is too full for a snapshot, they are deleted if every group has a voting majority without this node.

**Cost.** In that case the damaged copy is gone before its replacement is complete.

**Test.** `tests/cases/consensus/half_full_index_is_never_rebuilt.py`.
