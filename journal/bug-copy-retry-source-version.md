# Copy retry source version

**Found by** the independent check of history, a model.

**Symptom.** A retried or slow copy names the wrong version, or none.

**Fix** (partly). A copy's record has its source version. In versioned buckets the early 200 waits 26.6 s; a longer copy
(C++ SDK: over 1.6 s) still lacks version IDs.

**Test.** `tests/cases/known/slow_copy_lacks_version_id.py`.
