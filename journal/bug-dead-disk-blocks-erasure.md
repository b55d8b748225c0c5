# One dead disk blocked every erasure, even after its rebuild

**Found by** a later tester, a model.

**Symptom.** The file system of one of a node's two disks shut down, and the disk was evacuated. `status` was healthy, but
`reclaim` exited with 1, and an erasure stayed `removed` until the node was restarted.

**Cause.** The node still listed the dead disk's archive files from memory. The archive's audit failed to remove the obsolete
ones, and so never completed.

**Fix.** The audit skips the disks that the map shows as failed, as it does those of a node that is down. A disk that returns
is audited again.

**Cost.** None.

**Test.** The case `storage/dead_disk_blocks_erasure`.
