# A bad last sector of an archive file blocked every erasure

**Found by** the independent check of the operator's tools, a model.

**Symptom.** The last sector of a change file became unreadable, an append to it failed, and its node was killed. After the restart, `reclaim`
failed with "it did not list its files", also after a scrub, and `status` was healthy.

**Cause.** A starting node writes its journal's entries to their files, and skips one whose range has a bad sector. It tested that by
reading the entry's range. The failed append was beyond the file's end, so that read gave another error, and the journal never opened.

**Fix.** The test reads the part of the range that the file has, or else its last byte, whose sector a write beyond the end must read.

**Cost.** None.

**Test.** The case `storage/bad_sector_in_archive_file`. A simulated disk reports the bad sector before the file's end, and does not show the bug.
