# Sse c digests in index files

**Found by** the independent check of known, a model.

**Symptom.** Short SSE-C content is recovered from an index directory or a backup, without its key.

**Fix** (fixed for new writes). No unkeyed digest of SSE-C content is logged or stored. Rows and backups of 0.4.0 keep
theirs.

**Test.** `tests/cases/known/sse_c_digests_in_index_files.py`.
