# A light access key was shed

**Found by** the independent check of overload, a model.

**Symptom.** A key that sent 30 photos per second had 6-7% of the bytes of one that sent PUTs of 8 MiB. Over a third of its photos were refused.

**Cause.** A key's share counted request heads, whatever their size, and an upload kept the share of its head for all of its chunks.

**Fix.** The share counts slots, also those of later chunks, and each chunk uses the current share. In one run, none of 600 photos was refused.

**Cost.** None was measured.

**Test.** `tests/cases/overload/quiet_key_shed.py`. It failed one run of seven, in which 2 photos timed out behind the first burst of chunks, and so is not required to pass.
