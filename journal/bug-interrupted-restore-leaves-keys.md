# Ctrl-C left a restore's unencrypted copy of the index

**Found by** the independent check of recovery, a model.

**Symptom.** After SIGINT, 17 files remained in the temporary directory, one with the root secret key.

**Cause.** Only a destructor removed the directory, and the signal ended the process without running it.

**Fix.** `restore` and `restore-shards` handle SIGINT and SIGTERM, remove the directory and exit with 1. They print a failure
to remove it.

**Not covered.** SIGKILL, SIGHUP and a power loss still leave the directory, which only its owner can read.

**Cost.** None.

**Test.** The case `recovery/interrupted_restore_leaves_keys`.
