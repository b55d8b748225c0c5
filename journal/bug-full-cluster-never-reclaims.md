# A full cluster with many disks never freed space

**Found by** the independent check of recovery, a model.

**Symptom.** With 120 full disks and restarted index nodes, deleting 95% of the bytes freed nothing, and every PUT failed.

**Cause.** Freeing waits for the archive, unless every disk has refused the archive for lack of space. A disk that had
refused was excluded for 3 s, and then ranked as before, so the writer never reached the last disks.

**Fix.** Disks that lacked space rank last, ordered by the time of that failure, so the attempts reach every disk,
however many there are. Old failures are dropped once the archive is current, so that they cannot count later.

**Not covered.** The archive has no reserved space, so full disks still free bytes whose deletion is not archived.

**Cost.** None in format or protocol.

**Test.** The case `recovery/full_cluster_never_reclaims`.
