# A restored backup lost the later data keys

**Found by** the review of the documents' promises, a model: `docs/security.md` said that no recovery loses a key, and
`docs/disaster-recovery.md` that a restored backup lacks the later ones.

**Symptom.** After a backup and two rotations, a restore of that backup had only the first key. New objects were sealed with it again,
although a leak is the usual reason for a rotation.

**Cause.** The restore imported only the backup's rows, and then replaced the archive, which had the later keys.

**Fix.** The restore reads the controller's archive, from the storage nodes of the backup's map or else from the mirror, and adds
the keys that the backup lacks before it imports the rows. The archive's current key stays current. If neither copy can be read, it says
so before `--accept-data-loss` takes effect. It does not refuse, because a backup is the recovery point for a lost archive.

A tester then found that the archive can move wholly to nodes that the backup's map lacks, so the command also takes
`--storage-nodes` (the case `known/backup_restore_misses_moved_archive`).

**Cost.** One listing of the archive, which takes up to 20 s for each of the two sources if a storage node hangs.

**Test.** `test_restored_backup_keeps_the_later_keys_that_the_archive_has`.
