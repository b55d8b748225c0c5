# Adaptive admission

This replaces the rule in [overload.md](overload.md), which had a fixed target of 70 ms, a floor of 1,024 clients, and
separate modes for timeouts, held refusals, memory queues and slow receivers.

**Problem.** At three times goodput, at most 3% of it finished within 100 ms, because 1,024 PUTs are already more than
100 ms of work. With syncs of 30-100 ms, 70 ms was unreachable, and refusals started at 40% of capacity. One access
key's flood got half of another's PUTs refused.

**Design.** One controller sets a concurrency limit from the median latency, and runs once per class: uploads, reads
and other writes. The classes differ only in the queue delay they tolerate, which is what sheds uploads first. Beyond
the limit, requests wait; after one has waited 500 ms, new ones are refused at once.

The first design inferred the unloaded latency from probes. [The second](#a-baseline-from-sync-times) measures it, and
is the one in use. The gates, lanes and shares are the same in both.

## Options, in a model

`admission/tests` runs the production code of several gateways before one queue with a delay of 25 ms. It has no CPU
cost for refusals, so its figures are upper bounds.

| Question | Tried | Result | Kept |
|---|---|---|---|
| When does the unloaded latency rise? | When a gateway is at its minimum limit and still late | A gateway that others had starved adopted their queue as its baseline and starved them in turn. Latency rose from 66 to 400 ms, and 21% of capacity was within 100 ms. | No |
| | All gateways halve their limits at the same Unix time, for three windows | Their windows were not aligned, and the fast windows afterward made limits overshoot. From an estimate of 320 ms it never recovered. | No |
| | They quarter their limits, and count only requests that started afterward | 90% within 100 ms | Yes |
| | Repeat a probe at once if it lowered the estimate | One gateway repeated alone, measured the others' queue, and tripled its estimate. | No |
| Uploads of 4 s at 3x | Refuse heads while the limit is reached | Bodies arrive 4 s after the decision, so the cluster alternated between a backlog and idling: 71% of capacity. | No |
| | An arrived body admits one more head, less its wait as a share of its upload time | 96-98%. 6-12 uploads per 100 successes are still refused after their body. | Yes |
| Fairness | A key under the mean share uses a second lane | A second flood filled that lane, and 12 of a quiet key's 200 PUTs were refused at the onset. | No |
| | A key may fill it to 1 minus its share of the busiest key's admissions | None refused. Floods of 3x and 1x get 59% and 41%. | Yes |
| Unmarked retries | Remember the refused object keys while shedding | 93% within 100 ms, as with marked ones. It recognizes only retries that reach the same gateway. | Yes |

A fixed number of clients waits instead of being refused, which replaces the floor: 1,000 clients of a cluster with
3,000 PUT/s get no refusal. A twelfth of that wait is added to the target, so that a starved gateway regains its share.

## What real clusters changed

Eight shared cores, one run each, so these show directions only.

- **A probe does not drain CPUs.** Refusals, read-backs and reclamation continue. Its median was 38-50 ms against an
  unloaded 30, so each probe raised the estimate, and the median PUT drifted from 120 to 430 ms in 20 s. Without raises
  it stayed at 80-90 ms. The fastest request of those probes took 25-32 ms, so now only that can raise the estimate.
- **Slow disks.** With a latency of 450 ms, a probe took 1.5 s of every 4, and started refusals on an idle cluster. Probes
  now run only while the target binds, and every 16 s on such a cluster. The first window also held only the fastest
  requests, which gave too low an estimate.
- **Stalls.** One stall of 300 ms at a load of 35 cut the limit to 52. Growth was damped by the clients' upload time of
  12 s, so it stayed near 90 while bodies waited for a second. An unreached limit now stays above the load, and growth is
  damped only while no body waits.
- **Saturated CPUs.** At four times goodput on four cores, even a probe's fastest request was slow. The median PUT rose to
  1.1 s, 53 PUT/s were within 100 ms, and 33,537 read-backs failed. Reads wait for the same CPUs but for no sync, so twice
  their latency is now deducted from a probe. Without reads, a gateway has no such evidence.
- **A gateway that sheds alone.** That deduction trapped four of 60 gateways at 120,000 cycles/s. The other gateways kept the
  index slow for reads too, so no probe raised their target, and their limits fell to 28-47. A model of it settles at 39.
  A probe below a load of 32 now deducts nothing, and the model recovers. This was not repeated on 60 machines, nor
  on saturated cores, where the target can now rise until the limit is 128.
- **Timeouts.** 2,000 closed-loop clients on disks of 20 MB/s never reached a limit of 2,500, and every PUT timed out. A
  median above 1 s now cuts the limit to about a quarter or less of the load. Below that, a fixed number of clients that
  never reaches the limit keeps its queue in the cluster; cutting the limit under such a load failed two model tests.
- **Reads.** With a tolerance of 75 ms, 1,722 read-backs were refused on four saturated cores. It is now 250 ms, and
  uploads can fall to 16 slots instead of 32.

## Measurements

`scripts/lifecycle.py --overload-rate`, two retries, one run each on a busy shared machine. Goodput was about 800/s on
four cores, and was not established on eight, where 1,600/s already missed in that run.

| Cores, syncs, retries | Offered/s, duration | Within 100 ms/s | Successes/s; share of uploads | Refusal p99 | Slowest answer | Slowest read-back; failed | Recovery |
|---|---|--:|--:|--:|--:|--:|--:|
| 4, 2-10 ms, marked | 2,400, 40 s | 749 | 1,411; 59% | 268 ms | 1.1 s | 0.85 s; 0 | 1 s |
| 4, 2-10 ms, unmarked | 2,400, 30 s | 537 | 1,372; 58% | 274 ms | 1.4 s | 0.88 s; 0 | 3 s |
| 8, 2-10 ms, marked | 5,400, 30 s | 382 | 2,263; 42% | 508 ms | 1.0 s | 1.5 s; 0 | 5 s |
| 4, 30-100 ms, marked | 4,200, 20 s | | 2,282; 59% | 2.8 s | 3.1 s | 4.0 s; 39,816 | 10 s |

**Only the first row meets the target for goodput, and none meets it for refusals.** Every refused photo is still
decrypted on the saturated cores. With slow syncs and saturated CPUs, uploads tolerate a longer queue than reads, so
reads are shed first and answers exceed 2 s. Limiting the uploads' queue delay to 175 ms left 1,750 failed read-backs but
only 625 successes/s (with 9,000 connections instead of 4,200), and was not kept. Before that overload, the same cluster served
1,277 of 1,300 cycles/s. A gateway that is not shedding also tolerates twice the latency, and so takes share from one that is.

Beside 3,000 closed-loop uploaders, a quiet key had none of 800 PUTs refused, at a p99 of 309 ms, which misses 100 ms.

## What the tests no longer promise

- The floor let 1,000 closed-loop clients wait up to 1 s. Now they are refused once one waits 500 ms for a slot, which
  is below about 2,500 PUT/s. The floor is what made overloads slow.
- An established overload keeps 98% of capacity instead of 99%, because of the probes. Its answers still take at most
  80 ms. Over 20 s that include the onset, 88% of capacity is within 100 ms.

## A baseline from sync times

**Problem.** A latency that includes queues cannot show what the latency without queues is. Every repair of that
inference added a rule: probes, a deduction for reads, an exception to the deduction, a relaxed target. It still failed
whenever a gateway's first requests met a queue. A flood of 2,000 clients on disks of 20 MB/s then got a target of 800 ms,
its PUTs timed out, and 110 of a quiet key's 200 PUTs were refused with them.

**Design.** Storage and index nodes report how long each sync took, and RPC connections know their shortest round trip.
The baseline is 2.25 times the sum of the median syncs, plus three round trips. It has no feedback from the load, and is
the same on all gateways. The probes, their wall clock, the estimate and the coupling of reads to uploads are gone. What
remains is one control law with two queue delays: 200 ms normally, and 30 ms once refusals have lasted for a second.

| Question | Tried | Result in the model | Kept |
|---|---|---|---|
| What stands for a distant cluster's round trips? | 1.5 times the fastest request ever | A gateway that started under a queue kept that queue as its baseline: 516 of a quiet key's 600 PUTs were refused. It is the first design's fault again. | No |
| | The shortest ping of each connection | None refused; round trips of 70 ms reach 95% of capacity | Yes |
| One target for all loads? | Not built | Sixty machines serve 120,000 cycles/s at a median of 111-124 ms. A target of 66 ms would refuse part of a load that they can serve. | No |
| What if other gateways keep the latency above the target of an overload? | Return to the normal target after 2 s | The gateway serves its whole load again | Yes |
| Which load does Little's law use? | The mean load at the start of the window's requests, not the window's peak | Cause and effect match, so no separate rule for an unreached limit is needed | Yes |
| Do gateways need a bonus for their wait? | Without it | The gateway that changed its target first was starved, and 1,000 closed-loop clients got 12,486 refusals | Bonus kept |
| | With it, but not in the test for an unreachable target | Slow uploads flipped between the targets, and 17 per 100 successes were refused after their body | No |
| What does a timeout count as? | Its own duration | The limit halved only every 1.5 s, and 11% of refusals were late | No: twice that |
| Must an idle limit allow 4,000 requests per second, however slow the syncs? | Yes at first | At the onset of an overload with 30-100 ms syncs, it admitted 2 s of work. Doubling from 512 suffices. | No |

The price of the low target is throughput: at a higher latency the batches are larger, so the same cores do more.

### On real clusters

Four server cores on each of four machines, whose speeds differed by a factor of two. One run each, with two retries.
With syncs of 2-10 ms, 2,100 cycles/s were offered for 20 s, first to the new design and then to the old one:

| Machine, retries | Within 100 ms/s, old | New | Successes/s, old | New | Slowest answer, old | New |
|---|--:|--:|--:|--:|--:|--:|
| 1, marked | 394 | 750 | 1,399 | 1,049 | 0.97 s | 1.05 s |
| 2, unmarked | 172 | 240 | 1,074 | 482 | 1.50 s | 1.15 s |
| 3, marked | 339 | 369 | 812 | 620 | 1.47 s | 1.31 s |
| 4, unmarked | 517 | 917 | 1,508 | 1,216 | 2.07 s | 0.97 s |

That build had the sync times fixed at 6 ms, and a normal queue delay of 125 ms. Refusals had a p99 of 206-373 ms, because
the onset is a large part of so short a run.

With syncs of 30-100 ms, each machine served 1,000 cycles/s, and 3,600/s were offered for 40 s. Three served 1,304-1,356/s
and failed no read-back, where the old design had failed 39,816. Their slowest answers took 1.8, 1.9 and 2.1 s. On the fourth,
which served 816/s, one took 2.9 s, and 767 read-backs failed. Those runs had the higher idle limit.

The flood test that had failed passed 20 of 20 times. On 60 machines at 120,000 cycles/s, no PUT was refused.

**The low target can prolong an overload.** On a host whose cores were two to four times oversubscribed, the independent check saw a
gateway refuse 38% of its PUTs for minutes, at a median of 82 ms. Short queues make batches small, so the refusals that keep the
target low may be caused by it. Leaving the low target when few requests are refused was rejected: at three times goodput on four
cores, only 30-50% were. So the normal target is tried again every 30 s, which costs a real overload about a second of slow
requests each time. A unit test reproduces the trap; the change was not measured on a real cluster.

### Read-backs at the onset

At three times goodput on 16 slow cores, 1-2% of read-backs failed. It did not happen on faster cores, until 17,000 cycles/s were offered to nine
of them. The gauges then showed the limit for reads falling from about 2,000 to 116 in the overload's third second. Uploads still had their
normal target, refusals had begun to saturate the cores, and reads took over 400 ms. Limiting reads does nothing against that.
Reads and deletions now have the longest target, 800 ms, until they are themselves refused for a second.

| Build, in the order of the runs | Failed read-backs | Slowest read-back |
|---|--:|--:|
| Before | 17 | 2.8 s |
| After | 0 | 1.6 s |
| Before | 948 | 2.5 s |
| After | 0 | 1.4 s |

That load is far beyond three times the goodput of nine cores. The runs on the slow cores were not repeated.
On 16 faster cores, with 19,500 cycles/s offered for 60 s, no read-back failed and the slowest took 0.8 s. 2,283 PUTs/s succeeded within 100 ms
and 3,463 in all, which is 35% and 53% of 6,500. Refusals had a p99 of 137 ms, and the slowest answer took 1.3 s.

## Recognizing an overload

**Problem.** 0.3.0 lowered its target after a second of refusals, and kept it low while any request was refused. The low target
itself causes refusals, so after a disk was slow for 15 s, 11% of a light load was refused for 18 s more. A timer ended the mode every
30 s, which slowed one second in 30 of a real overload. The index client had a backpressure of its own, which refused before fairness.

**What was removed.** The index client's backpressure: a failing shard is now an input to the gate, and gets 16 slots. The expiry
timer. The bonus for waiting and the doubling of timeouts, because no test of the model failed without them. The model now has reads,
deletions, the CPU of refusals, and batches that grow with the queue.

Real clusters had four server cores, two gateways and overloads of 15 or 20 s, onset included, one run each. The figures are the shares of
goodput within 100 ms and in all. Other cores of the host were busy, and the same build differed by up to a third between runs.

| Policy | Assumed goodput | 1.5x | 3x, two retries | Slowest answer; failed read-backs | Kept |
|---|--:|--:|--:|--:|---|
| One target of 35 ms, newest waiter first | | Over 80% within 100 ms | | | No: it refuses loads that the cluster can serve slowly |
| 0.3.0, on AMD family 26 | 1,200 | 66%; 120% | 47%; 81% | 1.6 s; none | |
| Demand above the highest throughput measured (c645ed4) | 1,200 | 36%; 146% | 2-3%; 114-122% | 3.1 s; some | No |
| A backlog that grows in consecutive windows with full queues | 1,200 | 88-102%; 150% | 7-8%; 140% | 2.9 s; some | No |
| The same as a running sum, with a pause of 15 s if the target is unreachable, on Intel | 1,200 | 11%; 110% | 7%; 109% | 1.8 s; none | No |
| An unreachable target is raised instead, and a window that looks idle shrinks the sum (64a29dd) | 950 | 33%; 143% | 6%; 126% | 1.8 s; none | No |
| 0.3.0, on Intel | 1,100 | 56%; 119% | 50%; 91% | 1.2 s; none | |
| Only requests that are served shrink the sum (aa25b21) | 1,100 | 150%; 150% | 49%; 95% | 1.1 s; none | Until 8cf9e50 |

The two rejected Intel rows were less optimized builds. The last policy got 46% and 80% at 3x in such a build. Its figure at 1.5x only says that
the cluster could serve that load: the next run, a minute later, also refused nothing, but had 50% within 100 ms.

Every rejected policy with two targets passed the model, and each failed on real cores in the same way. **One gateway kept the long
queue and starved the other.**

- A preload of uploads alone set a peak throughput that cycles never reach, so the gateways disagreed.
- On saturated cores, the medians of consecutive windows range from 35 to 1,200 ms. Any rule that one fast window resets
  rarely fires. The first gateway to fire relieves the others, which then never do.
- Just after the onset, a worker still has a backlog of refused bodies to read. For over a second its latency is high even at the
  lowest limit, which looked like an unreachable target. A pause made that mistake last. Now the target becomes the lowest
  latency achieved plus 30 ms, and the first fast window lowers it again.

Damping the limit's decreases like its increases gave 41% and 75% at 3x, and failed a test of recovery.

Over HTTPS, a refused request with `Expect: 100-continue` and a short body now gets its 100, has its body discarded and keeps its connection.

## A continuous pressure

**Problem.** The last policy above latched an overload state, with two targets. A cold gateway refused for 2-4 s on slow disks. At about
ten times goodput, two cores served 36-44 PUT/s, answers took 3.1-3.6 s and read-backs 7.6-8.0 s, and 129 failed in one of two runs.

**Design.** The pressure is the unserved fraction of first attempts, divided by a quarter. The cluster's queue delay (200 to 28 ms) and
the gate's backlog (1.5 s to 8 ms) fall geometrically with it. Whether requests were refused recently still decides the order of the waiters.

| Tried | Result in the model, unless stated | Kept |
|---|---|---|
| Pressure only after the first refusal | At 1.5x, 7 s of slow requests came first: 56% within 100 ms | No |
| Pressure from the wait at the gate | After a stall, noise made one gateway shed a load that was draining | No: it needs a backlog that keeps growing |
| Each gateway leaves an overload by its own unserved fraction | Two of three left. The third bore the whole cost of short queues, and kept refusing a third of a sustainable load. | No: a drop in demand also lowers the pressure |
| An unreachable target rises by three times the miss | On real cores, one slow half second left a target of 170 ms for 10 s: 19% within 100 ms at 3x | No: by the miss plus at most 28 ms |
| No wait at the gate under pressure | Up to 5 refusals after the overload's end | No: a backlog of 8 ms leaves none |
| A shortest queue delay of 18 ms | Real: 62% at 1.5x and 77% at 3x without retries, against 81% and 83% | No |
| A cluster without queues gets three times its load, a longer wait and no pressure | Real, 3,500 PUT/s on a cold gateway with syncs of 100 ms: 0, 0, 0 and 509 refusals, against 2,206 in one run before | Yes |
| A constant backlog beside a quiet key is pressure | The quiet key stays within 100 ms. **No gain was shown on real cores**; see below. | Yes |

### Refusals in a worker

6,000 cycles/s on two cores, and 3x on four, with two retries for 15 s. A refused photo costs a gateway about 80-100 us, judging from the
gateways' CPU time in the runs in which almost every attempt was refused. Decrypting and copying the body are the largest parts.

| Refusals per round of a worker's tasks | Two cores: PUT/s; slowest answer; failed read-backs | Four cores: within 100 ms |
|---|--:|--:|
| All, with the latched policy | 36, 44; 3.1, 3.6 s; 129, 0 | 33-66% |
| 2, newest first, and all after 1 s | 374; 3.6 s; 0 | 18% |
| 8, the same | 300; 3.9 s; 11 | 23% |
| 32, oldest first | 707; 3.8 s; 0 | 43% |
| 32 and an eighth of the backlog | 220, 243; 3.3, 3.4 s; 0 | 19%, 66% |
| From here, heads keep their slots for 10 ms. 32 and the whole backlog | 97, 110; 2.2, 2.8 s; 0 | 50-54% |
| 32 and a quarter | 198; 1.8 s; 0 | 31-55% |
| 192 and a quarter, which is kept | 120, 132; 2.5, 2.8 s; 0 | 46-69% |

Running refusals only after other work was a wrong guess. Uploads take their CPU time, the clients' connections all end up waiting, and
first attempts are sent late. The slowest answers come at the onset. There, a head gave up its slot as soon as its body was incomplete, so
1,858 heads passed a limit of 512. A wait for the worker still counts as a wait for the client, which the timeout excludes.

### Measurements

Four server cores, `scripts/benchmark overload --goodput 1600 --live-objects 8000`. The search found a goodput of 1,050 under 10% CPU steal, but 1,571
cycles/s were then served with a p99 of 60-310 ms in most seconds, so the harder figure is used. The machine's speed varied by a third between runs, with up to 10% steal.
The continuous policy was built without LTO, and the latched one with it. Figures are the shares of goodput within 100 ms and in all.

| Load | Syncs of 2-10 ms, 30 s | Slowest answer; read-back | 30-100 ms, 20 s, in all | Slowest answer; read-back |
|---|--:|--:|--:|--:|
| 1.15x, none refused | 94%; 115% | 0.6 s; 0.5 s | 114% | 0.7 s; 0.3 s |
| 1.5x | 76%; 99% | 0.8 s; 0.6 s | 124% | 1.5 s; 0.6 s |
| 3x, no retries | 79%; 94% | 0.9 s; 0.5 s | 117% | 1.2 s; 0.7 s |
| 3x | 66%; 90% | 1.0 s; 0.9 s | 104% | 1.2 s; 0.5 s |
| 3x, unmarked | 65%; 88% | 0.9 s; 0.5 s | 127% | 1.2 s; 0.7 s |
| 3x, `Expect: 100-continue` | 56%; 82% | 1.1 s; 0.6 s | 112% | 1.7 s; 1.2 s |
| 6x, for 15 s | 2%; 27% | 0.7 s; 1.1 s | | |

No read-back failed. At 6x the latched policy had 2% and 36%. Alternating runs of 15 s do not separate the two policies:

| Policy | 1.5x | 3x |
|---|--:|--:|
| Latched | 14%; 144% and 58%; 109% | 33%; 65% and 58%; 89% |
| Continuous | 59%; 122% and 62%; 104% | 69%; 96% and 46%; 111% |

Beside 3,000 clients that each ran a full TLS handshake per request, 800 photos/s on established connections had no failure, at a p99 of 96 and 124 ms.
One handshake per round instead of eight gave 88 ms and 12% fewer new connections in one run, and was not kept.

### Sixteen cores

CPU family 26, 20,000 live photos and an assumed goodput of 5,500/s. A search under 5-25% steal found 4,640. Overloads of 20 s alternated, and the figures are as above.

| Policy | 1.5x | 3x | Steal, % | A quiet key's p99; the flood's PUT/s |
|---|---|---|---|---|
| Latched (8cf9e50) | 76; 102, 74; 107, 78; 100 | 62; 78, 48; 62, 59; 75 | 2, 4, 3 | 305 ms; 7,256 |
| Continuous | 62; 84, 68; 102, 59; 102 | 50; 63, 64; 76, 57; 70 | 9, 4, 4 | 142 ms; 5,090 |
| Continuous, without LTO | 66; 135 | 59; 73 | 3 | |
| The same with a shared pressure (4ebe5e8) | 82; 98 | 46; 59 | 3 | |

**The continuous policy is about 13 points worse at 1.5x**, equal at 3x, and better for a quiet key and at 10x. It stays, because it has no latched state.

In 4ebe5e8, gateways exchange their pressures through an index node every 100 ms, and all take their target from the mean. Its one run was better at 1.5x
and worse at 3x. In the model it failed the test of a slight overload, in which a third of the successes became slow, and did worse in a new test of starvation. So it is reverted.

With syncs of 30-100 ms and overloads of 20 s, the six rows served 93, 90, 83, 82, 72 and 81% of 5,500/s. The slowest answer took 1.7 s, and the slowest read-back 0.8 s.
No read-back failed. At 3x, 1-3% of the PUTs counted as errors; in the other runs those were PUTs that found no free connection.

### What remains

- **One gateway can still starve another,** also after [a second attempt](bug-gateway-starves-another.md). Any target that rises with a gateway's own served fraction favors the gateway that is ahead. On real
  cores the one behind also reads more refused bodies, and so is slower. Only a signal that gateways share can end that. For the same reason, a gateway
  may keep refusing when an overload ends through more capacity, if the others keep the latency slightly above its target.
- **A quiet key misses 100 ms.** Beside 750 closed-loop clients on two cores its p99 was 684 ms, and nothing was refused. The latched policy refused
  4,124 of those clients' PUTs, and had 118 ms. Runs of 8 s gave 26-807 ms for the two policies, but are invalid: the quiet client seems to start 7 s late, and
  a tmpfs of 16 GiB reaches the index's reserve. The test for a constant backlog is probably too narrow for real noise.
- The model's bound of 80 ms on every answer of an established overload holds for its seed, but for none of three others. That is [mostly fixed](bug-overload-bound-depended-on-seed.md).
