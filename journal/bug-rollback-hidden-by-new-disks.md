# Disks that joined after the snapshot hid a rollback

**Found by** a tester of the rollback fixes, a model.

**Symptom.** Eight storage nodes joined four, and the index was then reverted to before that. 6 of 16 shards answered `NoSuchKey`
and wrote a new archive, and the restore lost 39 of 100 objects.

**Cause.** A later snapshot had moved those shards' archives wholly to the new disks, which the old map lacks. Every known disk answered,
so the empty listing counted as complete, before the new nodes had reported the rollback.

**Fix.** A restarted group of which no snapshot is listed also lists the other groups. If one of them has found a rollback, it refuses
too. It serves unless one has found a rollback, but writes nothing for 5 s, in which a report can arrive. Refusing requests for that time
was tried: it made every restart of a new cluster take 5 s, because some groups have no snapshot yet.

**Not covered.** The rollback is missed if no group's archive shows it on the old disks, and the new nodes start later than that.
`known/archive_only_on_later_nodes` shows the loss, and with `--read` the old state's answers. Both are expected to fail. No fix was tried: to the
old index, such a cluster looks like one that has not written its first snapshots.

**Cost.** The first archive after an upgrade from a release without one starts 5 s later.

**Test.** The case `known/rollback_hidden_by_new_disks`, also with `--cold`.
