# Total gain

## Version 0.5.0 against 0.4.0

The fixes have no cost that this load resolves. `lifecycle --rate 3900 --warmup-seconds 5 --duration-seconds 60` alternated on one machine of 32 cores, with plain builds
and under 1% steal. Every run held, with no wrong answer. Higher rates were not tried, and fixes after 2d13578 are not included.

| Commit | Median PUT, ms | p99, ms | CPU per cycle, µs | Disk ratio | Index node's memory, MiB |
|---|---|---|---|---|---|
| de8a9e0 | 39.4, 39.2, 38.4 | 61, 65, 60 | 3,021, 2,805, 2,637 | 1.24, 1.24, 1.25 | 193, 202, 203 |
| 2d13578 | 38.7, 38.7, 38.4 | 63, 62, 58 | 2,879, 2,822, 2,733 | 1.24, 1.25, 1.27 | 251, 243, 239 |

The index nodes' higher memory was not explained. The README's former figure, 3,900/s for 120 s, was a run of a build before 0.4.0 whose disks held
1.63 times the live fragments; its windows had a p99 of 75, 89, 100 and 94 ms.

## Version 0.4.0 against 0.3.0

**No gain in photo goodput over 51176d8 (0.3.0) is shown; the target was 1.35 times.** The profile-guided 9d216ac takes the same CPU per cycle as the plain
51176d8, and its median PUT is lower. The runs below alternated, for 120 s after 30 s of warm-up, on two machines of CPU family 25. CPU steal decided their
tails, so they give no ratio of goodputs. Only the run of 51176d8 at 5,000/s held.

| Machine | Build | Rate | Median PUT, ms | p99 by window, ms | Steal by window, % | CPU per cycle, us | Disk use |
|---|---|--:|--:|---|---|--:|--:|
| E | 51176d8 | 5,500 | 1,360 | up to 20,709 | 23 in all | 2,616 | 1.38 |
| | 9d216ac | 5,500 | 65 | 322, 175, 154, 117 | 3.8, 2.5, 4.3, 0.6 | 2,413 | 1.31 |
| | 51176d8 | 4,800 | 53 | 125, 104, 102, 78 | 4.9, 6.0, 3.5, 2.1 | 2,490 | 1.22 |
| | 9d216ac | 4,800 | 52 | 132, 97, 104, 93 | 7.2, 3.7, 5.3, 3.7 | 2,545 | 1.28 |
| | 51176d8 | 5,200 | 52 | 101, 78, 157, 279 | 1.1, 0.7, 1.2, 5.6 | 2,370 | 1.23 |
| | 9d216ac | 5,200 | 1,597 | 155, then up to 18,874 | 3.8, 21, 39, 28 | 2,692 | 1.40 |
| F | 51176d8 | 5,500 | 58 | 116, 88, 112, 164 | 9.2, 8.1, 10.6, 9.3 | 2,203 | 1.22 |
| | 9d216ac | 5,500 | 49 | 110, 216, 99, 73 | 4.8, 9.4, 3.3, 1.6 | 2,171 | 1.31 |
| | 51176d8 | 5,000 | 47 | 98, 66, 71, 61 | 9.1, 5.9, 3.3, 0.6 | 2,135 | 1.22 |
| | 9d216ac | 5,000 | 38 | 55, 55, 55, 150 | 0.3, 0.3, 1.1, 8.2 | 2,129 | 1.29 |
| | 51176d8 | 5,500 | 70 | 408, 532, 141, 78 | 16, 20, 4.2, 1.5 | 2,201 | 1.24 |
| | 9d216ac | 5,500 | 50 | 97, 74, 116, 151 | 2.1, 1.1, 7.9, 6.6 | 2,187 | 1.31 |
| | 9d216ac | 4,700 | 56,361 | up to 76,022 | 70 in all | 4,271 | 1.57 |

Three overloads of 30 s then ran on F with 55-59% steal, at 8,250/s with retries, and at 16,500/s without and with them. **Only 34, 9 and 53 PUTs per second succeeded**, although the
last run above completed 1,286 cycles/s with even more steal. Answers took up to 3.4 s, and 21, 43 and 0 read-backs failed. Refusals probably took all of the CPU that
was left; that was not confirmed.

### Before the frees were spread

