# One bad sector in a small state file cost a whole storage disk

**Found by** a tester of the operator's tools, a model, as a lead, and then reproduced.

**How it showed.** The sector of `domain` or `index-id` was unreadable. A node with one disk exited with a bare "Input/output error".

**Cause.** Both files are rebuilt if their checksum is wrong, but a media error counted as the failure of the disk.

**Fix.** Both errors are treated alike. The start's probe still detects a disk that has failed as a whole.

**Cost.** None.

**Test.** `tests/cases/storage/bad_sector_in_state_file.py`.
