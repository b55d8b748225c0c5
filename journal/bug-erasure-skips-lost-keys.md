# An erasure did not reach the copies of keys that were removed as unreadable

**Found by** an independent tester of the connectors, a model.

**Symptom.** After the receipt, the second site kept those objects, and its `--resync` returned them to the first.

**Cause.** An erasure deletes rows. Such a key has none, and the record of its loss has only a hash of its name.

**Fix.** In a shard with such records, the erasure stores a keyed hash of each prefix, and starts a sweep. For a lost key that the target lists,
the sweep looks up every prefix of the name. Losses under 0.4.0 have no such record, so their copies stay until the prefix is erased at the target.

**Cost.** While a bucket has lost keys, each of its erasures lists the targets once and leaves one row for each prefix and such shard.

**Test.** `test_an_erasure_of_unreadable_keys_reaches_the_target` in `tests/feed/test_replication_only_copies.py`.
