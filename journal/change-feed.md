# The change feed, events and replication

## Problem

A thumbnail worker could not learn of an upload, and a cluster had no second copy. Both need exactly the changes that committed,
whichever node fails, without slowing a PUT.

## The feed

Apply writes an entry beside the mutation. The options below were compared by reasoning; only the measurements further down were run.

| Question | Chosen | Rejected |
|---|---|---|
| Where an event comes from | A row in the shard | The gateway after its commit: a crash between the two loses the event. The Raft log: it has commands and not outcomes, and a slow consumer would hold back its truncation for every bucket. |
| The entry's key | The log's time shifted by 16 bits, or the previous key plus one | A counter: after a restore it repeats, so sequencers fall and a watcher's cursor skips new entries. |
| Who consumes a shard | A gateway, by rendezvous hashing over the map | A lease: the checkpoint's compare-and-swap already decides between two owners, without a clock. |
| Finding new entries | One query per shard every 200 ms, for all its consumers | A long poll: a new kind of wait in consensus, for a delay that is already a quarter of the target. |
| Rules | In the controller, with their revision in each shard. A consumer uses a page only once its rules are as new. | Cached rules alone: a stale filter drops events for good. |

A paused owner that resumes finds its entries trimmed, which looks like a gap. So a gap counts only after a checkpoint has been saved.

## An older write must not replace a newer one

Our first design was to read the target's ETag, then the local row, and to write with `If-Match`. It has three holes, each now a test:
a late PUT after the key was deleted, a late PUT after the first bytes were written again, and a late DELETE after the same.

| Option | Result |
|---|---|
| Wait until an unanswered request has expired | 15 minutes of lag after every failover |
| A version in user metadata | Visible to applications, can exceed the 2 KB limit, and a deleted key has nowhere to keep it |
| **Use the target's deduplication as a fence** | Each write's ID is committed before it is sent. If its outcome is unknown, a DELETE with an impossible condition and the same `Idempotency-Key` uses the ID up. The target needed no new mechanism. |

Only a groupstore has that. Against MinIO 2025-01-20 we replayed four withheld requests: both stale overwrites were refused, but a PUT after
a deletion was applied, and so was a DELETE, whose `If-Match` it ignores. At first such keys were compared again once, after 20 minutes,
which left a newer object deleted for that long. Now the intervals double from 2 s.

Wrong guesses:

- **Every change is a write.** Between two sites the later time wins, and we took each entry's time. The independent check found that
  deleting a noncurrent version, a tag or an ACL then put the older object back over the other site's newer one. Entries now say whether
  they affect the current object, and expiry and tags give the body no new time.
- **After a gap, delete what only the target has.** At a store without origins that includes everything that applications wrote there during a
  failover. Those keys are now reported, and deleted only by `--prune`.
- **A key is a key.** MinIO stored `/lead//ing` as `lead/ing`, and answered 200. `compare` showed it. Such keys are now left out there.
- `mc watch` printed `a+b%2B`: unlike a webhook's, a listener's keys are not encoded.

## The S3 client

`aws-sdk-s3` took 60 s of a clean build, and its runtime about as much in parallel. We did not try the lighter clients, because those that
we know build requests with the `url` crate, which resolves the `..` in a key. The SDK gets our own hyper client, so it changes no feature of
`rustls`, and without `aws-config` it cannot search for credentials.

## Measurements

    scripts/measure_feed.py webhook --rate 1400 --live-objects 3000 --warmup-seconds 5 --duration-seconds 20 \
        --window-seconds 20 --server-cpus 20-27 --client-cpus 28-31

That is the lifecycle load on half the reference cores, built without LTO. The machine's other cores were compiling, which raised the CPU of a
cycle without a consumer from 3.2 to 4.5 ms between runs, so only neighbouring runs compare. Delays run from commit to acknowledgement.

| Webhook for PUTs and DELETEs, 1,400 cycles/s | CPU per cycle without; with | Delay p50; p99 |
|---|--:|--:|
| Each shard polled every 100 ms | 3,204; 3,602 us (+12%) | 70; 140 ms |
| | 3,326; 3,773 us (+13%) | 70; 140 ms |
| | 4,493; 4,765 us (+6%) | 83; 166 ms |
| **All shards together, every 200 ms** | 4,380; 4,684 us (+7%) | 128; 279 ms |
| | 4,360; 4,573 us (+5%) | 128; 279 ms |

The last three rows are equally loaded, so the gain of aligned polls is within the noise. Goodput itself was not searched.

| Replication over HTTPS to a cluster on the client's 4 cores | Gateway CPU per cycle | PUT p99 | Lag p50; p99 |
|---|--:|--:|--:|
| None, 1,000 cycles/s | 2,151 us | 57 ms | |
| 1,000 cycles/s | 4,008 us | 135 ms | 0.6; 2.2 s |
| 1,400 cycles/s | 2,821 us | 166 ms | 1.4; 2.7 s |
| 1,400 cycles/s, busier machine | 2,817 us | 367 ms | 3.2; 5.8 s |
| The same, with the consumers' threads at nice 10 | 2,496 us | 245 ms | 4.5; 9.7 s |
| **700 cycles/s**, nice 10, three runs | 4,070; 4,283; 3,941 us | 66; 69; 86 ms, of any operation | 0.3; 0.40, 0.47 and 0.56 s |

Replication nearly doubles a gateway's CPU: a cycle adds two HEADs, a read, a PUT and a DELETE. The profile is flat; of the gateway's samples,
half are in the consumers' threads, 13% in the allocator, 10% in the SDK's own code and 5% in AES. At 1,000 cycles/s and above the 8 cores were
saturated, so we lowered those threads' priority: the lag should grow, and not the PUTs' latency. That is one run. Without a consumer, 1,400 cycles/s only just
missed 100 ms on the busier machine, so 700 is about half of its goodput; on an idle one, half is about 1,400.

On 16 otherwise idle cores of CPU family 26, at 3,250 cycles/s for 30 s (6ac0718), the lag was 1.1 s at the median, 1.6 s at p99 and 2.4 s
at most. A cycle took 2,764 us in gateways, the worst operation's p99 was 99 ms, and `compare` found the sites equal.

Not tried: sending a new key's
PUT without its HEAD, which would save one request in four, and waste a body on every overwrite.
