# A scrub verified the page cache

**Found by** the independent check of storage (testers are models).

**Symptom.** 31 records were corrupt on the device, and `scrub` and `fsck` found none.

**Cause.** Both read through the cache.

**Fix.** Scans and verifications use direct I/O.

**Cost.** Their reads always reach the device; not measured.

**Test.** `scrub_reads_page_cache` in `tests/privileged/test_storage_cases.py`.
