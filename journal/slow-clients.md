# Slow clients and memory

**Problem.** The gateway reserved a whole chunk after its first 8 KiB, and took memory back from clients slower than
512 KiB/s. On an idle cluster, 750 of 2,000 phones that sent 200 KB in a second were refused, and 85 of 200 viewers at
256 KiB/s were cut after `200 OK`. Slowness had been treated as the fault, when it is the normal load.

## Uploads

Memory is now reserved in blocks as bytes arrive. While partial chunks fill over half of the pool, an upload that has
taken 200 ms stores what it has as a shorter chunk. The length at which it does so halves with each further 1/64 of
the pool, so only the longest are split, and no count of uploads or central choice of victims is needed.

| Option | Why not |
|---|---|
| One buffer that doubles | Up to twice the bytes, and reallocations in many size classes. Blocks cost one copy. |
| Always use blocks | A fast photo would pay that copy. So a chunk is one block while partial chunks fill under a quarter of the pool, and a slow one gives its spare capacity back later. |
| Split whenever a reservation fails | When memory is full of fragments in flight, that makes tiny chunks and more work. The upload waits instead. |
| Wake paused uploads by a notification | A timeout of 200 ms on each read does the same, and rarely fires for a client that is sending. |
| Spill to a local disk | A gateway has none, and it would write each byte once more. |

These were decided by reasoning, not measured against each other. New transfers, running ones and fragments may fill
a pool to 11, 13 and 16 sixteenths, so bytes that are in the pool can always leave it. Fragments used to be an
estimate; now they are reserved.

## Downloads

Bytes that were handed to a connection cannot be taken back, so the window has to shrink before memory is short.

- **Whole fragments.** With chunks of format 2, a window of 100 KB reads 750 KB. 5-7 of 205 viewers were refused with a
  budget of 640 MiB. Sealed chunks are read in segments of 16 KiB, and none was refused. Old chunks keep the
  amplification under pressure.
- **A wrong base.** The first rule was 1/512 of the pool's free bytes. With the default budget that is 1 MiB until after
  new downloads are refused: 2,000 viewers got 8,552 refusals. The window is now 1/2,048 of what is left for new
  transfers.
- **Photos stay one read** until the pool is 7/16 full, or a high rate of fast GETs would split each into several.

## Verifying old objects

A chunk of format 1 or 2 has no digest. Hashing every download of a large object would cap it at MD5's 0.6 GB/s, so
hashing starts at the first window that was decoded without a spare fragment, and reads the earlier bytes again.

## Measurements

`scripts/slow_clients.py --server-cpus 20-27 --client-cpus 28-31`: eight server cores of a busy shared machine, one
gateway, 8-14 s per run. A fast client with another key sends 100 PUT/s. groupstore uses HTTPS, and MinIO 2025-01-20 does
not. Runs before the last fixes in [admission.md](admission.md) had more refusals.

| Load | groupstore: refused; fast client's p99; peak RSS | MinIO: refused; fast client's p99; peak RSS |
|---|---|---|
| 15,000 photos of 4 s | **Missed:** 31,707 refused, with an earlier limit controller. Not repeated; 3,750 PUT/s need more cores. | Not run |
| 7,500 photos of 4 s | None; 81 ms; 2,170 MiB | None, but 136/s completed; 11 s; 12,941 MiB |
| 2,000 uploads of 3 MB | **Missed:** 273 of 2,263; 1,450 ms; 5,846 MiB | None; 7.8 s, and 30% not sent; 17,496 MiB |
| 2,000 downloads | None; 47 ms; 1,494 MiB | None; 78 ms; 2,205 MiB |
| 2 GiB budget: 5,001 photos | None; 74 ms; 958 MiB. Another run had index timeouts and 12,306 refusals. | |
| 2 GiB budget: 667 uploads | None; 101 ms; 926 MiB | |
| 2 GiB budget: 667 downloads | None; 29 ms; 644 MiB | |

In the miss with 2,000 uploads, zeroing new pages was 32% of the gateway's profile, and MD5 25%. The uploads had started
on two workers, which were saturated when they ended. A running transfer cannot move to another worker.

## Moving a running transfer

A connection used to change its worker only between requests. Now its task checks its assignment at every poll, and is
spawned again on the other worker. The socket is registered there at its next use, while timers and calls in flight
wake it from the old one. That took less code than moving between requests.

One run each, on the same 8 cores, with the [new TLS path](gateway-cycle.md):

| Load | Refused | Fast client's p99 | Peak RSS |
|---|--:|--:|--:|
| 10,500 photos of 4 s | None | 73 ms | 2,656 MiB |
| 2,000 uploads of 3 MB | None | 102 ms | 4,535 MiB |
| 10,500 forms of 4 s, with only 6 GiB of memory warmed | 6,882 | 733 ms | 2,468 MiB |
| The same with 24 GiB warmed, on a later build | None | 96 ms | 1,680 MiB |
| 15,000 photos of 4 s, likewise | None | 143 ms | 2,856 MiB |

In the run with refusals, half of the gateway's time went to first touches of the virtual machine's memory.

A slow photo cost 1,760 us, mostly in wakeups: one for each of its 13 TLS records, and one for the 200 ms timeout between
any two. While partial chunks fill under half of the pool, that timeout is now 2 s. Two gateways side by side, in both
positions, took 1,705 and 1,659 us against 1,788 and 1,753. `SO_RCVLOWAT` would save most of the other wakeups, but moves
the bytes into kernel memory, outside the budget, and was not tried.

## Freed memory in a small budget

A gateway with a budget of 256 MiB reached 257 MiB in the test of paused uploaders. Its pools held at most 110 MiB, and an idle gateway takes 50. The rest
was memory that mimalloc keeps for a second after it is freed.

| Build | Peak, MiB | Runs | Kept |
|---|--:|--:|---|
| 0.3.0 | 226-258 | 4 | |
| Before, besides the failure | 219-228 | 6 | |
| Smaller pools: 48 MiB and an eighth are unassigned | 177-197 | 12 | No: a resumed upload was refused, and the XML limit of the smallest budget halved |
| No purge delay | 166-186 | 13 | Below 512 MiB |

The peak was at most 50 MiB plus 1.9 times the upload pool, which fits a budget of about 300 MiB or more. Larger budgets keep the delay, because every purged page
must be faulted in again. That cost was not measured.

## Waits for memory that add up

Beside 200 paused uploads, a fast one was often refused after 1 s. It got each block after a short wait, but stayed below the length at which a chunk is stored early,
so its waits shared one timeout. Now an upload that has used 500 ms of its timeout stores its prefix, and so gets a new one.

With disks capped at 25 MB/s, 4 of 8 such PUTs failed before, and 3 of 8 beside them afterward; a later series had 0 of 8. The remaining ones probably wait too long for their first block.
Two other changes showed no clear gain, and were not kept: storing every chunk of 256 KiB while anything waits, and letting new uploads go before those that have already waited.
