# Index failover, slow leaders and retries

## Problem

In the baseline, a leader with a slow disk kept sending heartbeats and stalled its shards. A request to
a paused leader waited for a 700 ms attempt timeout. Every waiting request retried by itself every 40 ms,
which at 100,000 PUT/s works out to about 300,000 requests per second during an election.

## Decisions

- **One leader search per shard and client.** Waiting requests share it. A request unanswered for 200 ms
  starts the search without giving up its attempt, and is sent again only to a new leader. A shorter
  attempt timeout was rejected: it multiplies the load on a leader that is merely busy.
- **Ranked election timeouts** of 350, 425 and 500 ms, in an order that differs per shard. With random
  ones of 300-600 ms, a single split vote can exceed a second. Ticks are not made up after a stall, so a
  starved node does not campaign. Repeated failures double the timeout; otherwise syncs slower than the
  timeout would never elect anybody.
- **A slow leader is judged against its followers.** Its average delay (the age of its oldest unfinished
  sync or apply) must be three times a follower's decaying peak. A fixed threshold would move every
  leader under general overload. The first version failed the test that stalls all nodes in turn: a
  follower that has just resumed reports its delay from before the stall. A successor must now have
  reported without a gap for 200 ms.
- **Nodes balance leaders themselves**, from the same reports, so no controller policy can move a leader
  back to a slow node.
- **Flow control is driven by the follower.** `raft` reopens a full window at every heartbeat response,
  so a follower with a stuck disk would grow without bound. It now reports congestion, and the leader pauses.

## Result

Reference setup, 4 KiB PUTs at 30,000/s, `scripts/measure.py --fault leader:...`, three runs each. The
victim leads a third of the shards and follows the rest. No PUT failed or was refused.

| Fault | Slowest PUT, ms | p99 in the fault's second, ms | p99 in the next, ms (42 before) |
|---|---|---|---|
| SIGKILL | 566, 533, 544 | 504, 487, 494 | 47, 46, 48 |
| SIGSTOP | 527, 562, 536 | 481, 512, 489 | 46, 46, 48 |
| syncs 100 times slower | 91, 99, 94 | 48, 67, 62 | 65, 51, 47 |

The slow disk is almost invisible because committed entries are applied without the leader's own sync
(`index-batching.md`).

A node that only follows (one shard, 8,000 PUT/s on 8 shared cores, one run per fault) cost less: no
failed PUT, and p99 at most 52 ms in every second.

## Leadership under saturation

Saturated nodes stall in turn. A follower's peak delay halved in two seconds, so it looked healthy whenever the
leader stalled, and leadership circulated. A replica now counts its recent stalls, with a half-life of two
minutes, and its peak decays more slowly by the square of that count, up to 36-fold. One stall changes nothing.
The price is that a stuck leader whose followers also stall is replaced later: within 3 s in the unit test, whose
followers stall for a second every half minute.

In 22 minutes at about 120,000 PUT/s, while the index grew to 150 million entries (`index-store.md`), the 33
groups had 5 transfers in all. The index was also faster than in the run that showed the problem, so that run does
not isolate this change. The tests in `health.rs` cover replicas that stall in turn.

Single faults were measured again, at 20,000 PUT/s on eight cores. No PUT failed, and the slowest took 92, 102 and
94 ms with slow syncs, 553 ms after SIGKILL and 527 ms after SIGSTOP.

## Log truncation

A review found three faults in the first version. An uncommitted entry of a shard without a quorum pinned
the node's whole log; such entries are now copied forward. A read for a lagging follower could race the
file's removal and stop the node. A snapshot transfer longer than the retention (about 100 s at 40,000
PUT/s) would have repeated forever; the retention now grows up to 16-fold while a follower catches up.

## Starting on a closed connection

A killed leader's sockets close at once, but its followers still waited for the timeout. Each node now keeps one
call open to each peer. When it fails, the first surviving voter of each shard asks for pre-votes. The ranks exclude
the old leader, which had cost 75 ms whenever it was first. With a node heartbeat in every tick, the first timeout
fell from 350 to 275 ms, and a pause of 200 ms still causes no election. A client's search waits at the replicas
for the new leader, instead of polling them every 25 ms.

