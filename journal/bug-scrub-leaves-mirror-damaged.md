# A scrub left the mirror damaged

**Found by** the independent check of the known bugs, a model.

**Symptom.** One part of the controller's mirror could not be read. After two scrubs it remained, and so did flipped bits in
4 of 12 shards.

**Cause.** An index node skipped its remaining groups after the first error, and only a part that could be read was ever
replaced.

**Fix.** The scrub visits every group. A part that fails four reads is removed, so that the leader copies it again. That
attempt still fails, since the fault may affect the whole mirror.

**Cost.** A part that was only unavailable is missing from the mirror until it is copied again.

**Test.** The case `known/scrub_skips_mirror_groups`.
