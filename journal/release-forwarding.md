# Forwarding releases in a large cluster

## Problem

Each shard's forwarder sent its own message to every node, and waited up to 1 s for all answers before it read the next
page of 4,096 releases. Reading the code showed four costs that grow with the cluster.

- 256 shards on 60 nodes made 15,360 messages per round. Rounds were stretched to 2 s to pay for that, and dead bytes wait
  two rounds for their proof.
- One silent node limited every shard to 4,096 releases per second, less the round's other steps. At 120,000 deletes
  per second, each of 32 shards has 3,750. A timeout also reduced that node's proofs to byte counts, which cost lookups.
- Each round visited every unproven release twice, up to 98,304 per node. One expired after 16 s, but a group of 1 GiB
  is open for 50 s at 20 MB/s.
- Each group scan sent a fence command to every shard, although the forwarders had nearly always committed that fence.

## Decision

- **One outbox per node**, with a queue per disk and one call at a time per destination. The node's shards start their
  rounds together, and the outbox gathers their pages for 50 ms.
- **A forwarder waits for a disk only until that disk's oldest undelivered release is 250 ms old.** So a silent node costs
  that once. Its releases are noted as missed in the shard, as before, and stay in the outbox with their proofs, which
  carry their incarnation. Past 16 MiB the largest queue becomes byte counts, and then a gap.
- **Unproven releases are filed under an unfenced group**, so a round visits only those whose fence rose. They expire after 10 minutes.
- **A scan asks first**, and commits a fence only where the answer lacks it. That fence covers all sealed groups.

Calculated for 60 storage nodes, while every round has releases for every node:

| Shards | Round before; after | Messages per round | Per second |
|--:|--:|--:|--:|
| 32 | 1.75; 0.5 s | 1,920; 1,920 | 1,097; 3,840 |
| 256 | 2; 1 s | 15,360; 3,600 | 7,680; 3,600 |

The shorter round is deliberate: 64 messages per second and node are about 1% of its 6,000 appends at the peak.

## Counts on one host

Eight storage nodes, 256 shards and groups of 16 MiB; 20,000 PUTs of 8 KiB at 500/s, with uniform deletes beyond 2,000 live objects.
One run each on an overloaded virtual machine. The new build also has unrelated changes.

| | 0.3.0 | After |
|---|--:|--:|
| Reports | not counted; at most 2,048 per round | 2,304 in 41 s; at most 64 per round |
| Fence commands of scans | not counted | 1, in 298 collections |
| Lookups | 15,628 | 17,232, of which 12,373 are confirmations |

So this load shows no gain in lookups: its groups fill in 10 s, within the old expiry. The rates of 60 nodes were not measured.

## Not built

| Option | Why not |
|---|---|
| One round for all shards of a node | An unavailable shard would block the others. |
| Removing the rows at once, with a note of a miss for every disk | Each change of the assignment would make every disk look up all its records. |
| Reading the next page before the previous one is removed | Rows of one millisecond are not in the order of their writing, so a cursor could skip one. |
| A shorter timeout | It still delays every page, and a busy node would never get its proofs. |
