# One `aws s3 cp` fails on an idle cluster with few slow disks

**Found by** an independent tester, a model.

**Symptom.** On 3 storage nodes at 5 to 15 MB/s, a copy of 80 MiB with the AWS CLI's defaults failed in 8 of 8 runs: a part got `SlowDown` in each of its 3 attempts.
It completes with `max_concurrent_requests = 1`. 0.4.0 fails too. No answer is wrong.

**Cause.** The CLI sends 10 parts at once, and a gateway admits each as a new upload. The write window lets `MIN_WRITE_WINDOW_LENGTH` (16 MiB) pass, of which each
of the 3 disks gets a copy. At 10 MB/s that takes 1.7 s, which exceeds the timeout. [The fix for a lone upload](bug-lone-upload-on-few-slow-disks.md) does not cover several.
Besides, the disks need over 8 s for the file, and a part waits at most 1.3 s in each attempt.

**Fix.** None. Three changes were tried, each in 3 runs of the case on a machine that was short of CPU. Without a change, 0 of 10 runs completed.

| Change | Completed |
|---|---|
| A minimum window of 4 MiB, which is one chunk | 0 |
| A minimum that falls with each write that times out, and rises with each that takes at most 600 ms | 0 |
| A minimum of 4 MiB, and a first chunk that waits for as long as others are stored | 2 |

The last one gives up the refusal within 2 s, and such a wait [has made uploads take 16 s](bug-large-uploads-refused-midway.md) in a lasting overload. The tests of overload were not run with any of them.

**Test.** `tests/cases/clients/cli_upload_on_slow_disks.py`, an expected failure.
