# One DeleteObjects with a long `User-Agent` stopped a worker

**Found by** the independent check of access control, a model.

**Symptom.** With 40 `StringLike` patterns on `aws:UserAgent`, a batch of 1,000 versions with a header of 30 KB made another client wait for 14 to 18
s.

**Cause.** Conditions do not depend on the key, but were matched again for each key and action. EraseObjects did the same for each prefix.

**Fix.** A request remembers the result of each condition, so each is matched once. `StringEqualsIgnoreCase` also converts the header once, and not
for each value.

**Cost.** One small map for each request that meets a condition.

**Tests.** The case `access/policy_condition_blocks_gateway`.
