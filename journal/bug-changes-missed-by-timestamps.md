# Four changes that the order by timestamps missed

**Found by** an independent tester of the replication fixes, a model. The first three came with [that order](bug-replication-order.md), and were in no release.

| Symptom | Cause | Fix |
|---|---|---|
| An expiry left 20 of 20 seeded copies whose tags had been replicated | This site's own change of tags made the object count as written after the replication's start | The object and its tags are judged separately |
| The deletion of a key that `remove-unreadable` had removed was not replicated, and a resync revived it | The key had no current object, so the deletion changed nothing | It counts as a change, and removes the record of the loss |
| After `recover-quorum` and `hold-reclamation`, a resync returned 0 of 20 lost writes | The command replaced the reason by which the recovery is recognized | It appends its reason |
| After an upgrade, new tags at a one-way target were reverted | The shard had no timestamp floor yet, so they kept the timestamp of the copy | A change of a copy creates the floor |

**Cost.** One more lookup for each deletion of an absent key in a replicated bucket. The deletion of an unreadable key has an event.

**Test.** In `tests/feed`: `test_an_expiry_deletes_a_seeded_object_whose_tags_were_replicated`, `test_the_deletion_of_an_unreadable_key_reaches_the_target`,
`test_a_quorum_recovery_keeps_the_changes_that_only_one_site_has` and `test_new_tags_of_a_copy_from_format_4_are_replicated_back`.
