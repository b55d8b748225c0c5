# Deleting many versions puts a shard's timestamps ahead of its clock

**Found by** an independent tester of the replication's fixes, a model.

**Symptom.** One site deleted 6,000 versions, newest first, and then wrote another key. The other site wrote that key a second later, within the lag. The earlier write won at both sites, although the clocks were equal.

**Cause.** Each deletion of a current object gets a timestamp above the shard's floor, and raises the floor to it. So over 1,000 of them per second move the floor ahead of the clock.

Each promoted version also exceeded the one before it, so the versions of a single key were enough.

**Fix.** The changes that one site makes to a key within one millisecond of its log's time share a timestamp. The site's log already orders them.
A write reaches the floor instead of exceeding it; a received deletion, an expiry and a loss raise the floor by one more, so those are still exceeded.
The highest timestamp of a shard then advances by at most 1 per millisecond, also while another site's clock has put it ahead. Logs of format 4 have no floor, and replay as before.

**Rejected.** Ignoring the floor for a key that has an object leaves the accumulation within one key, and through delete markers.
Letting every local change share the timestamp of a local state gives equal timestamps to states that the other site has seen, for as long as a clock is ahead. Its change of tags could then undo a deletion.

**Limit.** A row does not store when its tags were changed. So over 1,000 changes of tags per second to one key, whose timestamp is already ahead, still increase that lead.
Nor does a version that became noncurrent under 0.3.0 store when it is promoted, so each deletion of such a promoted version still takes a millisecond.

**Cost.** None.

**Test.** `test_the_later_write_wins_after_the_deletion_of_many_versions` in `tests/feed/test_replication_conflicts.py`, and `crates/index/tests/shard/timestamps.rs`.