4 KiB PUTs at 20,000/s, `scripts/measure.py --fault leader:...`. No PUT failed or was refused.

| Slowest answer, ms | Before | After |
|---|---|---|
| SIGKILL | 530, 528, 534 | 283, 108, 110 |
| SIGSTOP | 543, 547, 576 | 372, 353, 348 |

The 283 ms is a timeout. A simulation that delays the dead leader's last appends reproduced such a wait. The first
guess was that the voter refused a candidate whose log had become the shorter one, and then waited for its own turn.
Letting it campaign at once did not fix the test. The trace showed that the late append had also renewed the voter's
lease, so it ignored the vote request. Appends from a peer whose connection has just closed are now dropped. The
table predates that fix.

Packet loss was tested only as retransmission delays of 210 ms in the simulation.

## The log during a reboot

The log was kept only for responsive followers, so a node that rebooted under load needed snapshots of its whole
store. Every node now suspends truncation while a peer has been absent for less than twice `--replace-delay`, or is
rejoining. Followers must do so too, because leadership moves. Always keeping ten minutes would have made every
start replay gigabytes. The limits are a sixteenth of the disk, and one memory pool for the entries' offsets: 8
million entries by default.

## A lost answer voided a handover

The test of clean restarts passed on its fixed seed, and failed on 35 of 60 others. A custodian that still led answered the first nonce
with the floor and also proposed a barrier, which discards the floor. Its connection to the restarted node was often not open yet, so that
one answer was lost, and the shard stayed blocked. The model treats a lost answer as safe, and checks no liveness for it. A custodian
now proposes no barrier while it can repeat the floor. 100 of 100 seeds pass.

## A test that passed only on its seed

The simulation's failover test failed on 35 of 60 other seeds, with an extra election or 402-432 ms after a silent loss.

- **Timeouts that differed by a rank.** A quiescent follower is woken when its leader has been silent for four ticks, and
  counted from zero. One that happened to be awake was 75 ms ahead, which is exactly the distance between two candidates. Both
  now count from the leader's last frame.
- **Four syncs in a row:** the candidate's vote, the voters', the new leader's first entry, and the first command. The two
  votes are now synced at the same time, and commands follow the first entry without waiting for it. With that, no seed was
  over 400 ms. In the first version a candidate could win before its own sync. On a hung disk it then held an entry that
  nobody else could get, and that entry raised a restarted voter's floor for good. A candidate now counts votes after its sync.
- **Balancing during the elections** moved leaders away from whichever node won first. It now pauses for a second.
- **Five voters** waited 75 ms for each candidate with a short log. A voter that refuses one now campaigns at once, and of two
  that ask for pre-votes together, the worse one withdraws.
- **The leader search** used the control connection, which a gateway's worker opens only when it first needs it. So a failover
  could begin with TLS handshakes on the surviving nodes' only thread.
  It now uses the connection that carries the commands. This was found by reading, and its gain was not measured.

The test now runs ten seeds, and passed on 300.

Small-object cycles at 4,000/s with TLS, on a loaded host where p99 was 100-330 ms without a fault. One run each:

| ms after the fault | Before | After |
|---|---|---|
| SIGKILL: sockets closed; leaders elected | 23; 53-68 | 29; 46-51 |
| SIGSTOP: leaders elected | 283-329, and further changes until 933 | 279-289 |

**Wrong guess.** A killed process with a large resident size was expected to close its sockets only after the kernel had freed
its memory. With 0, 1 and 4 GiB of small pages, a test process closed them after 1 ms.

## Leaders that circulated with 256 shards

One run on twelve index nodes had 494 transfers for balance. The likely cause is that every node saw the same peer with too few
leaders, and gave it one, after which that peer had too many. A leader now offers a leadership, and the follower accepts only
while the transfer, with those that it has already accepted, still evens the counts out.

## An outage of the whole disk during a start

The simulation found a node that discarded an intact replica: every I/O failed for 3 s just after its start, and ten failed reads
counted as a bad sector. A failed read is now followed by a write and a sync of a probe file. The log counts as damaged only if
every probe succeeded; otherwise the node exits and keeps its files.
