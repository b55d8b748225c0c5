# `status` was healthy while an index node lacked the mirror

**Found by** the independent check of the known bugs, a model.

**Symptom.** An index node was restarted without `archive_mirror`, and `status` was still healthy 60 s later.

**Cause.** The interval between comparisons of the mirrors doubled up to 300 s, and a restart did not reset it.

**Fix.** Every 5 s, each node asks the others for a random ID of their process. Any change makes it compare at once. An
attempt that could not compare is repeated.

**Cost.** One small request per pair of index nodes every 5 s, if they have a mirror.

**Test.** The case `known/status_healthy_with_different_mirror`.
