# `cluster up` ignored a changed setting

**Found by** the independent check of the cluster, a model.

**Symptom.** `cluster up --parity=2` on a directory that was created with `--parity=0` started without a message, and kept parity 0.

**Cause.** The launcher read the stored settings and never compared the flags with them. The flags had defaults, so it could not
tell whether one was given.

**Fix.** Each of the seven settings that are fixed at creation is optional. A flag that differs from the stored value is refused
before any node starts, and the error names both values.

**Cost.** A script that passes another value than the cluster has must drop the flag.

**Test.** `cluster/changed_parity_is_ignored` in `tests/privileged/test_erasure_cases.py`.
