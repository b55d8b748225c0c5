# Baseline

The tag `baseline` is commit `88f0ef1d40bac311585219e3754f916b0d68b301`: the first version that runs
the whole write path on separate processes. It stores three copies, hashes each body alone, and has no
hedging or admission control. Later versions are measured against it.

## Figures

Reference setup (`docs/performance.md`), `scripts/measure.py`, 2 s of warm-up and 4 s of measurement,
three runs per rate, each on a new cluster.

| Load | p50 ms | p99 ms | CPU per PUT, µs (gateway + storage + index) |
|---|---|---|---|
| 5,000 photos/s | 34.3-34.8 | 46-47 | 2,071-2,133 (1,050 + 700 + 350) |
| 8,000 photos/s | 54-90 | 89, 112, 156 | 1,860-1,902 (960 + 690 + 230) |
| 10,000 photos/s | 655-860 | 782-1,188 | 1,716-1,822 |
| 7,000 photos/s, read back | 578-635 | 766-844 | 2,488-2,509 |
| 70,000 thumbnails/s | 58-65 | 93, 102, 104 | 221-223 (136 + 30 + 56) |
| 85,000 thumbnails/s | 95-219 | 191-399 | 188-195 |

| Target row | Baseline | Target |
|---|---|---|
| Photo goodput | between 5,000 and 8,000/s; 8,000 held in one run of three | 20,000/s |
| Photo goodput with read-back | below 7,000/s; its CPU cost limits it to about 6,400/s | 15,000/s |
| Thumbnail goodput | just below 70,000/s, which held in one run of three | 100,000/s |
| CPU per photo / thumbnail | 1.87 ms / 0.22 ms | 0.6 / 0.13 ms |
| Latency at 5,000 photos/s | p50 35 ms, p99 47 ms | 29 / 42 ms at half of goodput |

With 1,000 closed-loop uploaders of 4 KiB and read-back, there was no error and no wrong answer in
79,056 PUTs. One data sync covered 61 appends on average, and one Raft log sync 146 index entries.

## What the first measurements got wrong

The first photo runs showed 1.7-3.3 ms of storage CPU per photo, and 4,000/s did not hold. The cause was
outside the program: the virtual machine returns freed pages to its host, so each new tmpfs page was
a fault in the hypervisor. After touching and freeing as much memory as the run writes, storage cost
0.62-0.70 ms. `measure.py` therefore warms memory first, for peers too.

## Departures from the first design

- **A `runtime` crate** holds the injectable network, wall clock, randomness and blocking executor.
  Monotonic time is Tokio's, which a simulation can pause, so no clock parameter is threaded through.
- **Chunk rows never move.** They are keyed by blob ID, and completing an upload only marks the blob
  as committed. The alternative, moving part rows into the object row, lets a collector miss a
  reference between two reads.
- **Cluster creation is an explicit command.** A node that bootstraps itself from a peer list cannot
  tell a new cluster from its own wiped disk.
- **The request table is keyed by epoch** (logged time divided by the retention). Expiry is one range
  deletion and needs no second index, at the price of a second filter lookup per write.
