# The check of one policy took a gateway beyond its memory budget

**Found by** an independent tester, a model, in [the search for contradictory patterns](bug-contradictory-policy-patterns.md), which introduced it. No release has it.

**Symptom.** A satisfiable policy of 19 KiB, with a run of 18,000 `*` in one pattern, took a gateway with a budget of 128 MiB from 49 to 356 MiB, and got 503.

**Cause.** A step was charged for the length of its input state. A run of `*` expands to one index for each, so the output could be 18,000 times as long.

**Fix.** A run of `*` is one token, which matches the same texts. An output state is then at most twice as long as its input.

A second tester then sent 32 policies at once to a gateway with 16 threads, and reached 181-193 MiB: each thread's million steps took about 8 MiB. A policy now gets an eighth of those steps.

**Cost.** The search gives up sooner, and then accepts the policy.

**Tests.** The cases `access/policy_check_exceeds_memory_budget` and `access/policy_checks_exceed_memory_budget`.
