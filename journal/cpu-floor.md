# The measured floor of a cycle

**Problem.** Tuning had stalled, and it was unknown how much of a cycle's CPU time and latency could be removed. These trials of
51176d8 led to [sync-thread.md](sync-thread.md), [profile-guided-build.md](profile-guided-build.md) and [request-path.md](request-path.md).

## CPU

Microbenchmarks added up to 1.02 ms per photo cycle. That is unreachable: under load the same kernels run at half their speed.
A minimal gateway and storage node, which are not in this repository, did one cycle's real work and nothing else.
Figures are microseconds per cycle on 8 shared cores of CPU
family 26, in runs of 4-8 s. The floor includes the product's index and 25 us for SigV4. Treat 5% as noise.

|Cycles/s|System|Gateway|Storage|Index|Total|
|---|---|--:|--:|--:|--:|
|2,500; four runs|51176d8|957|872|540|2,369|
||Floor|618|682|540|**1,840**|
|4,400, saturated|51176d8; three runs|777|700|294|1,771|
||Floor; one run|606|601|294|**1,501**|

|Stage at 2,500/s, product / model|Gateway|Storage|
|---|--:|--:|
|Sockets|415 / 339|224 / 169|
|File writes and punches||397 / 371|
|AES, MD5, CRC, parity|212 / 256|35 / 36|
|**All other user code**|**445 / 103**|**251 / 64**|

The index took a constant 1.3 cores from 2,500 to 4,400/s, and takes 2.0 on the reference setup. Files cost as much with
`O_DIRECT` on ext4 with `discard` (433) as on tmpfs; two thirds of that is punching.

|Tried|Effect|Decision|
|---|---|---|
|PGO with fat LTO|-5 to -7%|Build|
|Four shards instead of 32|Index -110|A bound for batching across shards|
|Overwriting freed extents|-236 in the model, -83 to -114 in the product; disk use 1.53-1.68x|No: group files stay append-only, and it needs a crash-safe allocator|
|Pinning roles to cores|-6 to -10%|No: a benchmark setting, not a gain|
|Striping across objects|-112, but +269 with its reclamation|No|
|No transport MAC; no repeated CRCs|-43; -22|No: each protects something|
|Fused 16 KiB passes; `sendfile`; socket tuning; a 2+1 layout|+24; +56; at most -12; none|No|
|io_uring, or an own event loop|At most about -60; not built|No|
|One write per message; four gateway threads instead of two|+137; +140|Keep batches when the cores are busy|

## Where a PUT waits

Milliseconds for the median / the p99 request at 51176d8, on 8 cores. The two syncs alone need a median of 24.

|Stage|28% CPU|69%|89%|
|---|--:|--:|--:|
|Until the head is parsed|2.2 / 3.0|2.2 / 2.9|2.7 / 11.5|
|To storage|1.2 / 1.5|2.1 / 4.8|3.0 / 10.8|
|Slowest fragment: the running sync, then its own|14.7 / 17.4|15.8 / 21.4|17.7 / 24.0|
|Acknowledgement to the gateway's task|1.7 / 2.2|2.4 / 4.0|3.4 / 12.2|
|To the index, and its round|0.3 / 0.6|2.4 / 2.9|3.0 / 6.5|
|Raft commit|10.2 / 13.7|10.9 / 13.6|12.7 / 14.2|
|Apply, and response pacing|0.3 / 0.4|2.3 / 3.2|3.0 / 4.3|
|Back to the client|1.7 / 2.1|2.1 / 2.8|2.9 / 4.9|
|**PUT**, with the smaller stages|**33 / 43**|**41 / 57**|**49 / 89**|
|**GET**|9 / 14|13 / 24|17 / 45|

A sync cycle takes 8-9 ms instead of 6, because three wakeups and the next write lie between two syncs.

|Change alone, in a closed loop near saturation|PUT/s|
|---|---|
|The sync thread starts the next sync itself|+8.6, +2.8, +3.0%|
|No index response pacing|+3.2, +0.8, +1.4%|
|Completions before bodies; the least busy worker|+1.6%; +2.3, -0.2, +1.8%|
|No gateway polling; no storage polling; no index rounds|Within 1%; -4%; -1.4%|
|Earlier MD5 batches; nice values|-2%; none|

The first four formed one patch. On the quiet reference setup, in three alternating runs, it lowered the median PUT
from 42 to 37 ms at 3,400/s, and from 53-56 to 43-46 at 5,900/s. **Goodput did not measurably change** (6,400, 6,400 and 7,400
against 5,900, 7,400 and 6,400): the cores are the limit there. Just above its goodput, the patched build failed up to 1,680 requests
in a step, and the unpatched one none.

## The cost of a refusal

A refused HTTPS photo costs about 7% of a cycle (*x*), mostly to receive and decrypt it. With *a* attempts per failed upload at *k*
times goodput, successes are at most about `(1.1 - a k x) / (1 - a x)` of goodput. That estimate gives 100% at 1.5x, and at 3x 60% with two
retries and 96% with none.

|PUT/s within 100 ms / in all; 6 cores, goodput about 2,300, 14 s|1.2x|1.45x|1.7x|
|---|--:|--:|--:|
|51176d8|1,992 / 2,670|479 / 3,206|1,336 / 2,264|
|One target, and the newest waiter first|2,410 / 2,663|1,887 / 2,387|1,928 / 2,514|

Answering `100 Continue`, refusing and keeping the connection raised the PUTs within 100 ms at 3x from 68 to 526 per second. It
wastes the client's uplink, and one answer took 2.17 s. Leaving refused bodies unread for a second helped only against a finite pool.
