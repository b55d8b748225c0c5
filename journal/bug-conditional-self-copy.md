# Conditional self copy

**Found by** the independent check of clients, a model.

**Symptom.** A metadata self-copy with `CopySourceIfMatch` reverts a concurrent acknowledged PUT, 98 times in 100.

**Fix** (fixed). A copy onto itself commits only if its source row is unchanged.

**Test.** `tests/cases/clients/conditional_self_copy.py`, `tests/s3/test_self_copies.py`.
