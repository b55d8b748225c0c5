# A node took an empty mount point below a separate /srv for a new disk

**Found by** a tester of the operator's tools, a model, who read the code.

**How it showed.** With a mount of `/etc/fstab` absent below another mounted file system, a storage node wrote its `identity` into the
mount point, and so would have filled the outer file system.

**Cause.** The check compared the directory's device only with that of `/`.

**Fix.** An empty directory is also refused if the deepest mount point that `/etc/fstab` lists for it is deeper than the one that is mounted.

A tester then showed that a mount point with a symbolic link or an escaped space was not matched. Both are now resolved
(`tests/cases/storage/absent_mount_behind_symlink.py`).

**Cost.** A stale line in `/etc/fstab` keeps a node from using a new directory, until it is removed or `allow_root_filesystem` is set.

**Test.** `absent_mount_is_detected_below_another_file_system` in `crates/groupstore/src/node/mounts.rs`.
