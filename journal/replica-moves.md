# Moving index replicas

**Problem.** Replicas must follow additions, drains and failures, while the controller's own leader
can change or be moved in the middle of a move.

Recording each move in the map would make two sources of truth, which forced recovery can set apart.
So the planner is a pure function of the members that Raft reports, and each step is a
compare-and-swap. The risk of a stateless planner is oscillation. Unit tests run a random half of its
steps per pass: going from 3 to 6 nodes takes 48 to 50 moves over 20 seeds (48 is the minimum), and
100 seeds of random racks, additions and drains all converge on the widest possible spread.

## The order of steps when voter D is dead

| Order | Result |
|---|---|
| Add learner N, promote N, remove D | {A, B, D, N} needs all three live nodes. When N failed in that window, the quorum was lost for good although A and B were intact: about 1% of simulation seeds. |
| Add N, remove D, promote N | Fixed that, but left two voters for the whole snapshot. One seed wiped A in that window, and D's return could no longer help. |
| Add N, wait for its snapshot, remove D, promote N (`bc31bb6`) | Shortens the window with two voters to about one pass, but does not close it. |
| Remove D first only if it was wiped or removed, and otherwise promote first | Chosen. If D is only cut off, {A, B, D, N} survives one lost disk once D returns. If D cannot return, removing it costs nothing. |

Joint consensus was not tried: its joint phase also needs A and B. For a reachable voter the order
stays promote, then remove. A rebalancing move pauses while any voter of its group is unreachable.
Any move pauses while a member is unreachable but not yet marked down. Without that, a drain removed a
healthy voter and kept a wiped one, which stalled 5 of about 2,000 seeds.

## A replica that moves back

Simulation seed 33491 on 7137bf3 cancelled a drain just after a voter's removal. One pass of the controller
then added that node as a learner, and destroyed its former replica on the same outdated status. The replica
had acknowledged entries in between, so it was promoted while empty. A power loss before its snapshot
blocked the group. A node now becomes a learner only once it reports no replica of the group.
`cancelled_drain_adds_a_learner_only_after_its_former_replica_is_destroyed` fails without that condition.

The seed passes with that change on the same commit. No directed test covers it: one that cancelled 45
drains at different moments also passed without the fix, and was dropped.
