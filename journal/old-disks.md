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

`crates/consensus/src/rejoin/model.rs` checks one leader per term, no lost commit and no stale read. It
is a separate abstract model with a fixed membership. One replica may roll back to any earlier state.

| Replicas | Terms | Entries | Further faults | States |
|--:|---|--:|---|--:|
| 3 | 2 | 2 | 1 restart | 13,032,907 |
| 3 | 2 | 1 | 2 restarts | 9,719,155 |
| 3 | 3 | 2 | none | 3,666,727 |
| 5 | 2, one fixed candidate each | 1 | a second rollback | 30,190,979 |
| 5 | 2, one fixed candidate each (two choices) | 2 | none | 10,304,342 and 53,897,812 |

None has a violation. These take nine minutes (`cargo test -p groupstore-consensus --lib -- --ignored`);
the default run covers 2.3 million states. It also removes each part of the rule and expects a violation:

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

## Price

With three replicas, one down or wiped and another restarted blocks the group until the first returns or
an operator declares the disks intact. A disk from before a replica's creation counts as wiped.
