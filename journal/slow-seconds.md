# Slow seconds near saturation

**Problem.** With a tenth or more of the CPU idle, some seconds have twice or three times the usual p99. They decide whether a window holds.

**Method.** A profile of all server cores at 400 Hz ran through 68 s of the lifecycle load: 8cf9e50, 2,300 photos/s, 6 cores of CPU family 26.
For each second, it lists the functions whose samples far exceed their median. The p99 of an ordinary second was 90-140 ms.

| Seconds | Their worst p99, ms | What grew |
|---|--:|---|
| 0-3 | 430 | The kernel's first touch of new pages: 2.6 core-seconds in the storage nodes' writes, and 0.3 in the gateways' page faults |
| 11-12 | 239 | All three index nodes flush their memtables |
| 21-23 | 385 | First touches again: 0.5 and 0.25 core-seconds |
| 33-34; 61-62 | 187; 130 | Flushes |
| 37-40 | 319 | A compaction on the index nodes, a minute after their start; then first touches |

The profile's seconds lag the generator's by about two. One second at 227 ms had no outlier.

**First touches are the machine's.** The same kernel function, with the same number of pages to clear, takes several times longer in those seconds. The
host backs a virtual machine's page only when it is used, and warming 22 of the 31 GiB beforehand did not prevent that.

**Flushes and compactions are ours.** The replicas apply the same commands, so they flush at the same moment, and together take a core for about half
a second. That matters only where the roles share their cores.

**A lower priority did not help.** With RocksDB's threads at nice 19, two runs of 40 s at 2,400/s had a p99 of 198 and 218 ms, against 237 and 213. The same
seconds were slow, and these runs had more CPU steal (2-4% against 1%). It was not kept, because a starved flush stalls writes.
