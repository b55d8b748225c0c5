# A full cluster with a storage node down could wait forever for its archive

**Found by** CI, in the case `recovery/index_outgrows_archive_headroom --node-down`. It failed 3 of 32 local runs.

**Symptom.** All large objects were deleted, and nothing was freed. `status` said that the archive was behind, because a disk was full or
reserved for a snapshot.

**Cause.** Only two disks had the headroom, and every file first tried a third. The files and logs of the failed runs showed three faults, and reading showed two more.

| Fault | Fix |
|---|---|
| A snapshot continues only after a flush. Changes went to the emptiest disks, which refused them unless they held that snapshot. Nothing counted those refusals, so both waited forever. | After such a refusal, changes go to the snapshot's disks. If that fails too, or no disk has space for them, the snapshot is abandoned. |
| An append that the third disk refused stayed on the other two. Such files took 1.6 MB of their 2.5 MB, and only a new snapshot removes them. | The writer asks all disks first during a shortage, and whenever one is nearly full. |
| The last resort, giving up one old copy, required all of the file's disks to be up. | It takes the available disk with the lowest ID, and requires a whole copy on one with a higher ID. No set of leaders can remove the last one. |
| By reading: a retry could lack the space of the attempt before it, which stayed for up to 1 s. | The audit removes it first. |
| By reading: changes without a snapshot were discarded only from the latest gap on. | They are discarded from the first gap on. |

Removing a failed change file was rejected, because a new leader may have continued it.

**Cost.** One more round trip for each append to a nearly full disk. While a node is down, the last resort can leave one reachable copy.

**Tests.** `archive_without_headroom_gives_up_a_copy_whichever_of_its_nodes_is_down` fails without the third fix. The first two faults need a
burst of changes during a partial snapshot. Three simulated scenarios did not hit that, so only the case shows them. It passes 40 of 40 runs.

The case itself had a race, which failed 1 of 10 runs with `--no-headroom`. It measured the free space once more after its PUTs, while reclamation was still running.
One trace read 16, 13, 20 and then 44%. It now waits for that measurement too, with the same deadline and limits.
