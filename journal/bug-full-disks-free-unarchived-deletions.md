# Full disks freed bytes whose deletion was not archived

**Found by** the independent check of the known bugs, a model.

**Symptom.** Uploads and tags, or a foreign file, filled every disk, and 200 objects were deleted. After a restore, up to all of
them returned and got 500.

**Cause.** Nothing kept space for the archive. Waiting for it would then never end, so reclamation proceeded without it.

**Fix.** Reclamation always waits, and three rules keep that wait finite. Uploads and repair leave each disk a headroom for one new
snapshot. Changes stop at that headroom, and the writer then replaces them by a snapshot; only the longest of concurrent snapshots may
enter it. Gateways refuse the commands that grow the index once every disk is near it, and then the deletions that remove no row.
An allowance of an eighth of the reserve was tried first, and tags spent it. With the headroom alone the case got stuck, because
each refused append left a copy on the other disks. A retry now asks all its disks first, and a refusal frees the journal.

**Not covered.** These rules [were not enough](bug-archive-wait-blocks-full-cluster.md). If other files keep taking every free block, nothing is
freed until an operator makes room. Deletions continue, and `status` names the cause.

**Cost.** Each disk takes less data, by its largest shard's archive. A full cluster can refuse tags, completions and delete markers.
Once every disk is half full, each gateway asks each storage node for its space twice a second.

**Tests.** The case `known/full_disks_free_unarchived_deletions`, also with `--uploads` (8 of 8 runs pass, with the bytes freed
within 0.4 s), `recovery/full_cluster_never_reclaims`, and `disks_without_space_for_a_deletion_keep_its_bytes_until_it_is_archived`.
