# Slow downloads of objects from 0.2.0 got other GETs of such objects refused

**Found by** an independent tester, a model, in the fix of `bug-single-chunk-download-cut.md`. It was never released.

**Symptom.** Beside 40 slow downloads of 3 MB at a budget of 512 MiB, 10 of 10 GETs of objects that 0.2.0 had stored got `SlowDown`.

**Cause.** An unsealed chunk stays in its object's row, because only that row's ETag verifies it. So it could not get the download grace, and each download held all of it.

**Fix.** `ProtectChunk` gives such a chunk only a blob row that marks it. The chunk moves to a row of its own when it is released or becomes noncurrent.

**Cost.** One more lookup in apply when an inline chunk is released.

**Tests.** `test_paused_downloads_of_an_unsealed_object_block_no_read` in `tests/gateway/test_running_downloads.py`, and
the two tests of protected chunks in `crates/index/tests/shard/cleanup.rs`.
