# The seeded simulation

## Problem

The failures that break a promise need several rare events in one order. Real processes give a few
such orders a minute, cannot lose a page cache, and never repeat one. The simulation runs the
production crates instead, for about 25 simulated seconds per seed.

## Design

Each process is one paused, single-threaded Tokio runtime, and all advance in steps of 4 ms. Dropping
a runtime is SIGKILL. Not stepping it is SIGSTOP, or a suspended machine if its clock is not advanced
afterward. Two other designs were considered and not built. One shared runtime cannot kill the tasks
of a single process. `turmoil` has the same structure as ours, but the disk model, the pauses with a
stopped clock and the duplicated frames would still have been ours to write.

Each seed enables a random subset of the faults, so that frequent outages do not mask rare faults.

## What went wrong while building it

- **Replay broke.** Four of eight failing seeds took another course when replayed. Tokio wakes the
  receivers of a `watch` channel in an order that it draws from the operating system's randomness.
  Seeding that needs `--cfg tokio_unstable` for the whole workspace. The binary now replaces
  `getrandom`, and each seed gets its own process.
- **Random faults missed real defects.** See the first column of results below. Each miss got a
  fault or a client behaviour that aims at it.

## Evidence that the checks can fail

Each defect was put into a scratch copy. Cells are failing seeds of the seeds run. The two columns
are different builds.

| Defect | At first | Finally | How it shows | Added for it |
|---|--:|--:|---|---|
| Storage acknowledges before the sync | 1 of 64 | 9 of 100 | `fsck` finds unreadable chunks (8) | `PowerLossDuringSync` |
| The Raft log acknowledges before the sync | 1 of 64 | 7 of 100 | not linearizable (4), an undamaged log is rejected (3) | the same |
| No directory sync for a group file | 27 of 64 | 34 of 100 | redundancy never returns (27), a key is unreadable (7) | |
| No directory sync for a Raft log file | 21 of 64 | 28 of 100 | wrong answers (9), an undamaged log is rejected (14), no recovery (5) | |
| Reads skip the ReadIndex quorum | 0 of 64 | 3 of 100 | not linearizable | `StaleLeader` |
| No deduplication | 64 of 64 | 99 of 100 | applied twice (58), not linearizable (41) | |
| A restarted replica votes at once | 8 of 64 | 9 of 100 | wrong answers | |
| Apply ignores the fence | 1 of 64 | 6 of 100 | `fsck` finds unreadable chunks | `SuspensionAcrossCollection` |
| A failed sync counts as a success | 5 of 64 | 9 of 100 | an undamaged log is rejected | |
| The leader appends expired commands | 0 of 264 | 5 of 400 | late commit | a second PUT after a failed one |

An isolated leader steps down about when its successor is elected, so the stale read needed a pause
together with a partition. A paused gateway's deadline expires before it proposes, so the fence is
tested with a stopped clock. Late commits on hot keys were presumably overwritten before a read.

The weakest rows are 1% to 3% a seed. The 48 fixed seeds of the test suite can miss such a defect, so
run a thousand after a protocol change.

## Bugs found

None lost acknowledged data or gave a wrong answer.

| Bug | Fix |
|---|---|
| A learner of an idle group was never promoted. After its snapshot it stayed in Raft's probe state until the next append. | 33f9a9a |
| A dead voter's replacement was promoted before the removal. With two of four voters then lost, two intact replicas had no quorum. | b68e78c |
| That fix was too broad. It also removed a voter that was only partitioned, and one lost disk then ended a group of two. | b8e1150 |
| During a drain, a wiped voter that was not yet marked down was kept, and a healthy one was removed (5 of 3,000 seeds). | fff7970 |
| After transient EIO a disk stayed failed, because only an append cleared the flag and a lost disk gets none. Every PUT was refused (3 of 2,000 seeds). | 9975b13 |
| A bucket lookup and its operation each had a full timeout, so an answer took 3 s. | d511bea |

Before the rule for old disks existed, 11 of the first 60 seeds failed: eight with a panic in `raft`
on a regressed log, and three with histories that were not linearizable.

## The long run

`run --seed-count 10000` passed seeds 0 to 9,999, on the production code of fff7970 with the
simulation of 0faa13b. It covered 72 simulated hours, 359,869 faults, 2.6 million answered PUT
attempts, 155,000 elections, 2.4 million group collections and 969,000 rebuilt fragments. A seed
cost 0.86 CPU-seconds, on a busy machine and without link-time optimization.

The progress check includes one operator action. If a group is still blocked 4 s after the faults
end, and an index node may have lost a replica, the undamaged nodes are declared intact.

## After the changes to sharding and the reconciler

Of seeds 10,000 to 13,999 on aa20ff6, one failed. Seeds 14,000 to 15,999 passed on 362570a.

