# Downloads that made progress ended early after an overwrite

**Found by** the independent check of the known issues, a model.

**Symptom.** 38 of 40 slow downloads of 4 MiB through a gateway with 300 MiB got 200 and ended early after their objects were overwritten. So did a large one, once
`--download-grace` had passed. No wrong byte was sent.

**Cause.** Nothing told reclamation about running downloads. A deleted blob was kept for a fixed time. An inline chunk was not kept at all, although
a gateway that is short of memory reads it in many windows.

**Fix.** Before each pass, the cleanup worker asks every gateway which blobs it has been reading for half of the grace, and skips their removal. A download that cannot read
an inline chunk of over 256 KiB at once has the index move it to a blob, which has the grace. Shorter chunks are now read at once while any memory is left for new downloads.
Pinning records on the storage nodes was rejected, because an erasure relies on a collection leaving no dead record.

**What remains.** Erasure and `admin reclaim` still end a download, as they must. `bug-single-chunk-download-cut.md` and `bug-download-cut-at-shutdown.md` have the other cases.

**Cost.** A new log entry, `MoveInlineChunk`, and a new RPC, `ListDownloads`. A moved object takes one more lookup for each GET. A PUT of one chunk of over 256 KiB
takes one more lookup in apply, so that a late duplicate cannot refer to a moved chunk. Neither was measured.

**Tests.** `test_download_outlasts_the_overwrite_of_its_object_and_the_grace` in `tests/gateway/test_running_downloads.py`, and
`moved_inline_chunk_outlasts_its_object_and_gets_no_second_reference` in `crates/index/tests/shard/cleanup.rs`.
