# `recover-quorum` omitted groups just after the loss

**Found by** a tester, a model, as a lead.

**Symptom.** Within about a second of the loss, the command recovered only some of the groups, or said that each had a leader.

**Cause.** A group with a known leader is never reconfigured, and a follower knows its leader until its election timeout.

**Fix.** While a group has only a minority on the listed nodes and still knows a leader, the recovery commands read the status again,
for up to 5 s.

**Cost.** Those 5 s, if running nodes are missing from `--index-nodes`.

**Test.** `test_recovery_just_after_the_loss_includes_the_groups_that_still_know_a_leader`.
