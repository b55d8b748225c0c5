# The compaction of a nearly full disk kept its first batch size

**Found by** the simulation test `nearly_full_disk_is_compacted_without_room_for_a_group`, which exceeded its 120 s in 13 of 60 runs.

**Cause.** Without room for all copies, a group moves in batches of an eighth of the free space. That size was measured once, and every batch
now waits for the archive. A job that began with almost no space stayed slow after it had freed plenty.

**Fix.** The space is measured again after each batch.

**Test.** The same one. Its paced deletions could also follow the first compaction, and then be too few for another, so it now holds reclamation
until all are made. With only the hold it failed 13 of 60 runs, with only the fix 26 of 48, and with both 0 of 30.
It also asserts that one batch frees three times as much as the first can. Without the fix the largest is 3 kB, and with it 11 to 18 kB. The duration is no such measure: it is 7 to 48 s with the fix.

**Cost.** None.
