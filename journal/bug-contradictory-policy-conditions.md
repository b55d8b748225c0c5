# A policy whose conditions exclude each other was accepted

**Found by** a developer, a model, while fixing the acceptance of impossible condition values.

**Symptom.** A `Deny` with `IpAddress` of 10.1.0.0/16 and `NotIpAddress` of 10.0.0.0/8 was stored, and denied nothing. Its author probably meant either of the two.

**Cause.** Each condition was checked alone.

**Fix.** The conditions of one key must have a common value, or all hold without the key. The check tries a complete set of candidates where there is one: the key's
defined values, the values of an equality, or the boundaries of the address blocks. Wildcard patterns and operators of different kinds
were [fixed separately](bug-contradictory-policy-patterns.md). It never refuses a statement that can match.

**Cost.** A stored policy stays in force, and gets 400 when it is next written.

**Tests.** `new_conditions_that_contradict_each_other_are_refused` in `crates/s3-protocol/tests/protocol/policies.rs`, and `tests/s3/test_unusual_requests.py`.
