# A local cluster and its copy lost writes if they started together

**Found** by reading the fix of `bug-copied-directory-runs-twice.md`, and then reproduced.

**How it showed.** `cluster up` ran on a directory and on its copy at the same moment. In one round of three both became ready, and the
original later lacked 2 of its 27 acknowledged PUTs.

**Cause.** Each node checks for a duplicate before it listens, so both passed. The copy then used the addresses in its directories, and the two
formed one cluster whose nodes alternated between directories.

**Fix.** The launcher holds an abstract socket that is named after the cluster ID, so a second one in that network namespace is refused.

**Remains.** Nodes that are started without the launcher, as on cloned machines in the original's network, have only their own check. Starting
the copy's nodes directly lost nothing in 28 rounds, which proves little; in two of them neither cluster served.

**Cost.** Two copies of one local cluster cannot run at once.

**Tests.** `tests/cases/operations/copies_start_together.py`. `test_copy_of_a_running_cluster_does_not_start` now expects the launcher's refusal.
