# Damaged, full and hung index disks, and wrong clocks

## Problem

An index node treated every disk fault alike: it exited, and after corruption it discarded its directory. Replicas
fill at the same rate and hide the same kind of damage, so two nodes often did that together, and their shards lost
their quorums. A disk that hung was never reported. Log files were removed only by volume, so an idle node kept
deleted names forever. A leader stamped entries with its own clock, so one slow clock expired new objects.

## Decisions

- **A damaged log file is removed, and nothing is rebuilt.** A running node has applied or cached every entry in it.
  A follower that needed the file gets a snapshot. Only damage that is found at start-up costs the directory.
- **A damaged store stays until its groups can spare it.** It still has nearly all rows, and its log counts toward
  quorums. The node gives up its leaderships, declares that it is leaving, and then asks its peers. Of two such nodes
  at least one sees the other and defers. Rebuilding only the affected replica was rejected: one table file holds
  rows of many groups, and blocks the compactions of all. An apply that hits the damage still stops the node at once.
- **A hung disk takes the same path.** Exiting after a fixed time was rejected, because a storage outage that stalls
  all nodes would then also stop reads. Only reporting it would leave the replica unreplaced forever.
- **A log write waits for space.** It can be repeated at the same offset. A failed sync cannot, and stays fatal.
  A preallocated reserve file was rejected: the log is at most a sixteenth of its disk, and shrinks to the open file
  once the disk's reserve is in use.
- **An entry's time is the median of the index nodes' clocks**, and the later one of two. A time that is too late
  only delays an expiry. Request records never depended on it: they use the leaders' monotonic intervals.

## A wrong first version

Every `EIO` during replay was first classified as corruption. The simulation then made a node discard an intact
directory, after transient errors. Only a read that keeps failing for two seconds counts now.
