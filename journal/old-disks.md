# Restarting on an old or empty disk

## Problem

Raft assumes that a disk never forgets. A replica restored from a snapshot of its disk can vote twice,
elect a log without an acknowledged write, or confirm a deposed leader. No local check detects that.

## The rule

Every replica starts silent and sends a nonce. It gets a *floor*, a term and a log position, from either

- a leader that appended an entry after receiving the nonce, and committed it; or
- two consecutive rounds of answers from all other voters: their highest term and most advanced log.

It then adopts the term, counts as having voted in it, and acknowledges again. Until its own log reaches
the floor, it does not campaign and votes only for a log that does.

## Options that were dropped

- **Catch up before taking part at all**, the starting design. After a whole-cluster restart there is no
  leader to catch up from, and with a leader it needs acknowledgements that drive flow control without
  counting. An acknowledgement is true whatever was forgotten; only votes depend on the past. The floor
  restricts exactly those, and both paths end in one state.
- **One round of answers.** A peer answers, then completes a quorum together with the forgotten
  acknowledgement, and the leader loses its copy before it answers. The guess was that a leader's crash
  before its own sync triggers this with three replicas. The model refuted that, because the leader's own
  rejoin covers it. It does fail with two rollbacks among five, so there are two rounds.
- **Asking only the voters that the local disk lists.** That list can be old too, and a removed replica
  would complete its quorum. Answers carry memberships, uncommitted ones included.
- **Letting an empty replica answer.** It may replace a destroyed one that knew the later membership.
- **Keeping a destroyed replica's vote in a tombstone.** Destruction is a rollback to nothing, so the rule
  covers it. The tombstone only keeps a repeated bootstrap from founding the group again.

`raft` also needed two corrections. A leader keeps a regressed follower's old match index, so the driver
resets it on a rejection. Clamping a heartbeat's commit index to the log's length is not enough: a rollback
can restore entries that were since overwritten, and they would be applied. The index counts only if
the local entry there has the leader's term.

## Exhaustive check

`crates/consensus/src/rejoin/model` checks one leader per term, no lost commit and no stale read. It is a
separate abstract model, in which one replica may roll back to any earlier state. With a fixed membership:

| Replicas | Terms | Entries | Further faults | States |
|--:|---|--:|---|--:|
| 3 | 2 | 2 | 1 restart | 13,032,907 |
| 3 | 2 | 1 | 2 restarts | 9,719,155 |
| 3 | 3 | 2 | none | 3,666,727 |
| 5 | 2, one fixed candidate each | 1 | a second rollback | 30,190,979 |
| 5 | 2, one fixed candidate each (two choices) | 2 | none | 10,304,342 and 53,897,812 |

None has a violation. These took nine minutes on one thread each, and were left out of CI until the search became
parallel (`simulation.md`). The test suite also removes each part of the rule and expects a violation:

| Removed | First violation found |
|---|---|
| the whole rule | two leaders in one term |
| waiting for the leader's entry to commit | stale read |
| the floor on votes | lost commit |
| counting as having voted | two leaders in one term |
| the second round | lost commit |

The production code runs in `crates/simulation/tests/consensus`, where turning the rule off fails nine
tests. Seven other guards were removed one at a time. Two removals went unnoticed at first (the match
index reset, and the round number of a read confirmation), and their tests were tightened until they failed.

## Power loss during a membership change

The first model had a fixed membership and checked only safety. Simulation seed 13034 then blocked a shard
with every disk intact. Five interleavings do that; each is a test in `power_loss.rs`, and all five fail
with the fixes reverted.

| After all replicas lose power | Fix |
|---|---|
| A learner with an uncommitted promotion has the longest log. It sets every floor, and cannot lead. | A learner whose log holds its promotion campaigns, among the old voters. |
| A learner without its promotion has the longest log, and is asked because another log has one. | A log counts toward a floor only if its replica may campaign. |
| One log has an overwritten promotion of a learner that was since destroyed, so all wait for it. | An answer with a later committed membership replaces the uncommitted ones. |
| A removed voter was destroyed before any replica had synced the removal's commit index. | The status, on which the controller acts, reports only a synced membership. |
| The last voter waits for a peer whose removal it had committed but not applied. | Memberships are taken up to the commit index. |

Ignoring every learner's log is simpler, and the model refutes it: when two voters grow to three, the
learner and a rolled-back voter can have been a quorum.

The model now has promotions, removals and destroyed replicas. From every state without a rollback, it also
cuts all power and requires an election. No state of these models has a violation:

| Change | Variants | States |
|---|---|--:|
| 2 voters to 3 | 2 entries and a restart; 3 entries | 8,964,342; 1,717,808 |
| A move among 4 nodes, beside the rolled-back one | 3 entries; 2 terms | 3,161,721; 7,641,867 |
| A move from the rolled-back node | the same | 3,065,145; 7,550,819 |
| A move to the rolled-back node | the same | 3,326,936; 8,908,339 |

Shrinking three voters to two is unsafe in the model if the removed one still runs and another is rolled
back. The controller does that only for a voter that cannot return.

## Handover at a clean stop

With three voters, one down plus a planned restart of another blocked the shard. A stopping replica now falls silent,
syncs its log, and leaves its term and last entry with one other voter. That *custodian* keeps the floor in memory
and gives it to the next nonce alone. A marker on the replica's own disk would be rolled back with the disk.

The model got handovers and snapshots. Its ordinary run covers the first four rows, and none has a violation:

| Model | States |
|---|--:|
| 3 voters, 2 entries, one handover | 1,096,005 |
| 1 entry, two handovers | 196,985 |
| 1 entry, any candidate in both terms | 268,171 |
| 2 voters grow to 3 | 100,467 |
| A move among 4 nodes | 2,057,536 |

| Removed | First violation found |
|---|---|
| the challenge; discarding on a nonce; discarding on a barrier; falling silent; the single custodian | two leaders in one term |
| having reached its own floor | lost commit |
| the limit to three voters, tried with five | two leaders in one term: a barrier commits without the custodian |
| discarding on a snapshot | none in 1,094,324 states |

The last guard looks redundant, because a barrier cannot commit before the custodian has it. It stays, since it costs
nothing. Discarding on a membership entry was not tested by removal. The design had barriers name their replica. The
custodian discards its floors on *any* entry without commands instead, which is stricter and needs no new log format.

## Price

With three replicas, one down or wiped and another that crashes blocks the group until the first returns or
an operator declares the disks intact. So does a clean restart if the custodian restarts too. A disk from before a
replica's creation counts as wiped.
