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
