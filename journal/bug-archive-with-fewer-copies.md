# Changes that were archived with too few copies kept too few

**Found by** the independent check of the known bugs, a model.

**Symptom.** Two of four storage nodes were down while 50 objects were deleted. The index and the other two were then destroyed,
and the objects returned. The same held after the first two had returned, until the shard had written a whole new snapshot.

**Cause.** A new snapshot was the only repair, and it takes as long as the index is large. Until it started, new changes also went
to the file with too few copies.

**Fix.** Once more failure domains work, the writer closes that file, and copies each such change file to them before it continues the snapshot.

**No fix is possible** for the case as it stands. From the deletions to the loss, the two surviving nodes never run, and every process
that received the deletions is destroyed with its disks. The survivors are thus byte for byte what they would be without the
deletions, so no restore can tell. Only refusing requests while fewer than `parity + 1` domains work would prevent it, and deletions are
promised to continue. That is four failed domains of four, where two are promised. The restore names the nodes that may hold newer changes.

**Not covered.** A snapshot that was written during the outage gets its copies only with the next one, which is as fast as copying it.

**Cost.** The changes of an outage are written once more.

**Tests.** `changes_get_their_copies_before_the_new_snapshots_are_written`. The case `known/archive_with_fewer_copies` is expected to fail.
