# An erasure that was `removed` under 0.4.0 keeps names after the upgrade

**Found by** an independent tester, a model.

**Symptom.** A replication's target was down when the erasure reached `removed` under 0.4.0. 0.5.0 then reported `erased`, while every index store had the erased names in the replication's checkpoint.
It showed in 2 of 2 runs, and not if 0.5.0 ran the whole erasure.

**Cause.** 0.4.0 [left those names](bug-erasure-leaves-names.md) when it removed the changes, and 0.5.0 runs only the remaining pass. The upgrade steps covered only the erasures that already had a receipt.

**Fix.** The changelog's upgrade steps say to repeat such erasures too, which cleared the names in the tester's runs. The code is unchanged, so without that step the receipt is wrong.

**Test.** None, because it needs a running 0.4.0, which CI lacks.
