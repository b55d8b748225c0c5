# A resync discarded deletions that were dead letters

**Found by** an independent tester of the connectors, a model.

**Symptom.** Deletions were refused and became dead letters, and the other site's older overwrites arrived. After a `--resync`, both sites
kept 14 to 48 of 80 deleted objects, and there was no dead letter.

**Cause.** Any successful task with a change removed its key's dead letter, although it had never had that letter's cause. A scan that met
the other site's write looked like such a change.

**Fix.** A dead letter is removed only after an attempt whose cause includes the letter's. Otherwise the key gets another attempt with both.
A letter that was not saved yet counts too, also when a new one replaces it.

**Cost.** While a shard has dead letters, one index query for each finished attempt.

**Test.** `test_a_resync_keeps_the_dead_letters_of_deletions_that_older_writes_followed` in `tests/feed/test_replication_dead_letters.py`.
