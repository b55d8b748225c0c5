# Concurrent DeleteObjects exceeded the memory budget

**Found by** the independent checks of access, history and overload, all models.

**Symptom.** 500 clients that deleted 1,000 keys per request took a gateway with a budget of 1 GiB to 2.9 GiB. Answers took up to 11 s,
and up to half of another access key's PUTs were refused.

**Cause.** A request started all of its deletions in one poll. They took about 5.5 MiB, for one admission slot and no reservation.

**Fix.** A batch takes a slot for each 16 keys that its length can hold. Before it is parsed, it reserves the memory of its deletions and
its response from a pool of its own. In the documents' pool, the waiting documents could have held the memory that they waited for.
It lets other tasks run after each 32 keys. The same load then peaked at 128 MiB, with answers within 1.1 s and no refused PUT.

**Cost.** The pool takes a sixteenth of the memory for bodies from uploads. A budget of 1 GiB runs about six full batches at once,
and one that waits for 1 s gets `SlowDown`.

**Test.** `test_concurrent_batch_deletions` in `tests/gateway/test_held_memory.py`.
