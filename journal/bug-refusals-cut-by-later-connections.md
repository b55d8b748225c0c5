# A connection that was being refused was closed for a later one

**Found by** a review of the guarantees, by a model, after [the fix for distant clients](bug-connection-limit-resets.md).

**Symptom.** A full gateway with 116 permits for connections without a slot got 250 clients with a round trip of 250 ms. Some were closed with no response.

**Cause.** When no permit was free, the listener closed the oldest refused connection that had had 100 ms, whatever its state.

**Fix.** A later connection takes a permit only from one that has its `SlowDown`, or that is sent it at that moment, without waiting for its request.
A handshake that has begun keeps its 2 s, and later connections wait in the listener's backlog meanwhile.
An HTTPS connection that has sent nothing for 350 ms cannot be answered, and is closed like any idle connection at the limit.

**Cost.** A gateway refuses at most one HTTPS connection per permit and round trip, so a faster stream of them waits longer. That was not measured.

**Test.** `tests/gateway/test_connection_overflow.py`.
