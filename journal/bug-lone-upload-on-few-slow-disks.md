# A lone upload was refused every time on few slow disks

**Found by** an independent tester, a model.

**Symptom.** A PUT of 32 MiB to an idle cluster of 3 or 4 storage nodes at 5 MB/s got `SlowDown` in every attempt.

**Cause.** An upload started with two chunks. With so few nodes each disk gets a copy of both, so neither was stored within 1.5 s, and without any progress neither was retried.

**Fix.** An upload starts with one chunk, unless the gateway has stored over 16 MiB in the last 0.7 s. It adds one only after a chunk that took at most 600 ms.

**Cost.** On an idle gateway, an upload of several chunks takes one more write's latency. With writes of over 600 ms it has one chunk in flight. Neither was measured.

**Test.** `test_lone_upload_completes_on_few_slow_disks` in `tests/gateway/test_running_uploads.py`.
