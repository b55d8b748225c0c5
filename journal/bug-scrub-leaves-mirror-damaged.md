# A scrub left the mirror damaged

**Found by** the independent check of the known bugs, a model.

**Symptom.** One part of the controller's mirror could not be read. After two scrubs it remained, and so did flipped bits in
4 of 12 shards.

**Cause.** An index node skipped its remaining groups after the first error, and only a part that could be read was ever
replaced.

**Fix.** The scrub visits every group. An unreadable part fails that attempt and starts one new snapshot, whose copy replaces
the part. The first fix removed a part after four failed reads. A later tester showed that this emptied an intact mirror
whose reads were only unavailable.

**Cost.** One snapshot of each group whose mirror cannot be read during a scrub.

**Test.** The cases `known/scrub_skips_mirror_groups` and `known/scrub_deletes_intact_mirror`.
