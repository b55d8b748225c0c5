# A rollback to before `recover-quorum` could go unnoticed

**Found by** a tester, a model.

**Symptom.** The index was reverted to before a quorum recovery, while the storage nodes kept running. If that recovery's survivor then led the
controller, the shards answered `NoSuchKey` and replaced the newer archive.

**Cause.** The storage nodes restart, and report the rollback, only if their map lacks the controller's leader. A leader took only the files of a later
*restore* as proof, and a quorum recovery keeps the range of IDs.

**Fix.** That of [the hidden rollback](bug-recover-quorum-hides-rollback.md): a restarted group checks every file whose log no recovery has replaced. The
lost recovery's files have a higher term than the leader's log.

**Cost.** None further.

**Test.** The case `known/rollback_before_quorum_recovery`.
