# Short SSE-C content was recovered from index files without its key

**Found by** the independent check of known issues, a model.

**Symptom.** Trying 10,000 values recovered a PIN that was stored with SSE-C, from an index directory or a backup.

**Cause.** A request's fingerprint for older formats was an unkeyed hash of the content's MD5, and was logged. A
completion's fingerprint hashed the checksums of the plaintext.

**Fix.** Every logged fingerprint of an SSE-C write includes the customer key, and that of a completion omits the
checksums.

**Cost.** Rows, logs and backups that 0.4.0 wrote keep their digests until the object is written again and those files
are replaced.

**Tests.** `tests/cases/known/sse_c_digests_in_index_files.py`.
