# `reclaim` takes minutes on nearly full disks under load

**Open.** It delays the command, and loses nothing.

**Found by** a tester of the operator's tools, a model. Another model repeated it.

**How it showed.** Four storage nodes had full disks of 64 MiB, with about 30 groups of 2 MiB each. Three clients wrote, copied and deleted objects.

| Condition | Seconds for `admin reclaim` |
|---|---|
| Full disks, with the load | 62, 68, and unfinished after 154. The tester saw 94, and unfinished after 120. |
| The same groups and load, after the file systems grew to 256 MiB | 36, 36 |
| Full disks, without the load | 10 |

`admin erase` took 26 s in one run on full disks with the load. The host was overloaded in all runs.

**Probable cause,** from the code and the metrics. A disk runs one audit at a time, and under load each waits about a second for the index archive.
On a nearly full disk, `find_audit` in `crates/maintenance/src/disk/policy.rs` takes `Queue::Uncollected` before the requested groups.
Such a disk seals a group every few seconds, and each new group enters that queue. One disk finished over 60 collections during a pass over its 30 groups.

**Fix left to try.** Take the two queues of requested groups first. That delays the removal of what failed PUTs left in new groups, while a pass runs.

**Test.** `tests/cases/known/reclaim_is_slow_on_full_disks.py`, an expected failure that depends on timing. It exceeded its 40 s in 5 of 5 runs, and took 16 s without the load.
