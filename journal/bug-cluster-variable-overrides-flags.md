# `GROUPSTORE_CLUSTER` overrode `--join`

**Found by** the independent check of operations, a model.

**Symptom.** With the variable exported for one cluster, `admin erase --join B --secret-file B` erased the exported cluster's objects.

**Cause.** `ClusterOptions` and the fault commands' `NodeTarget` preferred `cluster`, whether a flag or the environment had set it.

**Fix.** Both compare the options' sources. A flag overrides a variable, and `cluster` with `join` from the same source is refused.

**Cost.** A script that sets both flags, or both variables, must drop one.

**Test.** `operations/flags_lose_to_cluster_variable` in `tests/privileged/test_erasure_cases.py`.