In seed 13034, all index nodes lost power while a learner's promotion, entry 455, was logged but not
committed. The voters' logs ended at 453, 453 and 455, and the learner's at 456, which became every voter's
floor. The learner could not campaign, so the group never had a leader again. `old-disks.md` has the fix.

## A stricter operator

The operator used to declare every undamaged node intact whenever some index node might have lost a replica,
which could hide such a defect in any seed with a wipe. It now unblocks only a replica that waits for a
damaged peer without a copy, while the other voters are no majority. Seeds 20,000 to 21,999 passed with that
and the fix, and declared 5,076 replicas intact.

Seed 700150 on 1686763 then failed on such a double fault: of four voters, one was wiped and one restarted.
The operator had counted the majority among the restarted replica's three outdated voters. It now uses the
latest membership that any replica reports.

**A fault that aims at the defect did not find it.** `PowerLossDuringMove` drains an index node, stalls the
syncs and cuts the power. With the fix reverted, 600 seeds still passed. Only the directed tests and the
model guard those interleavings.

## Seeds for 0.2.0

Seeds 20,000 to 26,999 and 30,000 to 33,999 ran on successive commits. Only 33491 failed; `replica-moves.md`
has its cause. Seeds 34,000 to 37,999 passed with that fix.

Seeds 100,000 to 109,999 passed on 242b5ad: 267,315 simulated seconds, in 7 minutes on 20 cores.

## Seeds for 0.3.0

The new faults are `HungDisk`, `BadSector`, `CorruptStore`, `WrongClock`, `FullIndexDisk` and `Reinitialization`.
Seeds 200,000 to 209,999 passed on 39e08f5: 325,577 simulated seconds, 342,446 faults and 2.75 million successful PUTs.
Two of them had failed on earlier commits:

| Seed | Cause | Fix |
|--:|---|---|
| 201230 | An unreadable sector after a Raft log's last record was not treated as damage, so the node exited at every start. | bc89c23 |
| 207416 | The simulated operator blamed an old bad sector for a start that failed on transient EIO. The next start succeeds. | 991e43d |

The planted defects above were not repeated on this code.

## Versions, events and replication

A second bucket has a feed, which the production workers deliver to a webhook and to a second site. Both are models of about 100
lines, whose requests take effect in the clients' process and so outlive their sender. A second simulated cluster would have doubled the
cost of a seed, and without HTTP would have tested only the deduplication again. `history-checker.md` has the check.

Seeds 1 to 40 cost 79 CPU-seconds before and 90 after, in one run of each, side by side on a busy machine.

| Found | Cause | Fix |
|---|---|---|
| Seed 3038: an index node discarded an intact replica | All its I/O failed for 3 s, from 16 ms after its start. Ten failed reads of the log counted as a bad sector. | 6ca6447 |
| Seed 0, with other timing: no leader for 60 s | The harness. It saw all replicas while their nodes were still stopping, and the next wait had no operator for the documented block. | cb5998b |
| The test of a cancelled drain failed on its premise | Its one seed depended on the timing of every message. It now checks the 9 of 16 seeds in which the premise holds. | 24bcbea |

**A wrong guess.** A feed retention of 0.25 to 2 s gave 29 gaps in 300 seeds, because entries are trimmed only every 2 s and only
while their shard is available. At 16 to 256 ms, 48 seeds have about 25.

**What it missed.** Its second site has no writer of its own, so it could not find the lost write in `independent-check.md`.

## Planted defects on 7e6f8b9

One scratch build has all of them, each behind an environment variable. Seeds start at 0.

| Defect | Failing seeds | Mostly shows as |
|---|--:|---|
| A PUT's event is committed before the PUT, in an unversioned bucket | 9 of 20 | wrong event |
| The cursor passes a failed delivery | 8 of 40 | wrong or missing event |
| The cursor is saved before the delivery | 13 of 40 | a gap within the retention, wrong event |
| A version is freed when it becomes noncurrent | 8 of 10 | `fsck` fails |
| A copy does not count its reference to shared bytes | 8 of 10 | `fsck` fails |
| A removed delete marker stays in the usage | 7 of 10 | wrong usage |
| Replication ignores a change during a key's transfer | 1 of 400 | wrong replica |
| Replication does not fence an unanswered write | 2 of 600 | the replica goes back |
| Storage acknowledges before the sync | 3 of 100 | `fsck` fails |
| The Raft log acknowledges before the sync | 7 of 50 | an undamaged log is rejected |
| No directory sync for a group file | 6 of 100 | `fsck` fails |
| No directory sync for a Raft log file | 5 of 20 | an undamaged log is rejected, not linearizable |
| Reads skip the ReadIndex quorum | 5 of 100 | not linearizable |
| No deduplication | 10 of 10 | applied twice |
| A restarted replica votes at once | 9 of 100 | not linearizable |
| Apply ignores the fence | 5 of 100 | `fsck` fails |
| A failed sync counts as a success | 1 of 100 | an undamaged log is rejected |
| The leader appends expired commands | 5 of 400 | late commit |

