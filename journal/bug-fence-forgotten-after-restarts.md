# Peers forgot a fenced process in a rolling restart

**Found by** a tester of the core, a model, in the fix of `bug-copied-directory-runs-twice.md`.

**How it showed.** A paused index node was replaced by a copy of its directory, and the other two nodes restarted in turn. When the original
resumed during a partition, both sides acknowledged PUTs, and 64 were lost.

**Cause.** A node passed on only the fences that it had decided itself.

**Fix.** Each node relays all fences that it knows, the latest 32 for each node. A sequence number orders them alike everywhere.

**Remains.** Fences are in memory. They are lost if all index nodes are down at once while the replaced process stays paused.

**Cost.** Up to about 600 bytes per index node in each frame while a peer rejoins.

**Test.** `tests/cases/consensus/fence_forgotten_after_restarts.py`.
