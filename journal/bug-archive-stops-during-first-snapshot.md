# After a recovery, nothing new is restorable until the index is archived again

**Found by** crates/archive/src/restore.rs, a model.

**Symptom.** With slow disks, a second loss of the index 28 s after a restore lost every PUT since the first one. The restore
said "The archive is complete".

**Cause.** A recovery starts a new lineage, because it can reuse log indexes. Changes can be restored only on top of a
snapshot of their own lineage, which takes as long to write as the index is large.

**Fix.** **Only the false assurance is fixed:** `restore` and `restore-shards` name the groups whose later changes they must
omit.

**Not covered.** The loss itself. Replaying the new changes over the old snapshot is wrong unless the recovered group had
exactly the archived state, which a backup or a stale survivor does not. A link between lineages would need that proof from
the import, a change log that outlasts the import, and chains across lineages in the writer, the mirror and erasure. It was
designed, and not built.

**Cost.** None.

**Test.** The case `recovery/archive_stops_during_first_snapshot` is still expected to fail, and checks the message.
