# `recover-quorum` replaced a newer survivor with a lagging archive

**Found by** a tester of the fix of [the outdated survivor](bug-stale-survivor-replaces-archive.md), a model. That fix had caused it.

**Symptom.** Objects were deleted while the storage nodes were down, and the leader crashed with all deletions. The other two index nodes
were lost while the new leader archived the backlog. The command called the archive newer, and 2,468 of 3,000 deleted objects returned.

**Cause.** The archive's position was compared as a Raft log's is, by term and then index. Its term is that of the leader that wrote
the file, however, and a backlog takes several frames.

**Fix.** A survivor that knows the archive's last index as committed has all of it, and is taken, unless a recovery has raised the
archive's term since. Otherwise the term decides, because the survivor's later entries may never have been committed.

That left [a backlog that ends among the survivor's last entries](bug-backlog-ends-among-last-entries.md).

**Cost.** None.

**Test.** The case `recovery/lagging_archive_replaces_survivor`.
