# Dead letters, and what one target may take

## Problem

Three faults of 0.3.0 had one cause: a consumer could only deliver the next change or wait.

- A receiver that always answered 500 to one event held back 25 of 200 other events for good, and nothing named the key.
- Objects that a second site always refused filled the replication's window.
- A webhook that never answered got one connection for each bucket and shard. With 990 buckets that used up the gateway's ports.

`admin erase` also emptied a bucket's whole feed, because it could remove only a prefix of the entries.

## Refused changes

The options were compared by reasoning.

| Option | Result |
|---|---|
| Drop the change after some attempts, and count it | Loses events during any outage that looks like a refusal |
| Keep refused changes in the checkpoint | Each save rewrites them, so they need a low limit, and at the limit they block again |
| Leave them in the feed, behind the cursor | Holds back trimming, so the retention removes them |
| **Rows of their own, written with the cursor** | Nothing is lost if a healthy change is misjudged, so the test for a refusal can be crude. Webhooks and replication share the rows, the status and the commands. |

A key's later events become dead letters too, which keeps the promised order. They are retried beside the new events, because a
refused event can take 30 s to time out.

We first wanted proof that the target was up, such as a success on another shard, before moving a change. A quiet target gives no such
proof, so it only lowers the number of attempts from 12 to 3. A gap notice can be refused as well, so it can be a dead letter too.

## Requests

| Option | Result |
|---|---|
| One limit for all targets | A few silent targets take all of it |
| A circuit breaker for each target | One bucket that is always refused opens it for the others |
| **A fixed share of permits for each target** | Retries get half of them, and a failure keeps its permit for 250 ms, which bounds the rate without a state machine |

One gateway and 32 shards, with 990 buckets on one webhook, 16 undelivered events each, on a machine that was busy with other work. Each row is
one sample of 10 s. We did not run 0.3.0 at this size; with 48 buckets and 4 shards it opened 173 connections.

| State | Connections | Gateway cores | Index cores, all three nodes |
|---|--:|--:|--:|
| No subscription | 0 | 0.01 | 0.13 |
| 990 subscriptions, no events | 0 | 0.16 | 0.49 |
| The webhook is silent | 32 | 0.17; 0.21 | 0.66; 0.80 |

Once it answered again, the 15,840 events arrived within 7 s. What remains is the poll, which reads every feed's state five times a second.

## Erasure

The entries of erased keys are replaced by one entry without a name, and the consumer tells its target. It is not a gap, because no other
key's change is missing.

An erasure failed during a scrub with "a scan reads a replaced file", although no scan did. When a lookup drops the last reference to a
replaced file, RocksDB leaves its removal to the next flush, and a scrub reads without writing. A test with eight threads of lookups showed
it in its first round. The pass now has RocksDB remove such files.
