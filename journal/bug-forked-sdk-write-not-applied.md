# Forked sdk write not applied

**Found by** the independent check of known, a model.

**Symptom.** Forked PyArrow workers' deletes and copies are acknowledged and not applied.

**Fix** (fixed by refusal). A C++ SDK duplicate gets 409 OperationAborted if the key changed since. Cost: so does its
genuine retry. Remains: two identical forked conditional PUTs both get 200; a re-signed C++ attempt=1 is applied again.

**Test.** `test_forked_pyarrow_delete_is_applied_or_fails`.
