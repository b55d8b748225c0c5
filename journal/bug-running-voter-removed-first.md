# A running voter could be removed before its replacement was promoted

**Found by** the exhaustive model of the rejoin rule, and listed in `old-disks.md` by its author, a model.

**Symptom.** None was seen on real processes. In the model, shrinking three voters to two is unsafe if the removed voter still runs and
another is rolled back: the rolled-back replica no longer asks the removed one, for which it may have voted.

**Cause.** The controller shrinks to two only for a voter that cannot return, and judged that by the map alone: the node is down, and
another has its name and address. A process with the old directory can still take part in its shards at another address, for as long
as it cannot reach the controller to register.

**Fix.** A voter that any leader reports as responsive is removed only after the promotion, like every other running voter. A voter
that does not answer cannot acknowledge its own removal, so it has an older log than both other voters, and cannot be elected.

**Cost.** None.

**Test.** `superseded_voter_that_still_answers_its_leader_is_removed_after_the_promotion`, on the planner. It was not reproduced on
real processes, where it needs a partial partition, an election and a rollback within one move.
