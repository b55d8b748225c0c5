# A restarted index node used its own wrong clock while a peer was down

**Found by** a tester of the core, a model.

**How it showed.** One of three index nodes was down, and another restarted with a clock that was 1 h fast. A later `undelete` restored overwritten
bytes for 9 of 20 keys and exited with 0.

**Cause.** The restarted node had no reading of the absent clock, and the later of two readings was its own. The undelete then skipped versions
that were dated after its time.

**Fix.** Nodes relay their readings. Where nothing can correct the clock, as with one index node, a skipped version that is dated over 2 s
after its successor makes the key uncertain.

**Cost.** About 16 bytes per peer in the frames that carry the address book, or that are sent during a rejoin.

**Test.** `tests/cases/cluster/undelete_after_fast_clock.py`, also with `--one-node`.
