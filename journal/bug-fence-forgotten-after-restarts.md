# Peers forgot a fenced process in a rolling restart

**Found by** a tester of the core, a model, in the fix of `bug-copied-directory-runs-twice.md`.

**How it showed.** A paused index node was replaced by a copy of its directory, and the other two nodes restarted in turn. When the original
resumed during a partition, both sides acknowledged PUTs, and 64 were lost.

**Cause.** A node passed on only the fences that it had decided itself.

**Fix.** Each node relays all fences that it knows, the latest 32 for each node. A sequence number orders them alike everywhere.

The table was still only in memory. So 62 and 64 PUTs were lost when all peers restarted at once, or restarted before the copy did and never
learned the paused process's ID. Each node now saves its table in the file `processes`.

If no peer could write that file, 3 to 42 PUTs were still lost, in 13 of 13 runs. Each node now saves its own process ID too, so a copy of its directory
fences its predecessor itself, and sends that in every frame while it rejoins. That case then passed 6 of 6 runs.

**Limit.** Frames do not wait for that file, or full disks would block every restart. If it cannot be written or is rolled back on the node and on every peer
before those all restart, the paused process is unknown again. `--unsaved --own-disk` shows that, and is expected to fail.

**Cost.** Up to about 600 bytes per index node in each frame while a peer rejoins, and two syncs on an index node and on each peer when it starts.

**Test.** `tests/cases/consensus/fence_forgotten_after_restarts.py`, also with `--together`, `--before-copy` and `--unsaved`.
