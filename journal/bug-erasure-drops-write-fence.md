# An erasure dropped the ID of a write that was still on its way

**Found by** an independent tester of the erasure's fixes, a model. No release had it.

**Symptom.** A replicated PUT was delayed. Its key was erased, written again and deleted, and the groupstore target had all of that.
The PUT then arrived and brought the erased bytes back, while the replication was caught up.

**Cause.** To remove the key's name from the checkpoint, the erasure removed its task, and with it the write ID that had to be fenced.

**Fix.** The checkpoint keeps that ID under a keyed hash of the name, for the 20 minutes in which a site can accept the request.
The key's next task takes it over and fences it before it writes.

That alone let the write arrive if the key got no further task. So the ID of a replicated write no longer depends on its key, and
the replication fences it in every shard of the target, with a key of each, and then lists the target.

**Cost.** One request for each such key and shard of the target. About 31 bytes of the checkpoint for each such key. With 4,096 of them in a shard, further erasures of pending keys wait.

**Test.** `test_delayed_write_of_an_erased_key_cannot_follow_its_later_writes` and
`test_delayed_write_of_an_erased_key_is_fenced_without_its_name`, in `tests/feed/test_erasure_remains.py`.
