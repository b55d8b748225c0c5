# A last frame that was damaged in every copy was dropped silently

**Found by** the project's own list of open risks.

**Symptom.** With one byte of a change file's last frame inverted in all three copies, a restore omitted those changes, and called the archive complete.

**Cause.** A power loss can tear a long append in every copy, so an invalid frame was damage only if a valid one followed it.

**Fix.** The bytes cannot show which it was, and no copy has the changes either way. `restore`, `restore-shards` and `recover-quorum` now name the group before they
ask for `--accept-data-loss`, and `restore` calls the archive incomplete. They say nothing if a copy ends cleanly before that frame, which was then
never acknowledged, or if another file has the changes.

**Cost.** A frame that really was torn in every copy gets the same notice.

**Test.** `last_frame_that_is_damaged_in_every_copy_is_reported`.
