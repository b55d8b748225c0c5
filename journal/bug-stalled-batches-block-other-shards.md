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
