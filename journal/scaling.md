# Measuring on separate machines

**Problem.** The first runs on separate machines measured the test network instead of the store. Its tunnel
carries about 100,000 packets/s and 250 MB/s per machine.

| Arrangement | Result | Limit |
|---|---|---|
| One client machine, 24-byte objects | 45,000 PUT/s, slowest 25 s; gateways answered in 19 ms on average | the client's tunnel dropped packets |
| 20 client machines, 40 gateways, photos | 5,321, 10,558, 19,864 and 24,944/s at 8, 16, 32 and 60 nodes | 255 MB/s per client |
| A generator on each of 60 gateways, 2,400 uploaders | 31,564 photos/s | too few uploaders |
| The same with 6,000 uploaders | 43,585/s, and 47,850/s on a later commit | the storage nodes' links |

The last arrangement is the one in `docs/scaling.md`. It keeps the uploaders' own traffic off the network, except for
read-backs.

**Wrong guess.** At 120,000 PUT/s with read-back, an index commit took 40 ms and the index nodes' one network thread
looked saturated. With `--threads 3`, p99 at the peak was 128-136 ms against 124-136 ms. The tunnel's
processes used more than a core on each index node.

**A mistimed fault.** The first run that killed a storage node and an index leader did so two seconds before the
peak: 4 KiB, no failure, p99 263 ms in the worst second, slowest PUT 684 ms. It was repeated at the peak with 16 KiB.

## One host

`scripts/scaling.py storage 8 60` had given 87% of linear on 8 busy cores. The wrong guess was that five
uploaders per node leave disks idle. With the same script and placement on 32 idle cores (commits c7d84a1 and 7137bf3):

| Storage nodes | Photos/s | Of the disks' limit | Of linear |
|--:|--:|--:|--:|
| 8 | 228, 228, 229 | 88% | 100% |
| 16 | 455 | 87% | 100% |
| 32 | 935 | 90% | 102% |
| 60 | 1,812, 1,842, 1,891 | 93-97% | 106-110% |

## Doubling the cluster

`scripts/measure_maintenance.py double --rate 10000 --duration-seconds 14 --warm-gibibytes 58
"--other-load=--rate=1000 --duration-seconds=6"` adds 8 storage nodes, 3 index nodes and 2 gateways to the
reference setup, on the same 16 cores. The new gateways get 1,000 more photos/s. One run each:

| Commit | Photos/s | Failed | p99 in the worst second | First new node at 90% of its share | Replicas balanced |
|---|--:|--:|--:|--:|--:|
| c7d84a1 | 7,000 | 0 | 45 ms | 1.3 s | 6.1 s |
| 7137bf3 | 10,000 | 0 | 58 ms | 1.3 s | 5.5 s |

**The 19 s PUT.** That 16 KiB run had one PUT 19 s behind its schedule, although no gateway took over 2.05 s. The
generator now times each attempt from sending too, and sends only read-backs over the network. In the repeat (59ac901), the
slowest PUT answer took 0.78 s, and the slowest read-back 13.9 s; without kills it took 14.6 s, so the kills are
not the cause. No request of 11.7 million spent over 1.03 s in a gateway's handler. The kernels counted as many as
1,744 retransmission timeouts on one machine. With 4 KiB, the median machine had none and nothing took over 0.85 s.
So the tunnel drops packets when a gateway's link is full, and TCP's backoff holds the generator's connections.

## Build settings that gained nothing

Thumbnails in a closed loop on 8 cores, three alternating runs, PUT/s:

| Build | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Thin LTO (kept) | 52,877 | 42,985 | 40,947 |
| Fat LTO, one codegen unit | 52,196 | 43,112 | 38,802 |
| mimalloc 2 instead of the per-worker block cache | 47,968 | 37,930 | 37,140 |
