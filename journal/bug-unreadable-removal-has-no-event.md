# `remove-unreadable` changed a bucket without an event

**Found by** the independent check's list of contradictions, a model.

**Symptom.** The guarantees say that each change is delivered. A receiver and `admin watch` were never told that such an object was gone.

**Cause.** The removal wrote no feed entry, so that replication would not delete the second site's copy.

**Fix.** It writes an entry that replication ignores. Its event is AWS's name for a lost object, `s3:ReducedRedundancyLostObject`.
`ObjectRemoved:Delete` would have reached more receivers, but one that keeps a copy of the bucket would have deleted the last one.

**Cost.** A new command, so that older logs replay as before. A rule must name the event.

**Test.** `test_the_removal_of_an_unreadable_object_has_an_event_that_is_no_deletion` in `tests/feed/test_replication_only_copies.py`.
