# Repair: who scans, in what order, and how fast

## Problem

Only the index knows what a lost disk held. A reverse index would add six rows to every PUT, so repair
scans the shards instead, with the filter applied on the leader. At the scan limit of 200,000 rows a
second, 125 million rows per shard would take about 10 minutes, against hours for the rebuild.

## Decisions

- **Workers run on storage nodes**, one per shard, not on shard leaders. Index nodes are few, and all
  repair traffic would pass through their network links. The checkpoint is a row of the shard, saved by
  compare-and-swap, so two workers that disagree about ownership only repeat work.
- **One scan per redundancy level**, after one that counts. A priority queue would hold 400 million entries.
- **The failure-domain check is the compare-and-swap.** A shard has no cluster map, so apply requires that
  the other fragments are on the disks for which the target was chosen. Comparing whole locations would make
  the six disks of a chunk conflict whenever they compact at the same time.
- **A restart verifies from the last surviving group on.** Sending every group's length with each page of
  the scan would be 20,000 entries a disk.

## Yielding

`scripts/measure_maintenance.py repair` kills one of 8 storage nodes holding 200 KiB photos. The whole
cluster shares 8 cores of a busy virtual machine. Each row is one run. The rate includes the 2 s fence delay,
and the load ends up to 5 s before the repair does.

| Pacing | PUT/s | PUT p99 before | p50 and p99 during | Fragments rebuilt per second |
|---|--:|--:|--:|--:|
| Fixed 200 MiB/s and low disk priority | 3,000 | 76 ms | 457 and 1,122 ms | 2,224 |
| Adaptive | 3,000 | 52 ms | 50 and 573 ms | 980 |
| Adaptive | 2,400 | 50 ms at 3,000/s | 45 and 100 ms | 1,246 |
| Adaptive | 2,400 | 553 ms, cause unknown | 40 and 116 ms | 1,169 |
| Adaptive | 50 | 49 ms at 3,000/s | 35 and 62 ms | 2,553 |

The wrong guess was that disk priority and a fixed rate would suffice. The contended resource was CPU. A
rebuild takes the same path as a PUT, so its own latency is now the signal: the rate falls, to an eighth at
most, while over a tenth of rebuilds take more than about 50 ms. At half of goodput that lands at or just
above the 100 ms target.

Extrapolated to a node of 400 million fragments (20 TB) and 32 shards: 3.4 hours at the default
`--repair-rate`, 27 hours at the floor, and 9.5 to 20 hours at the per-node rates above, which had about one
core a node.

## On the reference setup

16 cores of an otherwise idle virtual machine, one run each. A worker now repairs two pages at once and does
not pause between rounds; that change was not measured by itself. The rate is from the first rebuilt fragment
to the end of the repair or of the load.

    scripts/measure_maintenance.py repair --warm-gibibytes 60 --rate 10000 --duration-seconds 9 \
        "--other-load=--rate=10000 --duration-seconds=4"

| Commit | Photos/s | Failed | p99 in the worst second | Fragments/s | MB/s rebuilt |
|---|--:|--:|--:|--:|--:|
| c7d84a1 | 8,000 | 0 | 60 ms | 6,035 | 308 |
| 7137bf3 | 10,000 | 0 | 55 ms | 6,162 | 315 |

That is 86% of what the default `--repair-rate` allows seven nodes, or 880 fragments/s each. Extrapolated to a
node of 400 million fragments: 3.9 hours with 32 shards, and 2.1 hours with a shard for each of 59 nodes.

## Rollbacks during reclamation and scrubs

`independent-check.md` left two symptoms open. `simulation/tests/maintenance/restart.rs` has a test for each
cause below. The output of the failed `fsck --strict` was not kept, so which of its two causes it met is unknown.

| Symptom | Cause | Fix |
|---|---|---|
| Degraded chunks that fsck finds intact | A fragment was reclaimed between the scan of its row and its verification | A defect counts only if the row still references it afterward |
| No full redundancy after 120 s | The rollback's verification waited behind a requested scrub, which ran at the repair pacer's floor | A scrub has its own pass, and verification its own pacer |
| The same | The delay after failed scans grew to 17 minutes | At most 4 s plus four times the scan's duration |
| "Healthy" while fsck found 170 degraded chunks | Only failed repairs were counted | `status` is degraded from the restart until every shard has verified the disk |

On real processes under `groupstore check` and uniform deletes, five rounds rolled back two of eight nodes
during a scrub and forced a reclamation. `fsck --strict --read-data` passed 2.3 to 3.7 s later, with no violation.

A restart after SIGTERM needs no scan. Its marker names the incarnation, and the controller issues
consecutive ones, so a disk with the previous incarnation's marker has every acknowledged record. A marker
without the incarnation would accept a snapshot that was taken after an earlier clean shutdown.

## Many damaged groups

A shard merges the reports that arrive during a scan, but a disk sent them too slowly for that: it paused for
a poll interval after each damaged group, and retried those before it read the others. One simulated pass over
40 damaged groups, with an index of 40 objects:

| Scheduling | Scans of one shard | Simulated seconds |
|---|--:|--:|
| Pause, retries first | 40 | 25.5 |
| No pause | 19 | 5.6 |
| No pause, retries last (chosen) | 16 | 3.8 |

One report at the end of a pass would need one scan, but would delay repair by days on a large disk. So if
reading a group takes longer than a scan, each damaged group still gets its own.

## Re-encoding

A scrub widens the chunks that have fewer data fragments than a PUT would now get. It scans the index anyway,
while a pass at each added node would scan it once per node. After a cluster shrank to four domains and grew
to eight, one scrub took its fragments from 1.2 GiB to 710 MiB.

Re-encoding first used the client's read and write calls, and so their priority, and counted only the bytes
read. In four of five runs on a busy machine, PUTs were refused for seconds; in the three with logs, that began
with the repair that narrowed every chunk to three copies. It now has background priority and counts the bytes
written, and an operation that times out slows the pacer, as only a successful one did. No PUT was refused in
four runs after these changes, which were made together.

## A bug that a test found

A group file that was removed under a running node still verified as intact, through the descriptor cached
for reads, so a scrub repaired nothing and the fragments vanished at the next restart. A collection that
finds its file missing now closes the descriptor and has the shards verify the group.
