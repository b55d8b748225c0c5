# Wakeups between gateways and storage nodes

**Problem.** Each gateway worker has its own connection to each storage node, so few requests share a send. Waking the
receivers of its sends was 15% of a gateway's profile for thumbnails.

The method is in `zero-copy.md`. Rejected variants were patches, not commits. Compare only within a group of rows.

| Load | Variant | Thousands/s | Gateway, us | Storage, us | Kept |
|---|---|--:|--:|--:|---|
| Thumbnails | Independent placement | 96 (79-111) | 88 | 26 | |
| | Same random choices for 4 ms | 102 (88-110) | 79 | 23 | Yes, with 8 ms |
| Thumbnails, coalesced from 250 frames/s instead of 1,000 | Independent placement | 101 (88-106) | 80 | 23 | No |
| | Same choices for 4 ms | 105 (103-113) | 76 | 22 | No |
| | Same choices for 16 ms | 107 (102-114) | 75 | 22 | No |
| | 4 ms, storage sleeps 0.5 ms before it parks | 104 (102-110) | 74 | 21 | No |
| | 4 ms, `SCHED_BATCH` for all roles | 104 (88-107) | 76 | 21 | No |
| Photos | Write on a blocking thread | 17.4 (16.6-17.8) | 383 | 393 | |
| | Write on the network thread | 17.9 (17.4-18.9) | 376 | 368 | Yes |
| | That, and storage sleeps before it parks | 17.7 (17.3-17.9) | 378 | 373 | No |
| | That, and `SCHED_BATCH` | 17.8 (17.4-18.5) | 381 | 370 | No |
| | That, and the same choices for 4 ms | 18.0 (17.7-18.8) | 371 | 366 | No |
| Photos, two storage threads | Write on a blocking thread | 18.6 (18.0-19.0) | 361 | 378 | |
| | Write on the network thread | 19.1 (18.2-19.3) | 356 | 362 | Yes |

**Shared random choices** send a worker's short replicas to 3 disks at a time instead of all. The ranges of the rates overlap,
but gateway plus storage CPU fell in all three comparisons (the third, on the shared VM: 150 to 139 us). The price is less even
placement in the short term: applied to every chunk, 200 nodes got 84 to 210 of 30,000 appends, against about 125 to 195.
So it applies only to replicas of up to 24 KiB, on a worker that writes 2,000 or more per second.
After later gateway changes, that form gained less: 106 to 102 us and no clear throughput (eight seconds each). At 100,000
thumbnails/s it lowered the p50 from 46 to 42 ms and the p99 from 70 to 60 (six each). Coalescing reads gained nothing (43.7
against 44.1 thousand GET/s).

**Writing on the network thread** had been rejected on the shared VM (`group-commit.md`). For `O_DIRECT`, only the copy into the
aligned buffer moves there: 995 to 950 us at 1,000 photos/s on a busy ext4 disk, which is within the noise.

**One wakeup per chunk** (03bb153) collects responses on the connections' tasks, and wakes the chunk's task for the last one or for a
failure. Gateway CPU fell from 544 to 482 us per photo and from 133 to 118 per thumbnail, in only one pair of runs each on the shared VM.

**Skipping the cache of recent writes** on tmpfs (40a10a7) seemed to save 6% of storage CPU on the shared VM. On the quiet one
it saved nothing (368 against 369 us), and was removed.

**Latency.** At 10,000 photos/s the p50 is 30.8 ms. Without coalescing it was 31.2, and with the lower threshold 32.5, which is why
that was rejected. Preferring the disks whose running sync is oldest should shorten the wait for the next one, but gave 30.7 and 30.8.
A later cluster with two storage threads had a p50 of 32.1 ms at 9,000 photos/s.