The 48 fixed seeds miss both replication defects. The first shows only if it hits a key's last change, and the second only if the
target's ETag is the same again. Three older rows are weaker than before: the early storage acknowledgement (9 of 100 then), the group
file's directory (34) and the failed sync (9). The cause was not examined; there are now more kinds of faults to share a seed's time.

## A follower that never caught up

0.3.0 compared its transport limit with the byte count of a connection that had failed, and so never replaced it. 10,000 seeds
missed that for three reasons: sockets accepted any number of bytes, so no queue built up; the limit was 64 MiB against a few hundred
kilobytes of log; and the last check compared only terms. Sockets now have a capacity, seeds vary it with the pools and the limit, and
every round ends with identical rows on all replicas.

The small pools found a second fault at once. `fsck` tried each storage node once, without a delay, so it could not finish while a shard
refused some queries.

**The operator** again intervenes only while it waits for the replicas. cb5998b had let it act in any wait, because a node that was
shutting down still looked healthy. The wait now lasts until that node has restarted. **The drain test** lost its premise whenever the
drained node led a group, whose removal takes one more pass. It now moves that leadership first, and checks all 16 seeds. Cancelling after
the first of the two moves did not work: the test then timed out, presumably because a balanced cluster does not move the replica back.

## Planted defects in CI

A Cargo feature would have put twenty branches into production code, and one patch per defect needs twenty builds. So
`planted-defects.toml` has search-and-replace edits, which one build of a copy switches by an environment variable. The price is that an
edit breaks when its line changes, which happened to six of them on the first day; the script then fails before it builds.

Random faults mask one another, so four rounds now inject a single fault each. The script stops after three catches, so these are
rough rates: catching seeds of the seeds run.

| Defect | 0.3.0 | Now | Added for it |
|---|--:|--:|---|
| Storage acknowledges before the sync | 3 of 100 | 4 of 6 | a power loss under load in every seed |
| The Raft log acknowledges before the sync | 7 of 50 | 3 of 19 | the same |
| A failed sync counts as a success | 1 of 100 | 3 of 3 | `PowerLossAfterSyncErrors` |
| No directory sync for a group file | 6 of 100 | 3 of 6 | |
| Reads skip the ReadIndex quorum | 5 of 100 | 3 of 4 | a round for `StaleLeader` |
| A restarted replica votes at once | 9 of 100 | 4 of 9 | a round for `RollbackOfLastCopy` |
| Apply ignores the fence | 5 of 100 | 4 of 36 | a round for `SuspensionAcrossCollection` |
| The leader appends expired commands | 5 of 400 | 11 of 40 | `LateCommands`, and DELETEs of new keys |
| Replication ignores a change during a key's transfer | 1 of 400 | 30 of 32 | keys that change twice, and slow transfers |
| Replication does not fence an unanswered write | 2 of 600 | 23 of 32 | those keys, and `LateReplicaWrites` |
| A failed connection keeps its queue limit | | 3 of 32 | socket buffers, `LongPause` |

**Wrong guesses.** `LateCommands` alone caught expired commands in 1 of 32 seeds, probably because a late PUT's fragments are fenced by
then; a DELETE has none. Keys that change twice gave the replication defects only 4 of 53 and 3 of 82, until transfers took up to 256 ms.
A follower that skips range deletions was caught by none of 200 seeds, and was replaced by one that skips all deletions. Only the property
test in `write_set.rs` covers the former.

A seed now simulates 65 s and costs 3.6 CPU-seconds, on a busy machine and without link-time optimization.

## The model checks in CI

Three ignored tests searched 165 million states on one thread each. The search now expands 4,096 states from the top of its stack in
parallel, and keeps 128-bit fingerprints instead of states. Every state count is unchanged. All models together took 1,970 CPU-seconds on
a busy machine.

## With the archive's journal

The new timing made three of 20,000 seeds fail, each for an older reason.

| Seed | Cause | Fix |
|---|---|---|
| 1292 | The index was initialized again while a notifier asked whether a key had a dead letter. The empty shard said no, and the key's later event went first. | The query names the consumer's checkpoint |
| 2444, 9516 | The simulated operator took a node that could not start on a full or hung disk for one with a bad sector | It ignores those two errors |

Only 2 of the 200 fixed seeds still caught `apply-ignores-fence`, because frees now come later. The first repair made the suspension across a collection 2 s longer, and let
half of them take all gateways: 5 of 170 seeds caught it. A second model judged that weaker, because fewer runs then had one gateway suspended while the others served.
That fault is restored. `SuspensionOfAllGateways` has a round of its own, and 7 of 90 seeds catch the defect. On 6144fd9, seeds 0 to 9,999 pass.

Seeds 0-10,007 pass on f9665c2, which has the merged LIST and the continuous admission policy.
