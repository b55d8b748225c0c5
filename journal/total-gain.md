# Total gain against the baseline

Each change was timed alone under different conditions, so the gains cannot be multiplied. This
compares `baseline` with aa20ff6 on the reference setup, in three alternating closed-loop runs of each
checkout's own `scripts/measure.py --client-cpus 16-31 --threads 12 --warmup-seconds 1 --duration-seconds 3`.

| Load | Measure | `baseline` | aa20ff6 | Ratio of medians |
|---|---|---|---|--:|
| 200 KiB, 1,000 connections | PUT/s | 8,584; 8,783; 9,323 | 14,749; 15,922; 15,941 | 1.81 |
| | p99, ms | 162; 160; 146 | 95; 87; 84 | 0.54 |
| | Gateway CPU, us | 940; 935; 882 | 531; 488; 492 | 0.53 |
| | Storage CPU, us | 707; 709; 644 | 404; 373; 375 | 0.53 |
| | Index CPU, us | 178; 185; 162 | 96; 88; 88 | 0.49 |
| 4 KiB, 6,000 connections | PUT/s | 73,855; 81,368; 80,172 | 86,833; 92,602; 91,929 | 1.15 |
| | p99, ms | 121; 108; 110 | 106; 96; 96 | 0.87 |
| | Gateway CPU, us | 134; 123; 124 | 122; 113; 114 | 0.92 |
| | Storage CPU, us | 27; 25; 25 | 24; 23; 23 | 0.92 |
| | Index CPU, us | 49; 44; 45 | 35; 32; 33 | 0.73 |

The cost per byte halved. The gateway's cost per request barely moved, and is two thirds of a thumbnail.

Closed-loop throughput was a poor predictor of thumbnail goodput: 92,000/s held closed loop, but an
open-loop 78,000/s had p99 113 ms and 808 refusals. The cause of that gap was not investigated.

## Open-loop photo runs

One run each, plotted in `docs/performance.md`.

| System | Offered PUT/s: p99 in ms |
|---|---|
| aa20ff6 | 1,000: 36; 4,000: 37; 7,500: 40; 11,000: 43; 15,000: 95; 15,945: 242; 16,950: 238 |
| MinIO 2025-01-20 | 1,400: 26; 1,596: 35; 1,820: 330 |
| SeaweedFS 4.18 | 1,769: 26; 2,300: 287 |
