# `list-lost-writes` omitted empty PUTs

**Found by** the independent check of recovery, a model.

**Symptom.** A restore lost 10 acknowledged PUTs with empty bodies, and the list named none.

**Cause.** The command reads the storage nodes' records, and an empty object had none.

**Fix.** The PUT or copy of an empty object stores a chunk of one byte, which its row references like any other. No download reads it,
because ranges end at the object's size. The first fix wrote a record that no row referenced. A later tester found that nothing released
it, so 6,000 deleted empty objects kept 49 MiB until the weekly pass, and that `reclaim` freed it while the object still lived.

**Not covered.** Deletions, and changes of tags, ACLs and metadata, are not listed. Neither are empty objects of earlier releases.

**Cost.** An empty PUT takes one sync on `parity + 1` disks, and gets `SlowDown` like any upload while too few of them work or have space.
If all those copies are lost, `fsck` lists the object, although a GET of it succeeds. `remove-unreadable` then drops only the chunk. It first
removed the object, as another tester found (`recovery/readable_empty_object_is_removed`).

**Tests.** The cases `recovery/lost_empty_put_is_not_listed` and `recovery/reclaim_hides_lost_empty_put`, and `tests/s3/test_empty_objects.py`.

**Review** of the tests that this fix changed, by a model that did not change them: as strict as before. `test_pass_looks_up_no_record_of_an_audited_group` stores the same 38 records
as it did, with the same assertions. `test_erased_empty_object_leaves_no_name` covers the empty object that it lost, and first checks that the name is in a file. The maintenance
simulation gives its objects their size, without which all would count as empty; no assertion changed.
