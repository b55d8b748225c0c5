# An index node's rebuild deleted every file below its directory

**Found by** a tester of the operator's tools, a model.

**How it showed.** The index's `data_dir` was the top of a volume that also held a backup and a storage node's directory. After one bit of
the store flipped, both were deleted.

**Cause.** The quarantine moved every entry except a few, and then deleted each directory whose name began with `damaged-`.

**Fix.** It moves and deletes only the names that an index node creates, and only in directories whose name is `damaged-` and a time. So
files that 0.4.0 has moved there remain too. A rebuilding node accepts a directory that holds other files.

**Cost.** None.

**Test.** `tests/cases/known/index_rebuild_deletes_other_files.py`.
