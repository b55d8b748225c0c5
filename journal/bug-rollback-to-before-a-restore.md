# A rollback to before a restore replaced the archive

**Found by** a tester of the rollback fixes, a model.

**Symptom.** The index was reverted to a snapshot from before its first `restore`. It served the old state, `status` showed only
a hold, and 32 of 32 later objects were lost with the archive.

**Cause.** A storage node took an incarnation from a restore's range as the sign of a repeated restore, and began a recovery.

**Fix.** A controller that was never restored cannot have been restored twice. Its map's version shows that also for releases that
stored no recovery ID. The storage node reports the rollback and waits. That alone came too late if the storage nodes had kept
running, so a restarted leader also takes an archive file from a later restore as proof.

**Cost.** None.

**Test.** The case `known/rollback_to_before_recovery --restore`.
