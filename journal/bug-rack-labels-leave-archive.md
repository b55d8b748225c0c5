# After rack labels were added, the archive stayed in too few racks

**Found by** a later tester, a model.

**Symptom.** Nine storage nodes were labelled as three racks, and `status` said that two may fail. After the loss of two and
of the index, `restore` found no archive of one shard.

**Cause.** The writer counted a file's disks, and not their failure domains.

**Fix.** It counts the distinct failure domains in the current map, and writes a new snapshot if there are too few.

**Cost.** A change of labels can start a snapshot of each group.

**Test.** The case `recovery/rack_labels_leave_archive`.
