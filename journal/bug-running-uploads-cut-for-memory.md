# Running uploads were cut for memory while new ones were admitted

**Found by** the independent checks of history and overload, models.

**Symptom.** 300 clients uploaded 8 MiB objects to a gateway with a budget of 256 MiB. Up to 814 uploads got "no free memory" in the middle of
their bodies, and 0-5 objects were stored in 15 s. `test_paused_uploaders_free_their_memory_and_can_continue` failed now and then on slow disks.

**Cause.** A new upload needed only one block of 16 KiB, so nothing bounded the running ones. Each later block, each slot and the memory for
fragments had a fixed timeout, however steadily the queue moved. An upload also kept its slots while it waited for memory, which only chunks with slots could free.

**Fix.** An upload that has waited for memory, or has several chunks, waits in every queue until the cluster has stored no chunk at all for 1.5 s. It gives up its slots while
it waits for memory. If no memory is free, its connection's allowance pays for a first block of 4 KiB. For 1 s the waiting uploads may need three times the pool, which absorbs a burst on any disks.
After that, new uploads are refused before their bodies unless that backlog is short. The first version had no such time limit: it stored 153 objects under the same load, and cut none,
but in a lasting overload it admitted nearly every client, and photos took 2.5 s.

**Cost.** Too many uploads were admitted at the onset of an overload, which is [fixed separately](bug-uploads-hang-at-onset.md). A running chunk keeps its plaintext until it is synced.

**Tests.** `test_overload_refuses_new_uploads_and_completes_admitted_ones`, `test_lasting_overload_is_refused_and_not_queued` and `test_paused_uploads_continue_on_slow_disks` in `tests/gateway/test_running_uploads.py`.
