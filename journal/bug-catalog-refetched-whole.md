# With many large buckets, a `Deny` took over 1 s, and the cache had no limit

**Found by** the independent check of access control, a model.

**Symptom.** With 2,500 cached buckets of 1,000 lifecycle rules, a gateway served GETs 1.5 to 1.8 s after a `Deny`, and held up to 1,805 MiB.

**Cause.** One version covered the whole catalog, so any change made a gateway fetch every cached bucket again. Nothing was ever evicted.

**Fix.** The controller records which rows its latest 1,024 commands changed. A gateway stops using just those at once, and fetches them. The cache
drops the least recently used rows beyond a quarter of the memory that is not assigned to bodies and connections. Parsed policies no longer keep
their buckets alive.
A rerun of the case showed that the gateway that applies lifecycle rules kept two more copies of every rule: 1,172 MiB in all, with a budget of 4 GiB.
Its own cache now has 1 MiB, and it remembers a digest of the rules.

**Cost.** A request for an evicted bucket waits for the controller, and gets `SlowDown` while that is unavailable.

**Tests.** The case `access/policy_delay_many_buckets`, `tests/gateway/test_catalog_memory.py`, and the unit tests of `object-store/src/catalog_cache.rs`.
