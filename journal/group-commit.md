# Group commit

**Problem.** A disk does one sync at a time, in 2-10 ms. One sync per write gives 200 writes/s at 5 ms.

Setups, also for the entries on erasure coding, direct I/O, hedging and placement:

- *Reference*: 8 storage nodes, 3 index nodes and 2 gateways on 16 cores of a quiet EPYC VM, tmpfs,
  2-10 ms syncs, three runs of 3 s.
- *Shared*: the same cluster on 8 cores of a busy VM. Its CPU figures vary by 1.5x between runs, and a run
  that touches fresh memory collapses. One run per figure unless several are listed.

## Baseline

One task per disk drained a bounded queue into one vectored write and one `fdatasync`, with no timer. 1,000
closed-loop uploaders of 4 KiB with read-back and 2-10 ms syncs gave 61 records per data sync.

`cargo run --release -p groupstore-storage --example append_benchmark` runs 1,000 writers of 4 KiB against
one node with 5 ms syncs. A writer waits for the running sync and then its own, so the limit is 100,000/s.

| | Appends/s | Per sync | p50 |
|---|--:|--:|--:|
| Group commit, quiet VM | 88,848; 88,074; 83,742 | 502-516 | 11-12 ms |
| Group commit, shared VM | 50,000-84,000 | | |
| One sync per write, shared VM | 181 | 1 | 3.7 s |

`--sync-latency-ms` sleeps on a thread, because Tokio's timer would add up to 2 ms. A nominal mean of 6 ms
still measures 6.4-6.8 ms. `--disk-bandwidth` caps each disk, so that many nodes fit on one host.

## Timer, batch cap and overlap

The same benchmark on the shared VM while it was slow: thousands of appends/s, three alternating runs of 1 s.
The timer and the missing overlap were one-line patches, not commits.

| Sync | Chosen: no timer, overlap, 32 MiB cap | 4 MiB cap | 1 MiB cap | 1 ms timer | No overlap |
|---|--:|--:|--:|--:|--:|
| 2 ms | 65-69 | 68-74 | 75-81 | 59-62 | 67-76 |
| 5 ms | 50 | 54-57 | 38-39 | 43-51 | 46-53 |
| 10 ms | 40-42 | 40-43 | 21-22 | 36-39 | 32-34 |

- **A timer** raises appends per sync from 500-770 to about 900, and gains no throughput.
- **A cap** limits a disk to cap / sync time. Small caps won only when slow memory, not the sync, was the
  limit; on the quiet VM 4 MiB equals 32 MiB (87-89 against 84-89). Photos need 7.5 MB per 10 ms sync, so the
  cap stays high and only bounds memory.
- **Overlap** writes queued bytes during a sync once there are 256 KiB. It gains 24% at 10 ms, and nothing
  where the write is the limit. At 5,000 photos/s with 10 ms syncs, an append took 29 ms instead of 43 (shared).
  A threshold of 1 MB added 1 ms and saved no CPU. A sync acknowledges only the writes that finished before it
  started, and its failure also fails those that finished since.

## CPU

Storage CPU on the reference setup at saturation is 301-323 us per photo and 22-23 us per thumbnail. At 10,000
photos/s it is 469 us, because each wakeup carries less. In the profile, most of a photo's cost is tmpfs
allocating and filling 4 KiB pages, and about a fifth is wakeups.

| Change | Result | Kept |
|---|---|---|
| Read cached ranges on the network thread (`RWF_NOWAIT`; plain `pread` on tmpfs) | 381 to 207 us per photo GET, p50 10 to 4 ms (shared) | yes |
| One network thread instead of two | 301-309 against 311-323 us per photo, 22 against 23 per thumbnail, GET equal (reference) | no: 4% of one role does not pay for half the headroom for TLS and many disks |
| Write on the network thread, with no thread hop | 377 against 367 us per photo, 29.5 against 31.1 per thumbnail, 8-25x more hedges (shared) | later, see `wakeups.md` |
| Inline record heads, freed on the allocating thread | `malloc` was 7% of the thumbnail profile; the gain was not isolated | yes |

The wrong guess was that `spawn_blocking` dominated writes. Removing the hop altogether gained at most 5%, which
bounds what dedicated I/O threads could gain, so they were not built.

A second profile of photo PUTs put 41-47% of storage CPU in `pwritev`, 14% in `recv`, 6-11% in page faults and 22% in
user space. On the gateway, erasure coding, zeroing and CRCs together were under 4%. None of these attempts was kept
(shared, us per photo, three alternating runs, patches rather than commits):

| Change | Before | After |
|---|--:|--:|
| Poll a read on the connection's task before spawning it (storage, GET) | 279; 247; 238 | 282; 259; 255 |
| One task wakeup per chunk instead of per fragment (gateway, GET) | 437; 396; 384 | 411; 373; 370 |
| The same (gateway, PUT) | 682; 710; 722 | 690; 663; 733 |
| No purging in mimalloc (all roles, PUT) | 1,318; 1,237; 1,331 | 1,278; 1,232; 1,324 |
| One network thread, again (storage, PUT) | 541; 520; 552 | 521; 532; 550 |

The single wakeup saves 5% of a GET's gateway CPU, but a failed fragment is then noticed only when the others have
arrived or the hedge timer fires. A later version also wakes on a failure (`wakeups.md`).
