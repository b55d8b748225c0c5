# Liveness and lost disks

**Problem.** Repair needs a decision that a disk is gone. A wrong decision copies terabytes, and the
disk may come back afterwards. Every node also downloads the map whenever it changes.

## Heartbeats

Only the last option was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| A Raft command per heartbeat | 600 entries a second at 600 nodes, in the log that PUTs share. |
| The leader probes the nodes | Nodes would still poll for the map, which doubles the messages. |
| Heartbeats to every voter | Three to five times the messages, to save one timeout after an election. |
| One request to the leader, kept in memory, whose response carries a newer map | Chosen. Any index node answers it from its cache, which also gives seed discovery and `status` without a quorum. |

Silence is counted in reconciliation passes, not seconds: a leader that resumes from a pause would
otherwise mark every node down. Free space is republished for all disks at once when any has moved
by 2%. In a unit test with 600 disks, the fastest filling by 10%, that makes 5 map versions.

Idle local clusters, sampled for 15 s on a busy shared VM, with two threads per index node. The figures
include Raft heartbeats and maintenance polling, which were not separated out.

| Storage nodes | Cores, 3 index nodes | Cores per storage node | Open files per index node | Map changes |
|--:|--:|--:|--:|--:|
| 8, one run | 0.40 | 0.017 | 64 | 0 |
| 200, two runs | 0.56-0.60 | 0.008-0.009 | 445-451 | 0 |

## A lost disk that returns

Lifting its fence is unsafe, because a paused gateway may hold a location that repair has passed.
Retiring the disk for good would rebuild a whole node after a 16-minute outage. Instead a fence covers
incarnations, and a disk becomes active only with a new one. A node that was only partitioned gets it
by executing itself again, which reuses the ordinary start-up path.

That needs the map's incarnation to equal the process's. The first `RegisterNode` raised it on every
application, so a retried or late command would have put a running node's groups below the fence. It
now carries a per-process ID and the map version that the process read.

## A heartbeat from an earlier process

`test_node_starts_without_an_unopenable_disk_and_takes_it_back` failed once, without logs. One race gives its
symptom. A node's last heartbeat waits in the leader for the next pass. If the node registers again
without a disk, and the pass runs before the new process's first heartbeat, the old report clears the disk's
failure. No later report mentions that disk, so it counted as healthy and was never rebuilt.

The new process's heartbeat usually replaces the old one in time: 135 restarts at three down timeouts did not
show the race. With 200 ms syncs, which delay that heartbeat, 1 of 30 did. The leader now ignores a heartbeat
whose map version precedes the node's registration; 0 of 30 restarts failed, and a unit test forces the order.

## Full index disks

An index node exits on a failed write, and a shard's replicas fill together, so a full index also ended reads
and the deletions that would free it. Only the last option was built.

| Option | Verdict |
|---|---|
| The leader refuses inserts when its own disk is low | Its followers can be fuller, and the object's bytes are already written. |
| Heartbeats put the space into the map | Changes the stored map's encoding, and needs the controller, which shares those disks. |
| Each gateway asks each index node once a second | Chosen. It refuses at admission, and an older node that lacks the request counts as not full. |

## Partitions

No disk is marked lost while more than max(parity, 10%) of the storage nodes await that decision.

**Wrong first attempt.** The repair timers kept running during the suspension. In a test with 7 of 60
nodes cut off, the first node to return ended the suspension and the other 6 were lost at once. The
timers now restart when a suspension ends.
