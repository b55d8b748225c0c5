# At the connection limit, distant clients were closed without SlowDown

**Found by** the independent check of overload, a model.

**Symptom.** With all slots in use and 1,200 new connections per second, 10-18 of 200 HTTPS clients with a round trip of 150 ms were closed with no response.

**Cause.** Half of the connections beyond the limit wait for a slot. The others had 100 ms for their handshake, request and refusal together, so that the listener's backlog would
keep moving. That applied even when hundreds of their permits were free.

**Fix.** Such a connection has 2 s, like the others. It is closed earlier only if it is the oldest, has had 100 ms, and the listener has no permit for the next connection.
All 200 clients then got `SlowDown`.

**Cost.** None was measured. Connections that arrived faster than the up to 1,024 permits were returned could still be closed, which is [fixed separately](bug-refusals-cut-by-later-connections.md).

**Test.** `test_distant_clients_beyond_the_connection_limit_get_slow_down` in `tests/gateway/test_connections.py`.
