# Peers forgot a fenced process in a rolling restart

**Found by** a tester of the core, a model, in the fix of `bug-copied-directory-runs-twice.md`.

**How it showed.** A paused index node was replaced by a copy of its directory, and the other two nodes restarted in turn. When the original
resumed during a partition, both sides acknowledged PUTs, and 64 were lost.

**Cause.** A node passed on only the fences that it had decided itself.

**Fix.** Each node relays all fences that it knows, the latest 32 for each node. A sequence number orders them alike everywhere.

The table was still only in memory. So 62 and 64 PUTs were lost when all peers restarted at once, or restarted before the copy did and never
learned the paused process's ID. Each node now saves its table in the file `processes`.

**Limit.** Frames do not wait for that file, or full disks would block every restart. If it cannot be written or is rolled back on every peer
before they all restart, the paused process is unknown again. With `--unsaved`, the case makes those writes fail, and lost 3 to 42 acknowledged
PUTs in 13 of 13 runs. It is expected to fail. Not tried: a node could also save its own process ID, so that a copy fences its predecessor. That
would not help if its own disk is full too.

**Cost.** Up to about 600 bytes per index node in each frame while a peer rejoins, and two syncs on each peer when an index node starts.

**Test.** `tests/cases/consensus/fence_forgotten_after_restarts.py`, also with `--together` and `--before-copy`.
