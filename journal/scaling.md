# Measuring on separate machines

**Problem.** The first runs on separate machines measured the test network instead of the store. Its tunnel
carries about 100,000 packets/s and 250 MB/s per machine.

| Arrangement | Result | Limit |
|---|---|---|
| One client machine, 24-byte objects | 45,000 PUT/s, slowest 25 s; gateways answered in 19 ms on average | the client's tunnel dropped packets |
| 20 client machines, 40 gateways, photos | 5,321, 10,558, 19,864 and 24,944/s at 8, 16, 32 and 60 nodes | 255 MB/s per client |
| A generator on each of 60 gateways, 2,400 uploaders | 31,564 photos/s | too few uploaders |
| The same with 6,000 uploaders | 43,585/s, and 47,850/s on a later commit | the storage nodes' links |

All later runs use the last arrangement. It keeps the uploaders' own traffic off the network, except for
read-backs.

**Wrong guess.** At 120,000 PUT/s with read-back, an index commit took 40 ms and the index nodes' one network thread
looked saturated. With `--threads 3`, p99 at the peak was 128-136 ms against 124-136 ms. The tunnel's
processes used more than a core on each index node.

**A mistimed fault.** The first run that killed a storage node and an index leader did so two seconds before the
peak: 4 KiB, no failure, p99 263 ms in the worst second, slowest PUT 684 ms. It was repeated at the peak with 16 KiB.

## Version 0.2.0: PUTs alone

The same 132 machines as below, at commit 59ac901, without HTTPS or DELETEs. Plain TCP carried 16.5 GB/s.

**Photos**, 200 KiB, in a closed loop of 10 s with about 100 uploaders per storage node. Nodes were added to the
running cluster.

| Storage nodes | PUT/s | Of linear | p99 |
|--:|--:|--:|--:|
| 8 | 7,098 | 100% | 167 ms |
| 16 | 14,347 | 101% | 172 ms |
| 32 | 28,472 | 100% | 171 ms |
| 60 | 52,030 | 98% | 186 ms |

At 60 nodes the fragments make 16.0 GB/s, which is 97% of the network's limit.

**A step from 40,000 to 120,000 PUT/s** for 10 s (`--rate 667 --spike-rate 2000 --connections 500
--duration-seconds 30` per generator). No request failed or was refused, and every read-back matched. 32 KiB is
the largest power of two whose three copies fit the network. "Kills" are SIGKILL of a storage node and of an index
leader at the peak.

| Size | Read back | Kills | p99 per second at 40,000/s | At 120,000/s | Slowest PUT, from sending | From its schedule |
|---|---|---|--:|--:|--:|--:|
| 32 KiB | no | no | 56-65 ms | 87-113 ms | 0.67 s | 0.86 s |
| 16 KiB | yes | no | 63-91 ms | 112-159 ms | 0.39 s | 4.0 s |
| 16 KiB | yes | yes | 74-93 ms; 274 and 136 just after the peak | 129-197 ms; 507 at the kills | 0.78 s | 4.9 s |
| 4 KiB | yes | yes | 67-90 ms | 84-148 ms; 623 at the kills | 0.85 s | 0.85 s |

With 16 KiB read-backs, the network dropped packets: the median gateway machine had 63-102 TCP retransmission
timeouts per run, against none with 4 KiB. Single read-backs then took up to 15 s, and PUTs waited for the
generator's connections. The gateways' histograms show no request over 1.03 s.

**Power loss and partitions.** `groupstore check --clients 128` ran against 14 machines through a power loss of
one storage node, of one index node and twice of all machines, and through a two-way, a one-way and a partial
partition. With 183,242 acknowledged PUTs, it found no lost write and no wrong answer, and
`admin fsck --read-data` was clean. It flagged the 244 requests that got no answer when the gateways lost power.
Every other answer took at most 1.53 s.

## Version 0.3.0: the whole lifecycle

