# A rollback went unnoticed once the log had outgrown the archive and the leader had changed

**Found by** a tester of the rollback fixes, a model.

**Symptom.** All index nodes were reverted to copies of their stopped directories, and the storage nodes started last. Clients deleted other keys
meanwhile, and the leaders changed. The shards then replaced the newer archive, and a restore lost its objects.

**Cause.** Both histories had the same term after the copy, so terms and indexes could not tell them apart. Only the leader of that term knew that it had written no file.

**Fix.** Each frame already has the group's logged time at its last index. That is a sum of measured intervals: equal on all replicas of one history, and different
in another. From a restart until its verdict, a replica stores that time for each entry, with the entry's changes. A leader compares it with the
archive's last four frames, or with the end of a snapshot that no change follows. A difference proves a rollback, so a current group is never refused, and no start waits longer.

**Rejected.** Sharing which leader wrote by polling: a leader that crashes just after its first write would make a current group look rolled back.
Logging a token before each term's first file: the archive would depend on a command, which full index disks refuse.

**Not covered.** A leader that lacks the times: one that has received its replica as a Raft snapshot after the rollback, or an archive that ends over 2^20 applies
after the restart. The two times can also be the same millisecond by chance. The case shows the first with `--new-replicas`, and is then expected to fail.
No fix was tried: such a leader would have to ask the other replicas for their times.

**Cost.** Until the verdict, normally for about 1 s, a row of under 10 bytes per entry, and followers run the commands instead of storing write sets.

**Tests.** The case `known/rollback_outgrows_archive --new-leaders`, also with `--restart --snapshot`.
