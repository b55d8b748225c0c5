# Key rotation retry gets 400

**Found by** the independent check of api, a model.

**Symptom.** An SSE-C key rotation commits, and its retry gets 400, so the client may discard the only key. A copy that
got 400 is applied when resent.

**Fix** (fixed). A copy's SSE-C errors are recorded, and a committed attempt prevails. The rotation race has no test.

**Test.** `tests/cases/api/rejected_copy_applied_when_resent.py`.
