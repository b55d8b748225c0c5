# Deleting many versions puts a shard's timestamps ahead of its clock (open)

**Found by** an independent tester of the replication's fixes, a model.

**Symptom.** One site deleted 6,000 versions, newest first, and then wrote another key. The other site wrote that key a second later, within the lag. The earlier write won at both sites, although the clocks were equal.

**Cause.** Each deletion of a current object gets a timestamp above the shard's floor, and raises the floor to it. So over 1,000 of them per second move the floor ahead of the clock.

**Not attempted.** Ignoring the floor for a key that has an object would end the accumulation across keys. But a write must also exceed the timestamp of the key's version that was removed as unreadable, and only the floor ensures that.

**Test,** expected to fail: `test_the_later_write_wins_after_the_deletion_of_many_versions` in `tests/feed/test_replication_conflicts.py`.
