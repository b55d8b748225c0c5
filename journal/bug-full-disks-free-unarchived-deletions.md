# Full disks freed bytes whose deletion was not archived

**Found by** the independent check of the known bugs, a model.

**Symptom.** While a foreign file filled each disk, 200 objects were deleted. After a restore 20 s later, all of them
returned and got 500. The restore did not mention that.

**Cause.** The archive had to leave each disk's whole reserve. So it stopped while there was room for the deletions, and
reclamation then proceeded without it.

**Fix.** Change files may append an eighth of the reserve's size after the free space has fallen below it. The count is of
the archive's own bytes, so a foreign file does not use it up. If bytes are still freed without the archive, the disk's
reclamation floor makes a restore say so.

**Not covered.** Bytes are still freed without the archive once that allowance is spent, a disk has no free block, or a shard
needs a new snapshot that fits nowhere. Waiting would then never end. The same check found that changes made while `parity`
storage nodes are down are lost if all the others are then destroyed (`known/archive_with_fewer_copies`). No surviving disk
could have received them, so only refusing those requests would prevent that.

With `--uploads`, the case spends the allowance on tags first, and still fails: 13 of 200 objects returned unreadable. Preventing
that takes refusing such changes while the archive lacks space, which was not built.

**Cost.** With their journal entries, changes can take up to a quarter of the reserve from compaction.

**Test.** The case `known/full_disks_free_unarchived_deletions`.
