# An erasure dropped the ID of a write that was still on its way

**Found by** an independent tester of the erasure's fixes, a model. No release had it.

**Symptom.** A replicated PUT was delayed. Its key was erased, written again and deleted, and the groupstore target had all of that.
The PUT then arrived and brought the erased bytes back, while the replication was caught up.

**Cause.** To remove the key's name from the checkpoint, the erasure removed its task, and with it the write ID that had to be fenced.

**Fix.** The checkpoint keeps that ID under a keyed hash of the name, for the 20 minutes in which a site can accept the request.
The key's next task takes it over and fences it before it writes.

**Remaining.** A fence needs the name. If the key gets no further task, the delayed write can create the object at the target, which
the receipt names. The listing 20 minutes after the erasure deletes it.

**Cost.** About 31 bytes of the checkpoint for each such key. With 4,096 of them in a shard, further erasures of pending keys wait.

**Test.** `test_delayed_write_of_an_erased_key_cannot_follow_its_later_writes` in `tests/feed/test_erasure_remains.py`.
