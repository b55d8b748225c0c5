# Running uploads were cut for memory while new ones were admitted

**Found by** the independent checks of history and overload, models.

**Symptom.** 300 clients uploaded 8 MiB objects to a gateway with a budget of 256 MiB. Up to 814 uploads got "no free memory" in the middle of
their bodies, and 0-5 objects were stored in 15 s. `test_paused_uploaders_free_their_memory_and_can_continue` failed now and then on slow disks.

**Cause.** A new upload needed only one block of 16 KiB, so nothing bounded the running ones. Each later block, each slot and the memory for
fragments had a fixed timeout, however steadily the queue moved. An upload also kept its slots while it waited for memory, which only chunks with slots could free.

**Fix.** An upload that has waited for memory, or has several chunks, waits in every queue until the cluster has stored no chunk at all for 1.5 s. It gives up its slots while
it waits for memory. Its first block is part of its connection's allowance. New uploads are refused before their bodies while the waiting ones
need three times the pool for their next chunks. That measure does not depend on the disks' speed, so a burst is absorbed on any disks. The same load then stored 153 objects, and cut none.

**Cost.** Under overload an admitted upload can take longer than 2 s after its last byte, and then succeeds. A running chunk keeps its plaintext until it is synced.

**Tests.** `test_overload_refuses_new_uploads_and_completes_admitted_ones` and `test_paused_uploads_continue_on_slow_disks` in `tests/gateway/test_running_uploads.py`.
