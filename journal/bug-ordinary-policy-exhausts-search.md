# An ordinary policy uses up the search for contradictions (open)

**Found by** an independent tester, a model, in [the check of contradictory patterns](bug-contradictory-policy-patterns.md).

**Symptom.** After one `Allow` with 13 patterns such as `https://*.example.com/*`, or 35 statements with one `s3:prefix` each, a `Deny` whose conditions exclude each other is stored
instead of getting 400. No valid policy is refused, and requests are evaluated correctly.

**Cause.** The search also runs for a key with a single condition, and all statements share 131,072 steps.

**Not attempted,** for lack of time.

**Test,** expected to fail: `tests/cases/known/policy_search_limit.py`.
