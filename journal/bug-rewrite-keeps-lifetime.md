# A new write of the same bytes did not restart the copy's lifetime

**Found by** the independent check of sites, a model, as a lead from reading the code.

**Symptom.** An application wrote an object again to keep it from expiring. A store other than a groupstore got no new write, so its
lifecycle rule counted the days from the first one.

**Cause.** A rewrite was recognized only by the origin's timestamp, which only a groupstore reports.

**Fix.** Elsewhere the copy's `Last-Modified` decides. The object is copied if it was written after the replication started, and more than
15 minutes after its copy, which is the most by which S3 lets two clocks differ. So a bucket that was migrated from the target is not sent back.

**Cost.** One upload for each such write.

**Test.** `test_a_rewrite_of_the_same_bytes_renews_the_copy_at_another_store` in `tests/feed/test_replication_only_copies.py`.
