# A disk that stalled while its node started was never used again

**Found by** a tester of the operator's tools, a model, in the fix for disks that are mounted late.

**How it showed.** One of a node's two disks was frozen for longer than `disk_timeout` during the start. It stayed failed after it had resumed,
until an operator restarted the node.

**Cause.** The node retried only the directories that it could not open. This one opened, and hung at its first write.

**Fix.** The node repeats the start's checks of such a disk every second, and restarts itself once they finish in time. A first version repeated only
the probe. A tester showed that one slow sector in another file then restarted the node for ever.

**Cost.** The restart interrupts the node's other disks.

**Test.** `tests/cases/storage/stalled_disk_is_not_reopened.py`, and `slow_sector_restarts_node.py` beside it.
