# A group file that disappeared while its node was stopped went unnoticed

**Found by** a tester of the operator's tools, a model, who read the code.

**How it showed.** A group file was removed after a SIGTERM, as a file system check can do. After the start, `status` was healthy and
nothing was rebuilt, while `fsck --check-only` found degraded chunks.

**Cause.** The shutdown marker describes only the last groups, and the start dropped a group without a file from its table.

**Fix.** A clean shutdown also records the IDs of all groups. The next start has the index verify its references into those that are missing.

After a crash there is no such record. A deletion removes the group's record list first, so a list without its group is reported in the
same way. The saved group table was not used for that: it lags deletions by a minute, so most crashes would verify the whole disk.

A tester showed that a second restart before the report forgot the saved IDs. They now count until a start has been reported.
Another showed the same for the list, which an empty `ID.missing` now replaces until then.

**Limit.** If a crash takes the list too, or a file is only shortened, then as for other damage only a read or the 30-day scrub finds the loss.

**Cost.** The new optional file `shutdown-groups`, and two more syncs at shutdown. A group that a running job deletes in the last moment
before the exit costs one scan of the index.

**Test.** `tests/operations/test_missing_group_file.py`, after SIGTERM and after SIGKILL, and `tests/cases/storage/missing_group_is_forgotten.py`.

**Retest.** Another model killed or stopped the node six times while its marker existed, stopped all index nodes meanwhile, returned the file whole or
shortened, and added stray markers. No chunk stayed degraded. Removing the list with the file showed the limit above.
