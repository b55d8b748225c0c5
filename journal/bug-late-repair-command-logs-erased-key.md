# A late repair command put an erased key into the index log

**Found by** a CI run, in `operations/receipt_leaves_unreadable_names`. On a loaded machine, at least 6 of 64 runs of that case left the name, and none of 32 after the fix.

**Symptom.** At `erased`, or soon after it, the new log file of an index node held the key of an erased object.

**Cause.** The file held two commands, `SetUnreadable` and `ChangeDamage`. A shard's worker lists a page of unreadable or damaged chunks, checks them at the repair rate,
and then removes the rows of the deleted ones. The erasure had removed those rows and discarded the log meanwhile. The commands changed nothing, but named the key.
`fsck`, the scan after a recovery, a relink and `remove-unreadable` had the same gap, and the first two could also add a row for an erased chunk.

**Fix.** The rule for copies of fragments now covers these commands too. A worker takes the guard, looks the chunks up again, and leaves out each one that is deleted,
unless it changes a row that still exists. An erasure and `reclaim` wait for the guards once more after they have removed the stale rows.
Holding the guard for a whole page was rejected, because a page can take minutes.

**Cost.** One more query, `FindPresence`, before each such command.

**Tests.** `slow_check_of_unreadable_chunks_logs_no_erased_key` in `crates/simulation/tests/maintenance/erasure.rs` fails without the fix.
The commands of a relink and of `remove-unreadable` have no test of their own.
