# `admin remove` removed a node that had just become a voter

**Found by** the independent check of consensus, a model.

**How it showed.** The command printed "is removed". Once the node was stopped, two groups had no quorum, and the node could not start again.

**Cause.** The command read the map's copy of the voters, which omits learners and shows a promotion one pass late.

**Fix.** A drain ends only once no group's newest reported membership names the node, as a voter or as a learner. A group that nobody reports
counts as naming it. A promotion follows a visible learner, and none is planned for a draining node.

**Cost.** A drain of an index node waits while all replicas of some group are down.

**Test.** `tests/cases/consensus/removed_node_is_still_a_voter.py`.
