# The migration omitted a directory key below another object

**Found by** an independent tester, a model, in [the steps for unlisted keys](bug-migration-unlisted-keys.md).

**Symptom.** `photo/1/sizes/` beside `photo/1` was not copied. If it had keys below it, the verification reported nothing.

**Cause.** `mc cp` refuses a key that ends in `/`, and `mc stat` accepts a prefix as that key.

**Fix.** `mc mirror` copies those keys, with their metadata and tags. The verification uses `mc tag list`, which needs the exact key.

**Rejected.** Copying the directory keys first: `mc cp` then takes `a/b` for a directory, and writes `a/b/b`.

**Cost.** One more command, and the verification needs the permission to read tags, as the copy does.

**Test.** `tests/feed/test_minio_migration.py`, which fails with the earlier commands.
