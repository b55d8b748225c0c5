# A resync destroyed the last copy of what 0.4.0 had removed as unreadable

**Found by** the independent check of sites, a model. This is what `bug-unreadable-last-copy.md` left open.

**Symptom.** After the upgrade, a resync or a gap deleted the second site's copy of such an object, or replaced it with an older version.

**Cause.** 0.4.0 kept no record of the removal, so it looked like a lost deletion.

**Fix.** A replication whose checkpoint is from an earlier build lists its target once. It records a keyed hash for each of its copies
whose key is absent here, or whose key has an older version. A scan spares such a copy until a client changes the key, and spares all that
look like it until the listing has ended. Sparing every copy from before the upgrade would have needed no listing, but a gap would then have left deleted objects at the target for good.

**Cost.** One listing of each target after the upgrade, with an index query for each key; a new owner starts it again. MinIO does not list all keys, so at other
stores it is a listing of this site, with a HEAD for each versioned key. A deletion that was
lost in a gap before it ended looks the same, so that copy stays, counts as skipped, and needs `--prune`. Checkpoints start with `ff ff 06` afterward.

**Test.** `a_scan_keeps_the_copies_of_objects_that_format_4_removed_without_a_record` in `crates/simulation/src/replication_tests.rs`.
If `has_unrecorded_loss` always returns `false`, it fails with "has lost its last copy".