These runs had 12 index nodes of 8 cores and gateways of 4, and no link-time optimization. [Later ones](#the-tunnels-queue-and-the-final-runs)
replaced their figures in `docs/scaling.md`.

| Run | Commit | Read-backs through | Connections per generator |
|---|---|--:|--:|
| Five minutes at 120,000/s; the first kill, two partitions and the kills at the peak | e451682 | 1 gateway | 1,000 |
| Shards and replicas | 470f9b8 | 10 gateways | 700 |
| The second kill, the third partition and the storage kill, at 40,000/s | 470f9b8 | 10 | 300 |
| Photos | 470f9b8 | 10 | 100 |
| 90 s at 120,000/s; 57 of the 60 generators had reported when the results were copied | 470f9b8 | 1 | 1,000 |
| Power loss and partitions | ff102b3 | | |

| Target | Result | Bottleneck |
|---|---|---|
| 120,000 cycles/s for five minutes at p99 <= 100 ms | **Missed.** The rate holds, where 0.2.0 fell 8 s behind, but p99 is 187-384 ms. At 40,000/s it is 88-123 ms; no lower rate was run | The index |
| 0.6 ms of CPU per cycle | **Missed:** 1.00 ms at 120,000/s, from 1.46 ms without HTTPS | Kernel time is 61% on storage nodes, 32% on gateways and 23% on index nodes; no symbol of ours exceeds 6% |
| Photos at 80% of the network's limit | Met for the rate, 81% for 30 s, but at p99 114-123 ms; p99 is under 100 ms at 62% | The gateway machines' tunnels |
| 256 shards within 10% of 32 | At 40,000/s, total CPU per cycle is 3% higher (1.93 against 1.87 ms), but **missed** for index CPU (20%) and p99 | 1.8 commands per Raft entry instead of 8.6 |
| Slowest PUT of 150 ms after an index node is killed, and 400 ms after a silent loss | **Missed:** 414-479 and 518-631 ms. On 14 machines, 166 and 387-442 ms | Not found. On 14 machines, new leaders were elected 78 ms after the kill. Without a fault, the slowest PUT of a second takes 150-350 ms |
| p99 <= 100 ms with a storage node killed | No PUT failed, and p99 was 101-105 ms, against 97-110 ms without a fault | As in the first row |
| An aged cluster within 15% of a new one | Not measured | |

**Stages**, as means in ms, in the five-minute run:

| Stage | 40,000/s | 120,000/s, first minute | Last minute |
|---|--:|--:|--:|
| Gateway: append to the storage nodes | 26 | 39 | 36 |
| Gateway: index commit | 34 | 78 | 90 |
| Gateway: index lookup | 18 | 63 | 71 |
| Index: query, from arrival to answer | 11 | 40 | 47 |
| Index: applying one batch | 2.5 | 11 | 15 |
| Index: Raft sync | 10 | 12 | 12 |

An index node used 3.3 of its 8 cores, and its busiest thread 0.7. Its top symbols are RocksDB point lookups.
Its memory rose from 0.9 to 4.8 GiB in this run and to 6.0 GiB in the next, with a budget of 8 GiB. The tunnel's
process took another 0.4-0.65 cores per machine, and CPU steal averaged 0.1-0.5 cores. Storage use stayed at
80-84 GB for 10 GB of live copies, or about 25 s of writes, and `status` reported reclamation as behind on four disks.

**Open: admission control collapses on a slow gateway.** At 470f9b8, four gateways with 0.2-0.5 cores of steal lowered
their upload limit to 28-143, against a latency target of 80-85 ms, and refused about 85% of their PUTs until the
load fell. Two of them had served everything until then, at a p50 of 140-185 ms. At e451682, no gateway refused
more than 3% of its PUTs over the run. The commits between were not bisected, and later ones were not run at this scale. These refusals also limit the
rows with three replicas in the comparison of shard counts, so their served rates do not rank the indexes.

**Open: leadership circulates with 256 shards.** With five replicas, one run had 89 transfers from a slow leader and
494 for balance. Even at 40,000/s, another had 98 elections in 10 s. With 32 shards, the same intervals had none.
Three network threads raised the served rate by only 4-14%.

**Caveats.** A generator opens its connections before it starts, so the generators' steps were spread over up to
12 s, and some were still warming up at the first kill. After the kills at the peak, three generators had read-backs
of 1.6 to 10 s; the slowest read through a machine that had TCP retransmission timeouts. The runs with 256 shards and
the last run with 32 were not followed by `admin fsck`.

**Wrong guess.** The first killed index node held 5 GB, so its sockets might have closed late. The slowest PUT was no
faster with 0.9 GB.

**One link cannot carry a generator's photo read-backs.** With all of them sent to the next gateway over 400
connections, some machines had 380 retransmission timeouts per second, and 5% of read-backs timed out, although
gateways answered in 19-29 ms on average. With ten gateways and 100 connections, none failed. That run also used the later commit.

## One host

`scripts/scaling.py storage 8 60` had given 87% of linear on 8 busy cores. The wrong guess was that five
uploaders per node leave disks idle. With the same script and placement on 32 idle cores (commits c7d84a1 and 7137bf3):

| Storage nodes | Photos/s | Of the disks' limit | Of linear |
|--:|--:|--:|--:|
| 8 | 228, 228, 229 | 88% | 100% |
| 16 | 455 | 87% | 100% |
| 32 | 935 | 90% | 102% |
| 60 | 1,812, 1,842, 1,891 | 93-97% | 106-110% |

On version 0.2.0, `scripts/scaling.py index` gave 3,092, 6,292 and 12,724 PUT/s with 3, 6 and 12 index nodes, each
capped at 3,200 entries/s.

An idle cluster of 200 storage nodes (`cluster up --storage-nodes 200`), after 5,000 PUT/s for a few seconds:

| Mean per process | Sockets | Memory | Cores |
|---|--:|--:|--:|
| Gateway; each active thread has its own connections | 806 | 79 MiB | 0.05 |
| Index node, controller included | 338 | 231 MiB | 0.08 |
| Storage node | 19 | 45 MiB | 0.005 |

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

## The tunnel's queue, and the final runs

**Problem.** At 120,000 small cycles/s the PUT p99 was 187-242 ms (e451682), and an index query took 40 ms although it needs no sync.

| Build, index nodes | PUT p50; p99 at 120,000/s | Index query | Index commit | 256 shards with five replicas |
|---|--:|--:|--:|---|
| e451682, 12 of 8 cores | 111-124; 187-242 ms | 40-47 ms | 90 ms | 71,000-99,000/s served |
| b24b74a without LTO, 12 of 8 cores | 120-125; 268-294 ms | 41 ms | 89 ms | 112,000-120,000/s, with refusals, read-backs seconds late and 132 leadership transfers in 20 s |
| 7e6f8b9, 16 of 7 cores, and gateways with 5 cores instead of 4 | 92-101; 167-210 ms | 15 ms | 51-56 ms | 120,000/s, with no refusal and no transfer |

The last row changed both the code ([index-scale.md](index-scale.md)) and the machines, so it does not separate them.

**Wrong guess.** The index's one driver task looked like the bottleneck. But it proposed every 6-7 ms on every node, and the network
threads were under a third busy. Timing bare TCP connections between index nodes settled it: their median rose from 2-3 ms to
8-15 ms at the peak, with a p99 of 20-60 ms, while the tunnel's processes took over a core on each node. A ReadIndex round took 10.8 ms, which is one such
round trip. So this network cannot show whether the target of 100 ms holds at 120,000/s. The target of 0.6 ms per cycle is missed on any network.

**A fix that did not work.** Reclamation made 3.7 index lookups per cycle here, against 1.1 on one host. Making disks wait for a whole round
of releases should have removed them, but the final run made 4.3. An object lives for 3 s in this load, so most die before their group is
fenced. The cause is not established. Storage nodes take 0.63 ms per cycle at 40,000/s once reclamation runs, and 0.25 ms before.

**Caveat.** In the last window of the run with five replicas, the nodes were stopped while late generators were still running. Their
errors are not counted as the store's.

The simulation passed seeds 300,000 to 309,999 at 7e6f8b9, with versions, events and replication.

## Version 0.4.0: packets and CPU steal

**Problem.** The p99 at 120,000 small cycles/s was blamed on the tunnel's queue at 100,000 packets per second. These runs counted packets at the
tunnel's interface, and timed bare TCP round trips from every machine. The kernel's TCP counters include the tunnel's own segments, and show up to three
times as many. The generator was patched to start at an agreed time. Both clusters had 60 machines of 3 cores and 115 of 4.

### Layouts and switches

These are single runs of 15 s at e46e7c4 plus 6b34e63, before the index archive. **They flatter the tail:** the 1 to 10 slowest generators had not
reported when a run ended. The last four rows left out the 19 machines with the most steal, and their control run was lost to a late start.

| Index nodes; gateways | Change | PUT p50; p99, ms | Within 100 ms | Round trip to the index p50; p99 | Packets/s per index node | CPU, us: gateway; storage; index |
|---|---|--:|--:|--:|--:|--:|
| 16; 64 | | 97; 266 | 55% | 14; 75 | 41,000 | 391; 182; 163 |
| 16; 99 | | 99; 389 | 49% | 13; 87 | 43,000 | 419; 176; 162 |
| **32; 83** | | 70; 137 | 88% | 7.6; 55 | 29,000 | 409; 177; 207 |
| 32; 83 | One thread each, so one connection per pair | 70; 193 | 82% | 6.6; 56 | 25,000 | 364; 170; 183 |
| 32; 64 | Gateways poll every 1 ms instead of 3 | 79; 159 | 73% | 11; 52 | 28,000 | 410; 173; 202 |
| 32; 64 | Every 6 ms | 83; 165 | 70% | 11; 53 | 26,000 | 381; 174; 200 |
| 32; 64 | Index rounds of at most 3 ms instead of 6 | 81; 212 | 69% | 12; 64 | 28,000 | 399; 176; 209 |
| 32; 64 | Release 0.3.0 | 92; 189 | 60% | 12; 70 | 25,000 | 389; 241; 226 |

Only the layout mattered. One connection per pair cut 14% of the index's packets and 10% of the CPU, and no latency. No switch was kept.

**The tail follows CPU steal.** The same few machines lost 2 to 2.5 of their 4 cores in run after run, and their bare round trips had a p90 of 63-78 ms, against 6-7 ms on
the best ones. Leaving them out did not help: others then lost as much. Even idle, the round trip's p99 was 10-18 ms. Three round trips at the
median are 23-30 ms of a PUT, and one at its p99 is 50-75 ms, so this network cannot show a p99 of 100 ms at this rate.

**Not built:** moving leadership away from a node with slow round trips. A leader is judged only by its syncs and applies. Storage nodes with high steal did
get about half the traffic of others.

### The final runs

`docs/scaling.md` has them. They used 50b079a, on older processors than the table above, without AVX-512. With all 83 gateways and no choice of machines, 20 s
gave a p50 of 77 ms, a p99 of 299 ms and 75% within 100 ms, so choosing machines gained nothing here either.

| Target | Result | Bottleneck |
|---|---|---|
| p99 <= 100 ms at 120,000/s | **Missed:** 209 ms, and 77% within the limit | A bare round trip's p99 is 75 ms |
| Within 10% of 16 storage machines | **Missed** for the median (13%) and p99 (112%); met for CPU (5%) | The same |
| 0.6 ms of CPU per cycle | **Missed:** 0.89 ms | Flat profiles; kernel time is 35% on gateways, 51% on storage nodes and 32% on index nodes |
| Disk use of 1.4x, and flat | **Missed:** 2.47x. Before the archive it was 1.34-1.39x for 75 s | See below |
| Photos at p99 <= 100 ms | **Missed:** the median generator's p99 is 100 ms, but 92% of all PUTs are within it. The network's limit was not measured again | A round trip's p99 is 69 ms |
| 256 shards within 10% of 32 | Met for total CPU (6%); **missed** for the median (22%) and p99 (15%). Five replicas cost 12% more CPU | A storage node's sync takes 11 ms instead of 8, probably because the archive appends 3.5 times as often |
| 400 ms after an index node is killed at the peak | **Missed:** 819 ms | Not separable: the slowest PUT of the second before took 885 ms |

**Reclamation fell behind with the archive.** Disks packed 18 KB per cycle instead of 44, and freed 23.4 KB of the 25.3 that they wrote. The probable cause is that a collection waits for
every shard's archive, for about a second, while it occupies one of the disk's few jobs. That was found by reading, and the two clusters differed. No later commit was run at this scale.

**Unfinished checks.** `admin fsck` was stopped by the script's timeout after the five-minute run (25 s) and after the power losses (16 s, with `--read-data`), and was not repeated.
After the kills, it found 102 of 410,492 chunks with a copy on the dead node, and nothing missing.

**Overload.** With capped disks, the admission of 64a29dd served 1,200 photos/s before the kills, at a median of 207-252 ms. That of aa25b21 served 1,076/s at 124-135 ms. Neither kept
requests within 100 ms, but the median is already 87 ms at 1,000/s on such disks. With saturated gateway threads, nothing was refused, and requests queued for a median of 174 ms.

## Disk use at the peak

**The unfenced groups do not explain 2.47.** Each storage node wrote 51 MB/s, and so filled a group in 5.3 s. A sealed group waits another 3.25 s for its proofs, and an object lived for 26.7 s
on average. So those groups held 0.12 to 0.32 times the live bytes, and their dead records at most 0.05. The other 0.75 or more above the target of 1.4 was a backlog.

5ebd5b7 lets other jobs run while one waits for the archive. Two runs with it had the same rate and live bytes per storage node, on three storage nodes and one index node:

| | Disk use over live copies |
|---|---|
| tmpfs, four shared cores, two minutes | 1.34-1.52 |
| ext4, eight cores, five minutes | 1.39-1.46 in the first minute, and 1.52-1.60 in the last |
| Of that, one node's groups, sampled every 3 s | About 1.35 without a trend; 1.27-1.52, with the peak during 25% CPU steal |
| Its archive files | 0.04, rising to 0.21 |
| Its record lists, and unfinished packed copies | 0.02, and up to 0.13 |

So packing keeps up, and nothing more was changed. The archive's growth fits the request records, which are kept for a day while these objects live for seconds. There was no control
run without 5ebd5b7, and one host has shorter round trips and rounds than sixty machines.

**Not built: freeing while a shard has no leader.** A disk waits for the archive of all shards, because its lists of dead records do not say which shard proved each, and a scan needs every shard's fence. The forwarder
could instead wait for its own shard's archive before it delivers a proof. That wait takes a second, so its rounds would have to overlap, and the model of the proofs would change.

## Packet loss and overload

A firewall rule in a private network namespace dropped a random 1% of all packets, including the client's. In 43 s of 2,000 small cycles/s, within 2.5 minutes under that rule, none of the 33 groups changed
its leader, and no PUT failed. The p99 rose from 215 to 320 ms on four busy cores, and the slowest PUT took 1.8 s. Without loss, 20,000 cycles/s were then offered
for 25 s on 4,000 connections. 2,760 were served, and again there was no election. Each is one run.