ff08a1f, which [freed in bursts](index-archive.md#frees-in-bursts), had 0.8 times the goodput. Medians fell, the plain build's CPU per cycle did not,
and the tail grew. Four machines of CPU family 25, A to D, ran the [reference setup](../docs/performance.md#setup). Compare only within a
machine. CPU is in microseconds per cycle, as gateway, storage, index. Steal is stated above 0.5%.

### Runs of 120 s

Machine D, in this order, with 5 s of warm-up. ff08a1f is the profile-guided build. Its third run was cut off by a time limit.

| Build | Rate | Median PUT, GET, ms | p99 by window, ms | CPU | Disk use |
|---|--:|---|---|---|--:|
| 51176d8 | 5,500 | 56, 20 | 81, 113, 86, 86 | 1,369, 825, 361 | 1.23 |
| ff08a1f | 3,880 | 39, 10 | 75, 89, 100, 94 | 1,250, 835, 442 | 1.63 |
| 51176d8 | 4,840 | 48, 18 | 62, 74, 68, 68 | 1,325, 809, 372 | 1.22 |
| ff08a1f | 4,190 | 40, 11 | 83, 95, 103, 111 | 1,268, 836, 426 | 1.66 |
| 51176d8 | 5,160 | 51, 19 | 71, 101, 73, 75 | 1,383, 818, 360 | 1.22 |

3,880/s meets the latency limit, but not the limit of 1.4 on disk use. The profile saves about 9% of the CPU: 2,530 here, against 2,771
for the plain build in one step of 8 s at 4,040/s.

### Searches

Plain builds, alternating. A new cluster's first verification and erasure pass starts after about a minute and raises the index's CPU
time. It usually fell into the third or fourth step of both builds, so a search may understate goodput.

| Machine, step | Load | Build | Rate: p99 in ms | Goodput |
|---|---|---|---|--:|
| A, 15 s | Photos | 51176d8 | 5,500: 70; 6,320: 111; 5,900: 133; 5,700: 82 | 5,700 |
| | | e46e7c4 | 6,500: 100; 7,470: 257; 6,970: 422; 6,730: 184 | 6,500 |
| | | 51176d8 | 5,500: 68; 6,320: 98; 7,270: 237; 6,780: 110; 6,550: 110 | 6,320 |
| | | e46e7c4 | 6,500: 185; 5,650: 93; 6,060: 129; 5,850: 94 | 5,850 |
| | | 51176d8 | 5,500: 63; 6,320: 90; 7,270: 244; 6,780: 179; 6,550: 179 | 6,320 |
| | | e46e7c4 | 6,500: 127; 5,650: 83; 6,060: 170; cut off | 5,650 |
| A, 10 s | Small | 51176d8 | 16,000: 67; 20,000: 102; 17,900: 75; 18,900: 74 | 18,900 |
| | | e46e7c4 | 22,000: 123; 17,600: 68; 19,700: 113; 18,600: 61 | 18,600 |
| | | 51176d8 | 16,000: 63; 20,000: 74; 25,000: 122; 22,400: 76; 23,700: 82 | 23,700 |
| | | e46e7c4 | 22,000: 127; 17,600: 74; 19,700: 117; 18,600: 69 | 18,600 |
| | | 51176d8 | 16,000: 65; 20,000: 105; 17,900: 68; 18,900: 84 | 18,900 |
| B, 12 s | 8,000 live photos | e46e7c4 | 5,800: 165; 5,270: 119; 4,790: 79; 0.6-2.7% steal | 4,790 |
| C, 10 s | Photos | 693ff04 | 5,800: 975, with 8% steal; 5,180: 134; 4,620: 110 | None |
| D, 8 s | Photos | 51176d8 | 5,600: 67; 6,380: 106; 5,980: 84; 6,180: 255 | 5,980 |
| | | ff08a1f | 6,000: 115; 5,260: 122; 4,610: 115; 4,040: 86 | 4,040 |
| | Small | 51176d8 | 20,000: 91; 24,000: 145; 21,900: 241; 20,900: 83 | 20,900 |
| | | ff08a1f | 22,000: 167, with 3% steal; 18,300: 82; 20,100: 219; 19,200: 81 | 19,200 |

On D, a compiler shared one of the generator's cores during the searches and the overloads.

**The tail appeared after e46e7c4**, whose p99 at 4,500/s was 54 ms (B, 15,000 live photos). It barely depends on the rate. The suspect is the
index archive: frees wait for it, and may then run in bursts. That was not confirmed. On C, the commits before and with the archive alternated
at 5,500/s for 14 s, with 20,000 live photos. Both were above their goodput, so this shows only equal CPU and higher disk use:

| Build | p99, ms | Total CPU | Disk use | Steal |
|---|---|---|---|---|
| e223ceb | 251; 758; 166 | 2,646; 2,615; 2,636 | 1.42; 1.45; 1.39 | 6%; 9%; 0% |
| 693ff04 | 279; 159; 164 | 2,613; 2,575; 2,638 | 2.11; 1.97; 1.92 | 7%; 0%; 0% |

### Speed targets

| Target | Build | Result |
|---|---|---|
| 1.35x photos; 1.6x small objects | ff08a1f | Missed: 0.80x; 0.92x |
| 4x the best peer | ff08a1f | Missed: 2.7x SeaweedFS 4.18, which held 1,490/s on D. On B, with 16-19% steal, it missed even 819/s |
| 1.05x the [model's](cpu-floor.md) gateway and storage CPU | e46e7c4 | Missed: 1.36x, or 1,872 against 1,375 at about 7,400/s |
| One index core at goodput | ff08a1f | Missed: 1.7 |
| Median PUT of 30 ms; GET of 5 ms, at 2,750/s | e46e7c4 | Missed: 35, 35, 36; 9.7, 9.5, 9.9. 0.3.0 had 42, 41, 40; 14.4, 13.6, 13.2 |
| 70% of goodput with a connection per PUT | 693ff04 | Met in one step of 10 s: 4,000/s |
| ext4 and XFS: 75% of the fresh rate, 1.4x disk use | e46e7c4 | Missed: 59% and 49%, with peaks of 1.65 and 1.56. No PUT failed |
| CPU of a DELETE 1x; of a short LIST 3x a 4 KiB PUT | e46e7c4 | Met: 0.63x. Missed: 5.9x, because it asks every shard |

### Overload

Shares of the assumed goodput: within 100 ms; in all. 693ff04 ran for 60 s on C, before the last change to admission (aa25b21).
ff08a1f ran for 30 s on D. Its assumed goodput is far below its saturated rate of 5,800/s, so its first two rows do not overload it, and
all its shares are easier to reach.

| Load | Target | 693ff04, of 5,500/s | ff08a1f, of 3,720/s |
|---|---|---|---|
| 1.15x | None refused | 57%; 111%; 13,480 refused | 114%; 115%; none refused |
| 1.5x | 80%; 95% | 31%; 100% | 133%; 150% |
| 3x, no retries | 80%; 90% | 81%; 92% | **9%**; 157% |
| 3x | 55%; 60% | 32%; 46% | **34%**; 72%, with 6% steal |
| 3x, unmarked | 55%; 60% | 27%; 43% | Not measured |
| 3x, `Expect` | 45%; 55% | 24%; 38% | 55%; 90% |
| Slowest answer; read-back; recovery | 2 s; 1 s; 2 s | 1.2; 1.1; 2 s | 1.6; 1.5; 2 s. Without the run with 6% steal, 1.2; 0.9; 2 s |
| A quiet key's p99; none was refused | 100 ms | 565 ms | **336 ms** |

Without retries, ff08a1f served its full capacity, but at a median of 448 ms. The cause was not investigated.

Only 693ff04 was measured in two more cases. With syncs of 30-100 ms, it served 3,300/s of both 6,325/s and 8,250/s, with a third or more of the
CPU idle. Beside 13,000 full TLS handshakes per second, it served all of 4,000 cycles/s, and 61% of the PUTs within 100 ms in the worst 5 s.

**Not measured:** a run longer than 120 s, slow clients, overload on 4 cores, and small objects with the profile-guided build.

### Against the baseline

Closed-loop plaintext PUTs per second on B, in alternating runs of 3 s, each build with its own generator.

| Load | 88f0ef1 | e46e7c4 | Ratio of medians |
|---|---|---|--:|
| 200 KiB, 1,000 connections | 8,609; 9,640; 9,911 | 15,250; 16,632; 15,951 | 1.65 |
| 4 KiB, 6,000 connections | 78,353; 84,388; 82,490 | 105,690; 110,657; 104,366 | 1.28 |

## Version 0.3.0 against 0.2.0

a4dd123 and 780b24a (0.2.0) on one machine of CPU family 25, with `scripts/measure_release.py --baseline-binary`. The runs
alternated, each with 10 s of warm-up, 60 s of measurement and no CPU steal. CPU is in microseconds per cycle.

| Build | Rate | p50 of a PUT; worst p99, ms | Gateway, storage, index CPU | Total | Disk use | Held |
|---|--:|---|---|--:|--:|---|
| a4dd123 | 5,830 | 64; 144 | 1,359, 817, 335 | 2,511 | 1.22 | No |
| 780b24a | 3,300 | 33; 57 | 1,556, 1,578, 736 | 3,870 | 1.33 | Yes |
| a4dd123 | 5,420 | 53; 97 | 1,287, 772, 337 | 2,396 | 1.22 | Yes |
| 780b24a | 3,700 | 35; 68 | 1,483, 1,522, 675 | 3,680 | 1.33 | Yes |
| a4dd123 | 5,420 | 52; 82 | 1,279, 763, 331 | 2,373 | 1.22 | Yes |
| 780b24a | 4,140 | 37; 68 | 1,387, 1,433, 596 | 3,416 | 1.34 | Yes |

**The goodput is at most 1.31 times that of 0.2.0**, which held every rate that was tried. It used 14.1 cores at 4,140/s, so
its limit is below about 4,700. Earlier comparisons assumed 3,300. A cycle costs 30% less CPU, nearly all of it on storage and index
nodes, although every chunk is now also encrypted at rest. But the median PUT takes 15 ms longer, so 0.3.0 reaches the latency limit
with only 13 of 16 cores busy. The waits for batches in each role are the likely cause; they were not measured separately.

In runs of 12 s, a4dd123 held 5,830/s, and missed 6,100 (103 ms), 6,390 (111 ms) and 7,000 (163 ms), which it still completed.

Plaintext PUTs alone remain more expensive than in 0.2.0. One run of 5 s each, while the host withheld some CPU time:

| Offered | 780b24a: p99; gateway, storage, index CPU | a4dd123 |
|---|---|---|
| 200 KiB at 16,000/s | 248 ms; 407, 396, 99 us | 647 ms; 526, 367, 72 us |
| 4 KiB at 110,000/s | 139 ms; 81, 23, 31 us | 668 ms; 96, 26, 27 us |

### Targets

[docs/performance.md](../docs/performance.md) has the runs.

| Target | Result | Bottleneck of a miss |
|---|---|---|
| 9,000 photo cycles/s at 1.45 ms | Missed: 5,420/s at 2.38 ms | CPU, over half of it [in gateways](gateway-cycle.md), and latency |
| 4 times the best peer | Missed: 3.3 times in runs of equal length | The same |
| 6,500/s with a connection per PUT | Missed: 2,420/s held. 3,480 to 5,000 missed, with 5.5-15.5% steal | Full handshakes add 0.6 ms in gateways. At 3,480 and 5,000/s, 66 and 275 handshakes were reset |
| 40,000 small cycles/s | Missed: 13,500/s held, 19,400/s had a p99 of 109 ms | CPU: 352, 171 and 147 us by role |
| 20,000 and 140,000 plaintext PUTs/s | Missed: about 15,800 and 102,000 at any latency | CPU |
| A DELETE costs less than a 4 KiB PUT | Missed: 153 against 118 us | Not profiled; the figure includes reclamation |
| A short LIST costs at most three such PUTs | Missed: 1,134 us | It asks every shard |
| 15,000 slow uploads; 2,000 of 3 MB; 2,000 downloads | Met, also as forms | |
| 80% of goodput within 100 ms at 3x load, 100% in all | Missed: 45% and 68% marked; 43% and 68% unmarked; 0% and 45% with `Expect` | Gateways use 10 cores, mostly on attempts that they refuse |
| Meanwhile: answers within 2 s, refusals within 100 ms, read-backs within 1 s, recovery within 2 s | PUT answers met, and recovery except with `Expect`. Refusals missed (107-741 ms). 1-2% of read-backs failed in two of four runs | The same. For the failed read-backs, see [admission.md](admission.md#read-backs-at-the-onset) |
| A quiet key: none refused, p99 100 ms | None refused, but 578 ms | The flood was not refused either |

**Not measured on a4dd123:** runs of 120 s, a budget of 2 GiB, 30-100 ms syncs without overload, overload on 4 cores, and node faults.

### A long run

7e6f8b9 on a machine of CPU family 26 held 6,000/s (p99 73 ms, 2,115 us) and 7,000/s (93 ms, 1,901 us) for 20 s each. A run of 30 minutes
at 6,500/s was stopped after 16, to free the machine for the investigation of failed read-backs. So it has only per-second figures:

| Minutes | Mean of each second's PUT p99, per 30 s | Other load on the machine |
|---|--:|---|
| 0-2 | 89-112 ms | A compiler and a fault test on other cores |
| 2-8 | 69-81 ms | Light |
| 8-15 | 90-147 ms | Simulations until about minute 12; none afterward |
| 15-16.5 | 80-100 ms | None |

No PUT was refused or failed, and the worst second's p99 was 338 ms. At the end the disks held 1.29 times the live fragments, and an index
node 1.1 GiB of memory. The slow period is unexplained: it outlasted the other load and then ended by itself. **A flat half hour is not shown.**

## An earlier state of 0.3.0

The [lifecycle load](lifecycle-load.md) on the [reference setup](../docs/performance.md#setup). Both machines were EPYCs of CPU family
25. The targets were set elsewhere, where 780b24a (0.2.0) held 3,300 cycles/s, so compare only within a machine.
The rows are in the order of their runs. CPU is in microseconds per cycle.

| Build | Rate | Warm-up + run, s | Worst p99, ms | Gateway, storage, index CPU | Total | Steal | Held |
|---|--:|---|--:|---|--:|--:|---|
| f163cec | 5,000 | 6 + 14 | 59 | 1,509, 835, 398 | 2,742 | 0% | Yes |
| f163cec | 5,400 | 6 + 14 | 239 | 1,444, 748, 335 | 2,527 | 11.1% | No |
| 780b24a | 2,600 | 8 + 12 | 50 | 1,451, 1,410, 719 | 3,580 | 0% | Yes |
| f163cec | 5,000 | 30 + 120 | 2,261, 121, 96, 168 by window | 1,472, 876, 441 | 2,789 | 10.7, 0.1, 0.1, 6.8% | No |
| 780b24a | 2,600 | 8 + 12 | 52 | 1,516, 1,444, 731 | 3,691 | 0.1% | Yes |
| f163cec | 4,500 | 30 + 120 | 70 | 1,488, 912, 472 | 2,872 | 0% | Yes |
| 780b24a | 2,600 | 8 + 12 | 50 | 1,664, 1,565, 807 | 4,036 | 0% | Yes |
| f163cec | 4,500 | 30 + 120 | 57 | 1,501, 915, 475 | 2,891 | 0% | Yes |

A cycle costs 22% less than 780b24a's median, all of it on storage and index nodes. Part of that is the higher rate, which
fills batches. 780b24a's limit was not searched here, so 4,500 against 2,600 is not a ratio of goodputs. The largest index node's resident memory
grew by 40 MiB per window, to 345 MiB, and no run was long enough to show where it stops.

On the other machine, in runs of 10 + 20 s, d712d28 held 4,700/s (84 ms), missed 5,400/s (110 ms) and saturated at 5,970/s.
On a third, whose CPU family was not recorded, 8dbbe52 held 5,300/s at 2.76 ms in runs of 30 s and saturated at 7,400/s,
while 780b24a held 3,300/s at 3.7-3.8 ms.

**Plaintext PUTs became more expensive.** One run of 4 s each, on the first machine:

| | 780b24a: p99; gateway, storage, index CPU | f163cec |
|---|---|---|
| 200 KiB at 12,000/s | 42 ms; 415, 429, 128 us | 92 ms; 620, 439, 123 us |
| 4 KiB at 80,000/s | 46 ms; 89, 34, 37 us | 93 ms; 114, 33, 41 us |

Gateways now [encrypt every chunk](encryption.md), which is the likely cause for photos. Neither load was profiled.

### Its targets

f163cec, unless marked \* for d712d28. Admission changed between the two, and again afterward (7fed773, 39e08f5).

| Target | Result | Bottleneck of a miss |
|---|---|---|
| 9,000 photo cycles/s at 1.45 ms | Missed: 4,500/s at 2.88 ms | CPU, half of it in gateways |
| 40,000 small cycles/s | Missed: 18,000/s had a p99 of 309 ms | CPU: 405, 205 and 195 us by role, or 14.4 cores |
| 20,000 and 140,000 plaintext PUTs/s | Missed: 12,000 and 80,000 are near the limit | CPU: 14.2 and 15.0 cores |
| 15,000 slow uploads, none refused | Missed: 29,589 refused, 1,903 reset | The reasons were `cluster_busy` and `tls_handshakes`. The load is 3,750 PUTs/s on one gateway |
| 2,000 slow uploads of 3 MB; downloads\* | None refused or cut | Beside the uploads, the fast client's p99 was 758 ms. Not investigated |
| A third of each in 2 GiB\* | Met | |
| 80% of goodput within 100 ms at 3x load, 100% in all | Missed: 36% and 53% unmarked; 15% and 28% marked, with 12.5% steal | Gateways use about 10 cores, mostly on attempts that they refuse |
| Meanwhile: answers, refusals, read-backs, recovery | Met unmarked. Marked, refusals (352 ms) and read-backs (1.3 s) missed | The same, and steal |
| A quiet key: none refused, p99 100 ms | None refused, but 387 ms | The flood was not refused either, and both keys had the same latency |
| 90% of capacity with 30-100 ms syncs\* | Met: 4,700/s for 15 s, none refused | |

d712d28 was worse under 14,100 PUTs/s. With marked retries and 1.5% steal, 280/s succeeded within 100 ms and 1,294/s in all,
so steal alone does not explain the marked result. With unmarked retries it admitted 5,916/s, but only 9/s within
100 ms; read-backs took up to 21 s, 209,613 of them failed, and disk use reached 3.3. It also refused 13,404 of the 3 MB uploads.
An overload with 30-100 ms syncs exceeded the script's timeout, and reported only that 420,192 PUTs failed.

**Not measured on this setup:** 30 minutes at goodput, the peers, a new connection per PUT, a real disk, overload on 4 cores,
node faults, other size and key distributions, signed payloads, and DELETE and LIST at saturation.
[slow-clients.md](slow-clients.md) has MinIO on a smaller setup, and [storage-cpu.md](storage-cpu.md) has ext4 and XFS.

## Version 0.2.0 beside its peers

`scripts/compare.py`, at commits from 59ac901 to 3d77d79: plaintext, and one run of 2 + 5 s per rate unless stated.
The peers had six nodes, whose concurrent syncs were delayed independently. MinIO 2025-01-20 used 4+2. SeaweedFS 4.18
kept 3 copies and synced nothing. A *thumbnail* is 4 KiB.

### Goodput

Requests per second, with the lowest rate that failed in parentheses. A dash means not measured.

| Load | `--rows` | Target | groupstore | MinIO | SeaweedFS | Verdict |
|---|---|--:|--:|--:|--:|---|
| Photos | `photo` | 20,000 and 10x the best peer | 16,700 (17,500) | 1,970 (2,060) | 2,160 (2,260) | Both missed |
| The same, syncs delayed externally by `syncdelay --serial` | `photo` | | 16,700 (17,500) | - | - | |
| Photos, each read back | `read-back` | 15,000 | 11,000 (12,000) | 1,310 (1,440) | 1,920 (2,100) | Missed |
| Thumbnails | `thumbnail` | 100,000 | 110,000 (120,000) | 2,400 (2,630) | 5,480 (6,000) | Met |
| Log-normal sizes, sigma 0.8 | `log-normal` | | 12,600 (13,800) | 1,680 (2,020) | 1,600 (1,920) | |
| Photos, signed payloads | `signed` | | 14,800 (16,200) | 1,980 (2,380) | 2,220 (2,660) | |
| Photos, sequential keys | `sequential` | | 17,500 (19,200) | - | - | |
| Photos, Zipf keys | `zipf` | | 14,600 (16,000) | below 242 | below 1,800 | |
| Photos, all nodes on one real disk | `real-disk` | | 5,180 (6,220) | 500 (600) | 1,000 (1,200) | |
| Photo GET, Zipf keys | `get` | 40,000 | 48,000 (52,600) | 3,330 (3,650) | 10,000 (12,000) | Met |
| Photo GET, uniform keys | `get-uniform` | | 36,000 (39,400) | - | - | |
| Photos, 1,000 closed-loop clients, any latency | `closed-loop` | | 17,008 | 2,039 | 2,513 | |
| Thumbnails, the same | `closed-loop` | | 30,793 | 3,006 | 6,454 | |

- **Repeats** (`repeat`). At 16,700 photos/s, three more runs had a p99 of 65, 72 and 128 ms. So the headline is
  16,000, which held in 12 runs of 12 on four machines (55-67 ms). 110,000 thumbnails/s held in seven of seven (62-77 ms).
  48,000 GETs/s failed its one repeat (264 ms, with 8 s of CPU steal); 40,000 held in four of four (12-36 ms).
- **Garage** has no goodput: at 2 photos/s its p50 was 117 ms. It is therefore left out of the other rows.
- **The real disk** sustains about 1.2 GB/s, or 3,900 photos/s, so 5,180 is a burst. SeaweedFS's runs there had
  81 s of CPU steal, and may understate it.
- **Zipf GETs** benefit from the gateway's [chunk cache](chunk-cache.md); uniform ones rarely hit it.
  groupstore has 50,000 keys, and the peers 5,000, because they write slowly.

At low load the peers answer sooner (p50 16-17 ms against 27 ms), because groupstore waits for two syncs in sequence.

### Spikes and faults

`--rows spike faults`. The spike ends at 80% of goodput and lasts 3 s. Faults run at 70%, which is 11,690 photos/s,
and last 6 s. Follower faults use one shard, because otherwise every index node is also a leader.

| Event | Target | Result | Verdict |
|---|---|---|---|
| 3x spike | No refusal, p99 <= 100 ms in every second | No refusal; worst second 43 ms for photos, 50 ms for thumbnails | Met |
| Storage node killed; paused; 100x slower | No failed PUT, p99 <= 100 ms | None failed; p99 42; 67; 66 ms, worst second 77 ms | Met |
| The same for an index follower | The same | None failed; p99 45; 77; 77 ms, worst second 99 ms | Met |
| The same for an index leader | No failed PUT, none over 1 s, normal within 2 s | None failed; slowest 565; 518; 113 ms, p99 under 100 ms from the next second | Met |

### Other targets

| Measure | Command | Target | Result | Verdict |
|---|---|---|---|---|
| CPU per photo | `--rows photo` | 0.6 ms | 0.85 ms; MinIO 7.4, SeaweedFS 7.2 | Missed |
| CPU per thumbnail | `--rows thumbnail` | 0.13 ms | 0.135-0.137 ms; MinIO 5.7, SeaweedFS 2.7 | Missed |
| Latency at 8,350 photos/s | `--rows latency` | p50 29, p99 42 ms | 28.8, 37.6 ms. The syncs alone take 24, 33 ms | Met |
| Zipf GET at 24,000/s | `--rows latency` | p99 10 ms | 4.6 ms | Met |
| LIST of 1,000 from 10 million keys | `--rows list` | p99 25 ms | 8.6 ms at 50 requests/s for 20 s, with the index on tmpfs | Met |
| 1 GiB PUT, median of 2-4 | `--rows large` | Faster than peers | 1.58 s; MinIO 1.90, SeaweedFS 4.03 | Met |
| 1 GiB GET, median of 4-7 | `--rows large` | Faster than peers | 0.73 s; MinIO 1.37, SeaweedFS 1.56 | Met |
| Gateway's peak memory, 1 GiB; 4 GiB | `--rows large` | Independent of size | PUT 121; 95 MiB. GET 104; 102 MiB | Met |
| One storage node, 5 ms syncs, 1,000 writers\* | `append_benchmark` | 80,000 appends/s | 92,146-93,044 | Met |
| One index shard, sequential keys\* | `index_load --node-threads 2` | 120,000 inserts/s | All 120,000 offered, p99 30-34 ms | Met |
| One index shard, Zipf keys\* | The same, `--keys zipf` | 120,000 inserts/s | 115,109-118,349, p99 126-225 ms; 5,377 failed in one run | Missed: one thread applies a shard |

\* Cargo examples; three runs of 3-4 s on 16 cores.

The next rows were measured separately. Each link has the commit, the hardware and the full command.

| Measure | Command | Target | Result | Verdict |
|---|---|---|---|---|
| [Reclamation](reclamation-method.md#steady-state-against-fresh-writes) of photos, oldest first | `measure_maintenance.py reclaim` | 70% of fresh goodput, 1.3x disk use | 14,000/s (84%) at p99 86 ms, 1.23x | Met |
| Of photos, uniform | The same | 50%, 1.5x | [Three runs](#uniform-deletes-at-half-of-goodput) at 8,350/s (50%): p99 94-96 ms, 1.34x. Three on another machine, with [huge pages](huge-pages.md): 94 ms, 6.0 s (26,380 failed) and 3.9 s | Narrowly met; the cause of the two slow runs is not confirmed |
| Of thumbnails, oldest first; uniform | The same | The same | Closed loop: 43%, 1.18x; 37%, 1.40x | Rates missed: a DELETE costs more CPU than a PUT |
| [Repair](repair.md#on-the-reference-setup) of one node at 10,000 photos/s | `measure_maintenance.py repair` | No failed PUT, p99 100 ms | None failed, worst second 55 ms; 6,162 fragments/s (315 MB/s) | Met |
| [Doubling](scaling.md#doubling-the-cluster) the cluster at 10,000 photos/s | `measure_maintenance.py double` | The same | None failed, worst second 58 ms | Met |
| [Internal TLS](tls.md#after-zero-copy-sends) | `measure.py` | | Closed loop: 14,122 against 19,382 photos/s; 43% more CPU | |
| [8 to 60 storage nodes](../docs/scaling.md) | `groupstore bench`; `scaling.py` | 90% of linear | 98% on separate machines; 106-110% on one host with capped disks | Met |
| [60 nodes on separate machines](../docs/scaling.md) | `groupstore bench` | 120,000 PUT/s; photos at 80% of the network limit | 120,000 of 32 KiB at p99 87-113 ms; 52,030 photos/s, 97% | Met |
| [Index 12x larger than its memory](../docs/scaling.md) | `groupstore bench` | Within 15% of an empty index | 4-10% lower | Met while the index has idle CPU |

### Single operations

`.venv/bin/python scripts/time_operations.py` times every operation with one boto3 client. Median and maximum
milliseconds of five alternating rounds:

| Operation | groupstore | MinIO |
|---|--:|--:|
| PutObject, 200 KiB | 19.4 (21.2) | 15.0 (17.5) |
| GetObject, 200 KiB | 2.1 (2.5) | 4.5 (4.9) |
| HeadObject | 1.2 (1.5) | 2.7 (4.1) |
| CopyObject, 200 KiB | 21.4 (21.8) | 19.1 (21.8) |
| DeleteObject | 7.8 (10.3) | 5.2 (5.7) |
| PutObject, 32 MiB | 68.4 (75.3) | 103.5 (115.4) |
| GetObject, 32 MiB | 36.7 (45.3) | 43.5 (57.6) |
| UploadPart, 5 MiB | 40.1 (46.6) | 39.9 (46.5) |
| AbortMultipartUpload | 11.8 (14.9) | 3.9 (4.0) |
| ListObjectsV2, 1,000 keys | 9.1 (9.5) | 87.2 (101.7) |
| DeleteObjects, 1,000 keys | 21.5 (25.1) | 308.2 (313.1) |
| DeleteBucket | 47.3 (52.2) | 7.1 (8.7) |

## Version 0.2.0 against the baseline

Each change was timed alone under different conditions, so the gains cannot be multiplied. This
compares [`baseline`](baseline.md) with 4e16a52 on that setup, in three alternating closed-loop runs of each
checkout's own `scripts/measure.py --client-cpus 16-31 --threads 12 --warmup-seconds 1 --duration-seconds 3`.

| Load | Measure | `baseline` | 4e16a52 | Ratio of medians |
|---|---|---|---|--:|
| 200 KiB, 1,000 connections | PUT/s | 8,605; 8,841; 8,741 | 18,587; 18,595; 17,955 | 2.13 |
| | p99, ms | 158; 159; 158 | 75; 75; 79 | 0.48 |
| | Gateway CPU, us | 929; 908; 921 | 359; 367; 382 | 0.40 |
| | Storage CPU, us | 704; 682; 693 | 366; 368; 381 | 0.53 |
| | Index CPU, us | 184; 173; 185 | 75; 75; 81 | 0.41 |
| 4 KiB, 6,000 connections | PUT/s | 75,024; 80,310; 81,436 | 125,122; 127,063; 122,672 | 1.56 |
| | p99, ms | 122; 112; 110 | 68; 65; 69 | 0.60 |
| | Gateway CPU, us | 135; 126; 126 | 71; 70; 73 | 0.56 |
| | Storage CPU, us | 27; 26; 25 | 23; 22; 23 | 0.88 |
| | Index CPU, us | 47; 41; 42 | 27; 26; 26 | 0.62 |

### Open-loop runs

Every run of the photo and thumbnail searches at 59ac901, and the repeats.

| Load | System | Offered PUT/s: p99 in ms |
|---|---|---|
| Photos | groupstore | 835: 34; 4,175: 36; 8,350: 38; 12,525: 43; 16,000: 65, 67, 67; 16,700: 78, 65, 72, 128; 17,500: 203; 18,300: 109; 20,000: 827 |
| | 4e16a52, on another machine | 16,000: 60, 55, 56 |
| | d0040b8, on a third | 16,000: 66, 64, 66 |
| | 3d77d79, on another machine | 16,000: 61, 65, 58 |
| | Under `syncdelay --serial` | 16,700: 81; 17,500: 110; 18,300: 145; 20,000: 410 |
| | MinIO 2025-01-20 | 1,500: 26; 1,800: 75; 1,970: 68; 2,060: 1,483; 2,160: 1,679 |
| | SeaweedFS 4.18 | 1,800: 37; 2,160: 73; 2,260: 301; 2,370: 811; 2,590: 1,098 |
| | Garage 2.2.0, on another machine | 2: 172; 3: 156 |
| Thumbnails | groupstore | 100,000: 54; 110,000: 65, 76, 72, 77; 120,000: 105 |
| | 3d77d79, on another machine | 110,000: 73, 77, 62 |
| | MinIO | 2,000: 36; 2,400: 37; 2,630: 178; 2,880: 971 |
| | SeaweedFS | 5,000: 59; 5,480: 69; 6,000: 145 |

The estimate of 20,000 photos/s from closed-loop runs (`gateway-cpu.md`) was wrong: p99 passes 100 ms about a
tenth below the closed-loop rate. Machines also differ. A photo at 16,000/s cost 849-861 us on one and 795-803 on the other.

### Uniform deletes at half of goodput

Three consecutive runs at d0040b8:

    scripts/measure_maintenance.py reclaim --warm-gibibytes 50 --rate 8350 --connections 2000 --delete uniform \
        --live-objects 80000 --warmup-seconds 20 --duration-seconds 8 \
        --cluster-arguments=--storage-args=--group-size=256MiB

| p50, p99 in ms | Failed PUTs | Disk use | Gateway, storage and index CPU per PUT, us | The whole command, s |
|---|--:|--:|---|--:|
| 63, 94 | 0 | 1.34 | 368, 544, 228 | 44 |
| 5,767, 5,964 | 26,380 | 1.34 | 689, 1,820, 408 | 66 |
| 2,458, 3,883 | 0 | 1.30 | 620, 931, 291 | 136 |

The last two were seconds behind schedule before the measurement began, with little CPU steal. Their time outside the
28 s of load grew too, which suggests slow fresh memory in the virtual machine (`baseline.md`). That was not
confirmed, so a cause in reclamation is not excluded.

At 3d77d79, without [huge pages](huge-pages.md), three runs had a p99 of 96, 96 and 94 ms, no failed PUT and a disk
use of 1.34. They ran on another machine, so they do not show that huge pages were the cause.

## Version 0.1.0

The same comparison at aa20ff6 gave 1.81 for photos (14,749; 15,922; 15,941 PUT/s) and 1.15 for thumbnails
(86,833; 92,602; 91,929). The cost per byte had halved, but the gateway's cost per request had barely moved
(124 to 114 us), which led to its [second design](gateway-cpu.md). Goodput was then 14,000-15,000 photos/s
and 73,376 thumbnails/s.

## All fixes of 0.5.0 together

`lifecycle --rate 3900 --warmup-seconds 5 --duration-seconds 60`, alternating on an otherwise idle 32-core machine with at most 0.1% steal. Every run held, with no wrong answer.

| Commit | CPU per cycle, us | Median PUT, ms | Worst p99, ms | Index node at the end, MiB |
|---|---|---|---|---|
| de8a9e0 | 2,684; 2,666; 2,670 | 38.7; 38.4; 37.9 | 61; 60; 57 | 197; 205; 212 |
| 918b7f50 | 2,698; 2,760; 2,814 | 39.2; 39.7; 39.4 | 63; 64; 62 | 244; 245; 240 |
