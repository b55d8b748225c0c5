# A spike over HTTPS stalled writes

**Found by** the independent check of overload, a model.

**Symptom.** A gateway on one core served 1,891 PUT/s. At three times that rate, with two retries and 12,000 connections, it served 44.

**Cause.** A refused body is still received and decrypted, and each round of a worker took 192 of them or more, whatever they cost.
Refusals filled the core. The gate took the long rounds for cluster latency and lowered its limit, which made more refusals.

**Fix.** Handshakes and refused bodies wait in queues that get a measured share of each round (`gateway/src/server/overhead.rs`).
The `SlowDown` waits with its body for up to 1.7 s, which slows the client down. The same spike then got 1,119 PUT/s of a base rate of 1,828.

**What failed.** The first version closed each connection whose turn had not come after 1.3 s. Its client returned at once, and accepting
and closing those connections took the core: 40-95 PUT/s at the end of the spike. So waiters near their deadline now get a larger share,
and a connection is closed only if that does not suffice.

**Cost.** A saturated gateway refuses after about 1.5 s instead of at once, and the kernel holds the waiting bodies meanwhile.
If refusals need over about 70% of a worker even so, connections are closed, and throughput falls as in the first version.

**Test.** `test_spike_over_https_keeps_writes_going` in `tests/gateway/test_overload.py`.
