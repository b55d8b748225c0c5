# One LIST call per index node

**Problem.** A LIST of 10 keys cost 5.8 times the CPU of a 4 KiB PUT, against a target of 3. It made 32 calls, and each returned a
page of 4 items that the gateway decoded and mostly discarded.

## Design

- The gateway makes one call for up to 16 shards that a node leads. Each shard confirms its leadership in its own ReadIndex round.
- The node then scans them from one snapshot and merges the pages. Once the merged page is truncated, each further scan ends at its
  last item.
- If the node no longer leads one of the shards, each of them is asked by itself, with the usual retries.
- Merged queries have their own memory quota and threads. Charged to their first shard, those that wait for a degraded shard would
  fill a healthy shard's queue and refuse its GETs.
- The short scans of a snapshot share one RocksDB iterator. Creating and destroying one per shard was 20% of all roles' CPU after the
  first step. The Rust binding cannot change an iterator's upper bound, so the shared one has none. When it meets too many deleted
  rows, the scan continues with a bounded one.

## Each change

`scripts/benchmark saturation`, 6 server cores of a shared machine, runs of 3 s without link-time optimization. Microseconds of all
roles per request. Compare only within a row.

| Change | LIST of 10: without; with | LIST of 1,000 | PUT of 4 KiB |
|---|---|---|---|
| One call per node (cda34a8) | 866; 435 | 3,522; 3,057 | 149; 149 |
| The shared iterator (23f4fe6) | 490, 523; 338, 387 | | |
| Both, on an overloaded host | 1,557, 2,003, 1,614; 663, 890, 739 | 5,738, 6,384, 7,648; 8,649, 6,103, 6,832 | 438, 3,194, 201; 561, 286, 239 |
| Both, with 13% of CPU steal; all LISTs ran before the PUTs | 2,062, 1,679, 1,915; 949, 903, 723 | | 204, 142, 142; 169, 122, 134 |
| **Both, with 0.2% of CPU steal** | 817, 877, 740; 302, 312, 326 | 3,359, 3,448, 3,709; 2,625, 2,823, 2,988 | 137, 172, 128; 121, 120, 125 |

In the last row, a short LIST costs **2.5, 2.6 and 2.6 PUTs**, instead of 6.0, 5.1 and 5.8. Its rate rose from 5,200-7,700/s to 17,000-19,000.

In the last three rows, the new build also has unrelated later commits. Directly after the third row, CPU steal was 40-60%, and in that
row one PUT run of each build had refusals.

## What remains

Each shard still costs a seek and two lookups, of the bucket's counts and of its deletion state. The lookups were 12% of the CPU
before the shared iterator. The cost grows with the number of shards, and approaches the old one when each node leads only one.
An index that exceeds its cache was not measured.
