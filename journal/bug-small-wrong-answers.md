# Small wrong answers

**Found by** the independent check of clients, a model.

**Symptom.** `If-Range` with a date mixes two versions. A completion ignores its checksum's algorithm.

**Fix** (fixed). `If-Range` with a date returns the whole object. Completions check the checksum's algorithm.

**Test.** `tests/cases/clients/small_wrong_answers.py`.
