# Hedging

**Problem.** A 4+2 PUT touches six of eight nodes, so one slow node delays most PUTs. The baseline waited 700 ms for it.
A shorter timeout would treat an overloaded cluster as a failed one.

**Design.** An append is repeated on another domain after max(30 ms, 3 x the median over all disks). A read asks for further
fragments after max(15 ms, 3 x the median). Each judgement is relative to other disks:

- A disk is avoided when a later request overtakes it, for 100 ms doubling to 1.6 s, and then gets one request at a time.
  At most a quarter of the disks are avoided for this reason.
- Full queues and expired deadlines never count against a disk.
- Appends and reads have separate health, because slow syncs or a full disk do not slow reads.

**What failed.**

1. With only the quarter limit, three paused nodes of eight failed writes in the deterministic test. The third was never
   avoided, and its hedges exhausted the budget. A disk that completes nothing for 100 ms, while most of the chunk is
   synced, is now stalled: it is always avoided and hedged outside the budget. Without a spare domain, the chunk is
   rewritten with fewer data fragments.
2. A budget of 5% was spent in full at CPU saturation (4,656 hedges for 72,000 appends, with the burst of 1,024), when extra
   work hurts most. It is now 2%; that change's gain was not isolated. While no fragment of a chunk is synced, hedging waits
   eight times longer.

**Result.** Reference setup (see `group-commit.md`), 14,000 photos/s, three runs of 3 s with the fault in the second second.
That build saturated below 18,000/s, so this is over 78% of its capacity. No PUT failed or was refused.

| One storage node | p99, ms | Slowest PUT, ms |
|---|--:|--:|
| Killed | 86; 146; 64 | 174 |
| Paused | 62; 96; 109 | 144 |
| Syncs 100x slower | 209; 119; 133 | 277 |

Five of nine runs miss 100 ms. There was no run without a fault at this rate, so the share of CPU queueing in the misses is
unknown. On virtual time, with 10 ms appends and no CPU limit, no write takes 50 ms with one node paused or 100x slower.
