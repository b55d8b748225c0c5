# A write-protected backup could not be verified or restored

**Found by** a later tester, a model.

**Symptom.** After `chmod -R a-w`, `verify-backup` failed with "Permission denied" for any user but root.

**Cause.** Every file was opened for writing, with a fallback only for a read-only filesystem.

**Fix.** A backup's files are opened only for reading. A wider fallback was rejected, because a node with wrong permissions
would then fail at its first write, with a misleading error.

**Cost.** None.

**Test.** The case `known/write_protected_backup`.
