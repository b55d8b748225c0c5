# Storage nodes whose disk bandwidth is the bottleneck

**Problem.** With six disks capped at 20 MB/s, 32 photo uploaders completed 1,040 PUTs in 4 s, and 2,000 uploaders
almost none. One write took up to 32 MiB from the queue, which is 1.6 s, so its appends expired before their sync.
A node with a budget of 64 MiB also reached 109-134 MiB of RSS.

Shared VM (see `group-commit.md`), 2,000 uploaders with two retries, 4 s, alternating runs, and a gateway whose
concurrency limit never fell below 1,024:

| Storage node | Successes, 1 GiB budget | Peak RSS, MiB | Successes, 256 MiB budget | Peak RSS, MiB |
|---|--:|--:|--:|--:|
| Writes of up to 32 MiB | 22; 50; 0 | 343 | | |
| **Writes of up to 4 MiB** | 686; 539 | 279 | 465; 2; 352; 177; 454; 137; 256 | 139-148 |
| Also correlated refusals | 533 | 601 | 407; 389; 203 | 261-264 |
| Also **a copy of each payload in a backlog** | 564 | 265 | 193; 190; 390 | 126-133 |

- **The write cap** does not cap a batch, because writes continue during a sync.
- **Correlated refusals** gave each blob a queue limit derived from its ID, so that six full disks would refuse the
  same PUTs. The gain was within the noise. The commit "Refuse the same blobs on every overloaded disk" has them, and
  the next one removes them. Only the gateway can refuse a PUT before any of its fragments is written.
- **The copy** came from that attempt: an accepted fragment keeps its whole receive buffer allocated, including refused
  fragments. A slow disk beside fast ones would do the same, so the copy stays. It starts at an eighth of the queue's limit.
- An idle node has 35 MiB of RSS, and with the cap a budget of 64 MiB still peaked at 81 (69 without huge pages).
  The minimum budget is now 256 MiB per disk.
