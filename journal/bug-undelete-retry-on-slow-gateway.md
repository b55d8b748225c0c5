# The retry of a finished undelete got 400 from a gateway with a slow clock

**Found by** a tester of the core, a model.

**How it showed.** The same request and `Idempotency-Key` got 200 from one gateway, and 400 from another whose clock was a minute slow.

**Cause.** The gateway refused a time in its future before it looked for the request's record.

**Fix.** It refuses only if there is no record.

**Cost.** One lookup before that refusal.

**Test.** `tests/cases/cluster/undelete_retry_on_slow_gateway.py`.
