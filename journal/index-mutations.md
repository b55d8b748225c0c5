# Multipart uploads, copies and bucket deletion in the index

Every mutation must be applied at most once, and none may stall a shard that takes 100,000 PUT/s.
Alternatives without numbers were rejected by reasoning and not built.

## Completion and deletion do constant work at apply

Checking 10,000 part rows at apply would block the shard. Instead the gateway reads the parts and
assembles the row. The upload counts overwritten parts, and apply compares only that count.
Counting every new part was the first idea, but an unrelated late part would fail the completion.

A part is a blob whose chunk rows never move, so the collector cannot miss a reference in transit.

Deleting a 5 TiB object used to delete 1.3 million chunk rows in one command. Range deletions would
slow every read until compaction. Now the deletion writes one task row, and `Clean` commands do 512
steps each. The same queue, ordered by logged time, expires open blobs and uploads. Its delay also
lets a running download finish. The ages are in the command, so operators can change them.

## Failures that the gateway decides are recorded too

Looking for a duplicate before reading a copy's source is not enough. The retry can find no record,
then see the source deleted and answer 404, while the stalled first attempt commits afterward. So
the gateway proposes `Mutation::Reject`, and whichever attempt reaches the log first decides for both.

A duplicate copy or completion needs the original ETag and time, about 30 bytes more per record. A
PUT can compute its response from its body, so only requests with `needs_summary` store them.

## Copy onto itself

Timing every operation beside MinIO 2025-01-20 (`scripts/time_operations.py`) showed the largest
absolute gap in a metadata change, which rclone uses to set modification times. It rewrote the bytes.
It now replaces the row at apply, which also makes it atomic with concurrent PUTs.

| Median, ms | Rewriting | In place | MinIO |
|---|--:|--:|--:|
| 200 KiB | 22 | 10 | 21 |
| 32 MiB | 201 | 13 | 36 |

Faster large PUTs arrived between the runs: a 32 MiB copy to another key fell from 208 to 94 ms. So
this change's own gain is from about 94 to 13 ms.

## DeleteBucket

It takes five sequential commits: begin, fence, decide, tombstone, finish. That is 63 ms against
MinIO's 9 ms, the worst remaining ratio. Answering after the decision would save two commits, but
other gateways would briefly answer `SlowDown` for a deleted bucket. The operation is rare, so it stays.

A first design had a `Cancelling` phase, so that an interrupted cancellation could be resumed. It
missed fences that the controller does not know, as after a restore. The housekeeper now lists the
fences on the shards, then reads the catalog, and lifts those without a current attempt.

## Background work

All steps are idempotent, so the choice of a worker only avoids waste. A lease in the controller
would add a log write per gateway per interval. The live gateway with the lowest ID needs none.
A lifecycle scan keeps its position in memory, so a change of gateway restarts that day's scan.

## Retries across a bucket's re-creation

The request ID and the shard both depended on the bucket ID. After a PUT, a DELETE, DeleteBucket,
CreateBucket and a newer PUT, a retry of the first PUT was a new request, and overwrote the newer
object. The request ID now covers the bucket's name, and the shard is the hash of the key alone, so
the retry finds its record. The price is that equal keys of different buckets share a shard.
