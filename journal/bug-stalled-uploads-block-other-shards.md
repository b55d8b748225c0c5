# Large uploads to a stalled shard got the uploads to other shards refused

**Found by** an independent tester of overload, a model.

**Symptom.** 120 clients retried PUTs of 12 MiB on shards without a quorum, at a budget of 256 MiB. Of 100 photos for healthy shards, 22-29 were refused for memory
on 0.4.0, and up to 88 once running uploads waited for memory.

**Cause.** Such an upload was admitted, and filled the pool and its backlog with chunks until its first command timed out.

**Fix.** An upload of several chunks waits before its body until a shard that is known to fail has committed an empty command. A data key that cannot be stored in time
also marks its shard. None of the photos was then refused, in two runs. Uploads of one chunk or of unknown size do not wait.

**Cost.** One more command for the first such uploads after a stall.

**Test.** `tests/cases/overload/stalled_uploads_block_other_shards.py`.
