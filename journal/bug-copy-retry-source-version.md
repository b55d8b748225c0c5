# A retried or slow copy named the wrong version, or none

**Found by** the independent check of request histories, and that of known issues, a model.

**Symptom.** If a retry committed first after the source was overwritten, the first attempt named the old source version
although the new one was copied. A later retry named none. A copy of over 1.6 s had no version IDs at all.

**Cause.** The record of a copy lacked its source version, so each attempt combined its own read with another attempt's
receipt. The early 200 was sent before the commit, which assigns the version ID.

**Fix.** The record holds the source version. If either bucket is versioned, the early 200 waits for 26.6 s.
`bug-slow-copy-lacks-version-id.md` covers longer copies.

**Cost.** A copy in a versioned bucket can be silent for 26.6 s. Format 5 has a new receipt.

**Tests.** `tests/cases/history/copy_retry_source_version.py`, `tests/cases/known/slow_copy_lacks_version_id.py`,
`tests/cases/clients/small_wrong_answers.py`.
