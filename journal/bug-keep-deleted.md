# Bug: keep deleted

Found by the independent check of sites, a model.

**Symptom.** `--keep-deleted` left only the oldest version, and deletions just after the command reached the target.

**Cause.** A promoted version was copied, and a running attempt kept its old rule.

**Fix.** A promoted version replaces only an older or a still stored one. An attempt confirms its rule after it reads the row.

**Cost.** Such a key differs at the target, and counts as skipped.

**Test.** tests/feed/test_replication_only_copies.py
