# Deleted data was neither freed nor counted

**Found by** the independent check of storage, a model.

**How it showed.** 45 s after all 8,000 objects of 200 bytes were deleted, 48 of 48 MiB remained and 7 MiB counted as dead. After a
SIGTERM that followed a deletion, 359 of 359 MiB remained and nothing counted as dead. Only the erasure pass freed them, days later.

**Cause.** A release states the payload's length plus 96 bytes, without long keys or the padding of direct writes. And the
counts were saved once a minute, although a shard removes a release as soon as the disk has acknowledged it.

**Fix.** Once a group has a release, the disk sums the real sizes of its small records from the record list, and adds the released share of
the difference. It saves its table at SIGTERM, and before it acknowledges releases once the unsaved ones exceed 2% of its groups' bytes.

**What remains.** A group that was open at a crash has no record list, so its padding is not counted. The releases for a node that
is down are lost if the node that keeps them restarts too. The erasure pass frees both.

**Cost.** One read of 12 bytes per record for a group with releases, for up to 8 groups a second. Two syncs for each 2% of a disk's
data that is deleted. Groups of small objects are packed earlier. The effect on throughput was not measured.

**Test.** The four variants of `tests/cases/storage/dead_data_not_counted.py`.
