# Placement

**Problem.** Writes must spread over the nodes, avoid a slow one, use a new one at once without flooding it, and
keep a chunk's fragments in distinct failure domains, with no coordinator on the PUT path.

The figures are from `crates/blob/tests/chunks`, which runs the real client against in-memory nodes on virtual time.

**Baseline.** The gateway chose each disk as the less loaded of two by in-flight bytes, and the index entry lists the
locations. Fixed replica groups were rejected: they need agreement on sealing, and one slow member stalls its group.
The two candidates could be the same disk, so even a stalled disk was still chosen, and its appends waited 700 ms.

**Cost.** The candidates are now distinct, and cost is (in-flight bytes + 64 KiB) x latency. Free space scales it by at
most 2. Weighting in proportion to free space would send an empty node nearly every chunk. A jitter of 25% keeps an idle
cluster from never using its slightly worst disk.

**Nearly full disks.** One slow append keeps a disk out of an idle cluster's choices for a second. Four disks of 48 MiB filled in that time, and
in 6 of 60 runs uploads were refused with 10-24% of the space free. Below 256 MiB the emptier disk now wins, whatever its latency:
3-4% was left in 64 runs. Forgetting latencies sooner was rejected without a trial, because a large cluster's gateways use each disk only a few times a second.

**Slow start.** A new disk may have 4 requests in flight and a recovering one 1, and each success adds one. An empty twelfth
node, in its first 2 s at 1,000 chunks/s, where an equal share is 1,000 appends:

| Its latency (others: 10 ms) | Appends |
|---|--:|
| 10 ms | 1,522 |
| 25 ms | 193 |
| 1,000 ms | 8 |

**One spare domain.** The layout leaves one active domain unused: 3 or 4 domains store copies, 5 store 2+2, 6 store 3+2, and 7
or more 4+2. With 4+2 on six nodes there would be no target for a hedge, a repair or a drain. The price is 1.67x instead of
1.5x at six domains. If failures leave too few, the data count drops further and the parity count never does. The next scrub
re-encodes such chunks.

**Placement sets.** With unrestricted choice, any three failed nodes share some chunk. Nodes form a ring in the order of their
random IDs, and a chunk stays within a window of 16 nodes, extended until it has eight domains. Then N x C(15,2) / C(N,3) of
triple failures can lose data: 18% at 60 nodes, 1.6% at 200 and 0.18% at 600, though each loses more. A relocation uses the window
with most of the kept fragments. At 200 nodes, a node shared chunks with at most 30 others. Membership changes shift the
windows, so old chunks add combinations over time.

Sets do not bound connections: a gateway draws from all windows. Pinning gateways to windows would leave nodes idle when
gateways are few, and reads reach every node anyway.

## Runs of short chunks

**Problem.** A gateway worker in a large cluster sends a few hundred small objects per second to dozens of nodes, so no two
messages share a system call. Shared random choices (`wakeups.md`) began only at 2,000 chunks per second and worker.

A worker now keeps the disks of a short replicated chunk for at least 32 chunks and 8 ms. A run ends early if a disk becomes
suspect, or after 16 ms without a chunk, so an idle worker places independently. Each run starts with an ordinary choice, which
adds no combination of disks that three failures could hit.

CPU per cycle of 8 KiB objects against independent placement, in microseconds, by the method of `encryption.md`:

| Storage nodes, cycles/s | Gateway | Storage | Index |
|---|--:|--:|--:|
| 30, 1,500 | +20 +- 6 of 1,080 | **-352 +- 15** of 2,196 | +99 +- 10 of 1,187 |
| 30, 3,000, near saturation | +68 +- 8 of 559 | **-213 +- 11** of 1,216 | +77 +- 10 of 620 |
| 8, 8,000 | -2 +- 5 of 319 | +3 +- 8 of 310 | +3 +- 6 of 310 |

The net gain is 3 to 5% with 30 nodes and nothing with 8. Part of it is probably fewer syncs, which a busy cluster would not save.
I do not know why the other roles rose; all shared the same 8 cores. Erasure-coded chunks do not join runs: their bytes cost more than
their messages, and 32 photos would be a burst of 1.6 MB per disk.
