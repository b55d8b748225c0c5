# One leaderless shard, or an unmounted mirror, stopped all reclamation

**Found by** the independent check of the known bugs, a model.

**Symptom.** Overwrites of 10 MiB of live objects in healthy shards filled 256 MiB of disks, and then every PUT failed.

**Cause.** Before a disk freed anything, it waited for the archive and the mirror of every group.

**Fix.** A group that misses the wait, or fails a lookup, counts as lagging until a background task finds its archive
current. A collection treats the records of lagging shards as live, frees the others by punching or packing, and is retried
within 16 s. A disk that is nearly full, or whose backlog makes it refuse uploads, does not wait for a mirror that is over 10 s behind.
(With only the first condition, the backlog's rate limit stopped the uploads at 15% of free space.) It first records that in its
[reclamation floor](bug-outdated-mirror-is-restored.md), so a restore knows the mirror to be outdated.

**Rejected.** Freeing only what was written after the mirror's last marker would keep the mirror usable. But a new leader cannot
know that marker while the mirror fails, and the retained bytes can still fill the disks.

**Not covered.** The controller has [its own rule](bug-controller-archive-stops-reclamation.md). `reclaim` and erasures need every shard.

**Cost.** While a shard lags, a collection reads its group's record list twice. A mirror that fails while disks are nearly full
is refused by a restore until it has caught up, unless the operator accepts it.

**Tests.** The case `known/reclamation_stops_until_disks_fill`, also with `--mirror`, and
`test_shard_whose_mirror_fails_holds_back_only_its_own_bytes`.
