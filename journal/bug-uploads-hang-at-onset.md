# Uploads hung at the onset of an overload

**Found by** a developer, a model, while measuring [the fix that stopped cutting running uploads](bug-running-uploads-cut-for-memory.md).

**Symptom.** 200 clients each started a PUT of 3 MB, at a gateway with a budget of 256 MiB and six disks of 10 MB/s. The admitted ones took up to 14 s, and
21 s if the bodies followed their heads by 100 ms. With 8 MiB and a budget of 4 GiB, a `SlowDown` took up to 3.4 s.

**Cause.** An upload was admitted on 16 KiB of memory, and then waited for the rest for as long as the cluster stored anything. And a gate's limit starts
at 128 MiB and falls only after slow requests have completed, so the first chunks timed out in the disks' queues and were written again.

**Fix.** Two bounds apply before the gate has measured anything (`transfer/forecast.rs` and `throughput.rs`).
A new upload needs room for its first chunk, beside what the admitted clients will send in 2 s at their measured rates. Slow and paused clients count as nothing.
It waits for that before its body, or [once its client proves to be fast](bug-uploads-wait-behind-slow-clients.md). Large chunks go to the disks only within a window of 16 MiB, or of what those stored in the last 0.7 s.
A first chunk that has not entered the window after 1 s, or 1.3 s if more follow, is refused. The same bursts were then answered within 1.8 s. Uploads of 8 MiB, which have two chunks, were refused within 1.8 s or stored within 3.9 s.

**What was rejected.** Charging every head for its whole chunk would refuse hundreds of paused or slow clients that the gateway can serve. A fixed deadline for the waits for memory would cut running uploads again.

**Cost.** A gateway that has stored little so far refuses more. With 256 MiB and fast disks, 100 clients of 1 MB/s that started together got 241 refusals in 12 s and stored 339 objects, against none and 400.
With syncs of 100 ms, 30 clients that started 8 MiB uploads together got 7 refusals, against none. Each is one run on a busy machine.

**Limit.** Clients that have begun their bodies are never cut. If many pause and then all resume at once, they share the disks, and so take as long as those need for their bytes.
`test_paused_uploads_that_resume_together_are_answered_within_two_seconds` shows that, and is expected to fail.

**Test.** `test_onset_of_an_overload_is_answered_within_two_seconds` in `tests/gateway/test_running_uploads.py`.
