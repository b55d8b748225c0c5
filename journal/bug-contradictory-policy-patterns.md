# A policy whose patterns exclude each other was accepted

**Found by** an independent tester, a model, in [the check of contradictory conditions](bug-contradictory-policy-conditions.md).

**Symptom.** A `Deny` with `IpAddress` of 10.0.0.0/8 and `StringLike` of `192.168.*`, or with the patterns `photos/*` and `videos/*` on one key, was stored and denied nothing.

**Cause.** Without a finite set of candidates, the check found only a negated pattern that covers another.

**Fix.** All patterns and values of a key run as one automaton, whose states are searched for one that meets every condition. For `aws:SourceIp`, the input is the text
of the blocks that the address conditions select: exactly for IPv4, and for IPv6 their leading digits followed by anything.

**Limit.** The problem is PSPACE-complete, so a policy gets 131,072 steps, after which its statements count as satisfiable. A condition that ignores the case of text outside ASCII is left out of the search.

**Cost.** A stored policy stays in force, and gets 400 when it is next written.

**Tests.** `crates/s3-protocol/src/policy/text_search.rs` compares the search with the evaluation of all short texts. Also `new_conditions_that_contradict_each_other_are_refused`,
and `tests/s3/test_unusual_requests.py`.
