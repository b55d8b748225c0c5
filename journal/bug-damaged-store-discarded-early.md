# A corrupt store was discarded while a peer was down

**Found by** the independent check of consensus, a model.

**How it showed.** An apply met a flipped bit while another index node was down. The node moved its files aside at once, and 9 of
9 groups stayed blocked after the other returned.

**Cause.** Damage that an apply or a flush met ended the node, without the check that its groups keep a majority.

**Fix.** Damage in any work on the store only marks the node, which leaves once that is safe. The affected groups apply nothing
more, but keep logging and voting. A first version failed seed 67 of the simulation: unapplied entries filled the replica's memory
quota, so it stopped acknowledging, and a restarted peer could not rejoin. Such a replica now drops those entries from memory.
A second version also kept it from campaigning, and failed seed 157, where no leader was elected. It may now campaign.
A store that cannot be opened is still moved aside at once, because it cannot vote.

**Cost.** The damaged node's log grows until it can leave.

**Test.** `tests/cases/consensus/damaged_node_leaves_without_majority.py`.
