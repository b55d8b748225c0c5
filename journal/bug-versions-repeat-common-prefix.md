# Versions repeat common prefix

**Found by** the independent check of history, a model.

**Symptom.** `mc ls --versions` lists a common prefix twice.

**Fix** (fixed). No common prefix is listed twice.

**Test.** `tests/cases/history/versions_repeat_common_prefix.py`.
