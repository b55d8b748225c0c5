# A group file that disappeared while its node was stopped went unnoticed

**Found by** a tester of the operator's tools, a model, who read the code.

**How it showed.** A group file was removed after a SIGTERM, as a file system check can do. After the start, `status` was healthy and
nothing was rebuilt, while `fsck --check-only` found degraded chunks.

**Cause.** The shutdown marker describes only the last groups, and the start dropped a group without a file from its table.

**Fix.** A clean shutdown also records the IDs of all groups. The next start has the index verify its references into those that are missing.

**What remains.** After a crash, a missing file looks like a group that was just deleted, so only a read or a scrub finds it.

**Cost.** The new optional file `shutdown-groups`, and two more syncs at shutdown. A group that a running job deletes in the last moment
before the exit costs one scan of the index.

**Test.** `tests/operations/test_missing_group_file.py`.
