# A replaced snapshot can keep a full cluster from freeing space (open)

**Found by** a model, with a tester's case of [the archive's copy removal](bug-full-archive-gives-up-two-copies.md). The build before that fix fails in the same way, in 4 of 6 runs.

**Symptom.** Two of a snapshot's three nodes are down on full disks, and a snapshot with one copy replaces it. Other files then take the headroom, and the index restarts.
After the nodes have returned, nothing is freed and uploads are refused. `status` says that no disk takes the archive.

**Cause,** from the files and the code. The old copies on the returned nodes would make room, but `is_obsolete` needs the writer's chain to have a snapshot, and after a gap it has none.
The latest snapshot has no second copy to give up.

**Not fixed.** It was found at the end of the work, and no fix was tried. An audit could remove the files that precede the latest committed snapshot of the listing, once that is known to be whole.

**Test,** expected to fail: the case `recovery/selected_disk_keeps_its_snapshot --replaced`.
