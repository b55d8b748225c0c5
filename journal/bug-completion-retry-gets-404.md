# Completion retry gets 404

**Found by** the independent check of api, a model.

**Symptom.** A completion's retry gets 404 or 412 although the object is stored, so `mc cp` fails.

**Fix** (fixed). A completion that races with an identical one gets 200.

**Test.** `tests/cases/api/completion_retry_gets_404.py`.
