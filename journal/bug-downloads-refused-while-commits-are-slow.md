# Downloads were refused while the index's syncs were slow

**Found by** an independent tester, a model, in the fix of `bug-single-chunk-download-cut.md`. It was never released.

**Symptom.** With index syncs of 700 ms and many slow downloads, 78 of 80 GETs of 3 MB got `SlowDown` for lack of memory.

**Cause.** A download waited only 500 ms for `ProtectChunk`, and then took memory for its whole chunk. Slow clients kept that memory, so the next ones got neither.

**Fix.** After 500 ms the download reads its first window, and then waits for the commit until its request's deadline. It holds the whole chunk only if the index refuses.

**Cost.** On a gateway that is short of memory, such a GET takes as long as a commit, and gets `SlowDown` while its shard commits nothing within 1.5 s.

**Test.** `test_downloads_beyond_the_memory_start_while_commits_are_slow` in `tests/gateway/test_running_downloads.py`.
