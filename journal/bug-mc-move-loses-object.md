# Mc move loses object

**Found by** the independent check of clients, a model.

**Symptom.** `mc mv` on busy disks destroys the objects and exits 0: the copy's SlowDown arrives inside a 200.

**Fix** (fixed). A copy that fails after its early 200 aborts the response, so `mc mv` keeps the source. Tried with mc
only.

**Test.** `tests/cases/clients/mc_move_loses_object.py`.
