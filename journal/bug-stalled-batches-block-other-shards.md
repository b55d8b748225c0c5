# DeleteObjects requests that waited for a stalled shard blocked the other shards

**Found by** an independent tester of clients, a model. The fix for the memory of DeleteObjects had caused it, and no release has it.

**Symptom.** While some shards had no quorum, 100 clients retried batches of 1,000 keys. Of 120 deletions of single keys on healthy shards, 77-103 got `SlowDown`.

**Cause.** A batch holds up to 63 slots and 6 MiB until its slowest deletion ends, which on a stalled shard is the deadline. It belongs to no one shard, so
the limits for a failing shard did not apply.

**Fix.** A gateway remembers which shards did not answer their latest command. A batch with a key on one gives up its slots and memory, and starts
only after that shard has committed an empty command. For the 1.5 s until a stall is known, single deletions pass the queue while batches hold most slots, and batches of up to 16 keys
use the documents' pool. None of the 120 deletions was then refused, with either budget.
A command that had under 1 s marks no shard: otherwise, as another tester showed, a slow shard failed every batch that had waited for it.

**Cost.** A batch that is refused for a known stall deletes none of its keys, where it used to delete those on the healthy shards.

**Test.** `tests/gateway/test_running_batches.py` and `tests/cases/clients/batch_deletes_fail_on_slow_index.py`.

**Review** of that case's varied pauses, by a model that did not write them: as strict as before. Without the guard in `record_shard_result` it failed 4 of 4 runs.
With equal pauses and the guard, it failed 1 of 12, which was traced. An idle slow disk is probed with a sync once per second. A commit that begins within 100 ms after a probe needs two
syncs of 800 ms, exceeds its deadline and marks the shard, so the next batch fails too. Two failed batches and their pauses took 7.05 s, so the third had the first one's phase.
Each got `SlowDown` within 2 s, as promised, so that was no product bug.
