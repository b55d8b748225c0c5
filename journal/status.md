# A status that follows what clients get

## Problem

Health was derived from the controller's map alone, and everything else in the page's JavaScript. With 3 s syncs every PUT
was refused and the page said "healthy, p99 0 ms". Without a controller quorum, dead nodes stayed "up". A disk with 10 s
syncs was named in 2 of 35 refreshes.

## Decisions

**Each node keeps its own 5 s window.** The viewer used to subtract its previous sample, so a reopened page showed an average
since the last visit, and the command had no rates at all. Now one request returns rates, problems, disks and the clock, and
not answering it makes a node `unreachable`.

**Slow disks are probed.** The cause of "2 of 35" was placement: gateways avoid a slow disk, so it has no samples, and a missing
sample counted as fast. Options:

| Option | Result |
|---|---|
| Keep the last sample | The warning outlives its cause, because nothing writes to the disk again. |
| Probe every disk each second | With serial 30-100 ms syncs it takes 3-10% of each disk's sync time. |
| **Probe only without traffic: each second if the last sync was slow, else every 10 s** | Chosen. A probe that has not returned counts with its age. |

The baseline is the lower quartile of the role's disks, not the median: with two slow index nodes of three, the median is slow.
The reported value is the lowest of three seconds, so one slow sync raises nothing and one fast second clears the warning.
`tests/operations/test_status_under_faults.py` requires the name in 12 of 12 refreshes at 100 ms and at 10 s.

**A leaderless group is asked again for 1 s.** Replicas answer at different moments, so a leadership transfer looked like a lost
quorum.

**Alerts read the same report.** They used to sum per-node gauges, which is wrong whenever a node is not scraped. Every index
node now derives the report every 15 s, and the rules take the minimum. Having only the controller's leader do so was rejected:
a new, unscraped node can become the leader.

**One port for HTTP and HTTPS.** Moving the whole port to TLS would have broken health checks and scrapes. The first byte
selects the scheme, and only the paths with a password redirect.

## Each operation, and what is at risk

**A pooled error rate hides a rare operation.** With 280 GETs and 2 PUTs per second, every PUT could be refused below the 1% threshold.
The share is now computed per operation, and uploads are also judged without traffic, from each disk's own count of writable bytes.
The map's free space could not serve: it moves in steps of 2%, which is at least the size of the reserve. Refusals by a quota or a key limit
are listed but leave the health alone, because an alert that any client can raise would be ignored. A quota's 403 had also been
counted as a PUT of 0.2 ms.

**An index disk was only ever probed.** The wrapper around the Raft log's disk dropped the disk's name, so its syncs went to a
histogram that nothing read. The node then saw an idle disk and probed it, behind the log's own syncs.

| Attempt, with constant 5 s syncs under load | Storage disk | Index disk |
|---|---|---|
| Timers around each write and sync, which record no operation that began during another | 5.0 s | 8.6 to 9.7 s |
| Also timing directory syncs, on the guess that the log waited behind them. Wrong, and removed. | 5.0 s | 8.6 to 9.7 s |
| **Passing the disk's name through the wrapper** | 5.0 s | 5.0 s |

An operation that has not returned is shown as "at least" its age, and its real duration then replaces those measurements. The
probe writes 64 KiB instead of one byte, so that it stays slow on a disk that has lost its bandwidth. Timing every operation in
`MonitoredDisk` was rejected without a trial: the sync of a packed group would count as a slow disk.

**"Survives 2" did not mean that a node may stop.** It counts only what reads need. With three storage nodes it is 2, yet stopping
one refuses every upload. With one of four disks at 150 ms, killing another node cut a load of 32 connections from 600 to 105 PUTs
per second. Each node now has its own answer, which also considers uploads, slow and full disks, lagging voters and gateways.

**Disk locations are a row of the controller, not of the map.** Every node caches the map, and only operators need paths. The row
is written at each start and keeps the entries of disks that did not open.
