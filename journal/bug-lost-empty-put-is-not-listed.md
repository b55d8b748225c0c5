# `list-lost-writes` omitted empty PUTs

**Found by** the independent check of recovery, a model.

**Symptom.** A restore lost 10 acknowledged PUTs with empty bodies, and the list named none.

**Cause.** The command reads the storage nodes' records, and an empty object had none.

**Fix.** The PUT or copy of an empty object first syncs a chunk of one byte, whose owner names the key and the request. The command lists
the key unless that request wrote its current row. No row references the chunk, so an empty object still cannot become unreadable,
and the chunk is freed and erased like that of a failed PUT. Referencing it was rejected: every reader of a row assumes that an object
is as long as its chunks.

**Not covered.** Deletions, and changes of tags, ACLs and metadata, are not listed. An audit frees the chunk once the archive is current, so a restore of an older *backup* omits that PUT
(`recovery/reclaim_hides_lost_empty_put`, found by a later tester and expected to fail). Keeping the chunk without a row was considered: no release
would then free it, and its name would outlast an erasure.

**Cost.** An empty PUT takes one sync on `parity + 1` disks, and gets `SlowDown` like any upload while too few of them work or have space.

**Test.** The case `recovery/lost_empty_put_is_not_listed`.
