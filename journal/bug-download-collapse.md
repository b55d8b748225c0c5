# Large downloads livelocked slow disks

**Found by** the independent check of overload, a model.

**Symptom.** Of 32 concurrent downloads of 32 MiB from disks of 25 MB/s, at most 5 finished. The others were cut after 30 s, and
almost every PUT at another gateway was refused.

**Cause.** Each download kept eight reads in flight, which no gate admitted. A storage node gave its device up to 128 MiB of reads,
whatever their deadlines. So every read finished after its timeout, and was sent again.

**Fix.** The reads of running downloads pass a gate of their own, which keeps the cluster's queues at about 150 ms and refuses none.
A storage node gives a device 6 MiB of reads at a time, and drops one that has waited for half of its time.
All 32 downloads then finished in 7 s, for which the disks need 5 s, and none of 125 PUTs was refused.

**Cost.** Downloads wait at the gateway while the cluster's queues are longer. The effect on the peak rate of fast disks was not measured.

**Test.** `test_downloads_share_slow_disks_with_each_other_and_with_uploads` in `tests/gateway/test_overload.py`.
