# Where the time of a photo cycle goes

**This is not the full size.** No cluster of machines was available, so 8 storage nodes, 3 index nodes and 2 gateways shared 16 cores of one
AMD EPYC (family 26) virtual machine, with tmpfs and syncs delayed by 2-10 ms. The full size is 60 storage machines and 120,000 cycles per second.
Each column is one run of a1b3eaa9, with the access log on, at most 0.1% steal, and two functional tests running beside it (more in the last seconds of the second run). No answer was wrong.

```sh
python3 scripts/benchmark breakdown --rate 3900
python3 scripts/benchmark breakdown --rate 6000 --duration-seconds 30
```

| | 3,900 cycles/s: holds | 6,000 cycles/s: 4.6% miss 100 ms |
|---|--:|--:|
| **Time, beside the limit** | | |
| Cycles; their schedule; the last answer | 234,000; 60 s; 60.9 s | 180,000; 30 s; 30.9 s |
| Least time on 16 cores | 21.9 s | 16.9 s |
| CPU per cycle; its ratio to the floor of 1.50 ms | 3.08 ms; 2.1 | 2.43 ms; 1.6 |
| Median PUT at the client; its ratio to the floor of 15 ms | 40 ms; 2.7 | 61 ms; 4.1 |
| **When half, 90% and all had finished, s** | | |
| Preload of 60,000 photos: 8 disks | 5.73; 5.75; 5.75 | 5.83; 5.84; 5.84 |
| Preload: 32 shards | 5.74; 5.75; 5.75 | 5.83; 5.83; 5.84 |
| Cycles: disks | 59.99; 60.00; 60.00 | 30.04; 30.06; 30.06 |
| Cycles: shards, which also serve the delayed read-backs | 60.84; 60.88; 60.89 | 30.91; 30.94; 30.95 |
| **Requests in the gateway, ms: typical; slowest 1%** | | |
| PUT | 37.6; 65.5 | 54.9; 143.1 |
| - receiving the body | 0.1; 2.7 | 0.1; 0.6 |
| - waiting for six fragments | 20.7; 40.9 | 32.3; 91.8 |
| - - of that, the last disk's own sync | 9.2; 17.7 | 11.8; 15.4 |
| - waiting for the index commit | 16.7; 21.9 | 22.5; 50.5 |
| GET | 8.2; 23.4 | 15.1; 93.4 |
| - index lookup | 4.7; 13.2 | 8.6; 46.4 |
| - reading fragments | 3.3; 10.0 | 6.3; 46.7 |
| DELETE, all of it the index commit | 16.3; 28.7 | 22.0; 67.8 |
| **Nodes during the cycles: gateways; storage; index** | | |
| Cores computing | 2.9; 1.5; 2.1 | 3.8; 1.6; 2.1 |
| Cores in the kernel: sending, receiving and file I/O | 2.2; 2.8; 0.6 | 2.9; 3.8; 0.5 |
| Threads waiting for a core | 0.4; 1.3; 0.5 | 1.8; 3.6; 1.8 |
| Share of the time in a sync: storage; index disks | 92%; 98% | 91%; 98% |
| Share of the 16 cores that no node used | 25% | 9% |

**The limits.** The CPU floor is from an earlier [model](cpu-floor.md) that does only one cycle's sockets, file writes, encryption, checksums and parity, plus the product's
index: 1.50 ms on saturated cores of the same family. It was not measured again. The latency floor is calculated for idle disks: the slowest of six
syncs has a mean of 8.9 ms, and the second of three 6 ms. No limit was derived for the preload.

**The method.** *Typical* is the mean of the middle tenth by duration. A disk or shard has finished with the last request whose log line names it.
Node times cover the whole phase, since the time after the 90% is under 20 ms. The kernel's time was not split into sockets and files.

**Why the last were last.**
- There is no long tail among the nodes: every object uses six of the eight disks, and keys spread evenly over the shards.
- At 3,900/s, requests mostly wait for syncs. The disks are nearly always in one, so a request waits out the running sync and then its own, twice.
  The slowest PUTs occur in 58 of 60 seconds. Their last disk's sync took 17.7 ms, more than one injected delay, so it probably queued behind another
  sync. No disk was last in over 20% of them, against an even share of 12.5%.
- At 6,000/s, the cores are the limit. The slowest PUTs fall in 15 of 31 seconds, their sync is no longer, and GETs, which need no sync, slow down as much.
  Seven threads wait for a core on average. The largest single use is the storage nodes' kernel time.

**What stands in the way.** Throughput needs less work per cycle, first in the storage nodes' kernel time. Latency needs fewer than two sequential syncs.
Nothing was tuned: this release has only fixes.
