# A scrub verified the Raft log in the page cache

**Found by** searching for the mistake of `bug-scrub-reads-cached-archive.md` elsewhere.

**How it showed.** One bit of a log record was changed on an index node's device. `scrub` exited with 0 and kept the file, which the
node would have needed at its next start.

**Cause.** The log was verified through the page cache.

**Fix.** The verification uses direct I/O.

**Cost.** A scrub reads the log from the device.

**Test.** `tests/cases/storage/scrub_reads_cached_log.py`.
