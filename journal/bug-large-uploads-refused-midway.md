# Large PUTs and copies were refused midway on slow disks

**Found by** the independent check of overload, a model.

**Symptom.** Of 8 clients that each sent 256 MiB to disks of 25 MB/s, as few as one finished in 30 s. A lone PUT at 5 MB/s failed every time, and a lone copy at 12 MB/s mostly.

**Cause.** Every upload started 8 chunks at once, each with its deadline running. One chunk that waited 1 s for slots, or whose write timed out behind
its own siblings, failed the whole upload.

**Fix.** An upload starts with 2 chunks in flight, or with [one](bug-lone-upload-on-few-slow-disks.md), adds one for each that meets no queue, and halves the number otherwise. A chunk waits for slots while the cluster stores others, and
a write that busy storage nodes did not complete is repeated. New requests pass a waiting chunk for at most 500 ms, and not at all while the gate is shedding.
A first chunk still waits only 1 s. Without that limit, too many heads passed while their bodies were on the way, and uploads of 8 MiB took 16 s in a lasting overload.
A copy waits likewise behind other reads, but retries a failed one for only 1.5 s: an independent tester, a model, saw the first version hang for 30 s. The 8 uploads then finished in 19 s and 8 attempts, where the disks need 16 s.

**Cost.** An upload needs two round trips of chunks to reach its full speed. That was not measured.

**Tests.** `test_concurrent_large_uploads_share_slow_disks` and `test_lone_upload_completes_on_very_slow_disks` in `tests/gateway/test_running_uploads.py`, `tests/cases/overload/single_copy_refused.py` and `tests/cases/storage/copy_hangs_on_unreadable_source.py`.
