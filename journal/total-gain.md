# Total gain against the baseline

Each change was timed alone under different conditions, so the gains cannot be multiplied. This
compares [`baseline`](baseline.md) with 4e16a52 on the reference setup, in three alternating closed-loop runs of each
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

## Open-loop runs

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

## Uniform deletes at half of goodput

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
