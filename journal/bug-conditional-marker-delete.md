# Conditional marker delete

**Found by** the independent check of clients, a model.

**Symptom.** A conditional delete of a delete marker is acknowledged and not applied.

**Fix** (fixed by refusal). A conditional delete of a marker gets 412.

**Test.** `tests/cases/clients/conditional_marker_delete.py`.
