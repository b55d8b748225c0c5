# `If-Range` with a date mixed two versions, and a completion ignored its checksum's algorithm

**Found by** the independent check of clients, a model.

**Symptom.** After an overwrite within one second, a resumed download got 206 from the new object. A completion accepted
a CRC32C that equalled the upload's CRC32.

**Cause.** A date was used as a strong validator, although it has whole seconds. The parser of a completion kept a
checksum's value and dropped its algorithm.

**Fix.** `If-Range` matches only an ETag, so a date gets the whole object. A completion compares the algorithm too, for
the object and for each part.

**Cost.** A download that resumes by date starts again.

**Tests.** `tests/cases/clients/small_wrong_answers.py`.
