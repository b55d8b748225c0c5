# A connection that was being refused was closed for a later one

**Found by** a review of the guarantees, by a model, after [the fix for distant clients](bug-connection-limit-resets.md).

**Symptom.** A full gateway with 116 permits for connections without a slot got 250 clients with a round trip of 250 ms. Some were closed with no response.

**Cause.** When no permit was free, the listener closed the oldest refused connection that had had 100 ms, whatever its state.

**Fix.** A later connection takes a permit only from one that has its `SlowDown`, or that is sent it at that moment, without waiting for its request.
A handshake that has begun keeps its 2 s, and later connections wait in the listener's backlog meanwhile.
An HTTPS connection that has sent nothing for 350 ms cannot be answered, and is closed like any idle connection at the limit.

**Regression.** An independent tester, a model, then saw refusals take 5.2 s and more, because the wait in the backlog had no bound. It now shortens the wait for a slot,
and counts as the wait for a handshake, after 1 s of which an HTTPS connection is closed.

**Limit.** A handshake holds a descriptor for a round trip, so a gateway can refuse only about one HTTPS connection per permit and round trip. With `ulimit -n 1024`, 500 clients per second
and a round trip of 250 ms, 2,779 of 4,000 got `SlowDown` and the others were closed, all within 1.8 s. A usual gateway has nine times the permits.
Sending the refusal with the server's first flight of TLS 1.3 could lift that limit, and was not tried.

**Tests.** `tests/gateway/test_connection_overflow.py` and `tests/cases/overload/refusals_wait_in_backlog.py`. The former shows the limit with a round trip of 1.2 s, as an expected failure.
