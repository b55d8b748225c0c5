# After an outdated DNS answer, connections stayed on the wrong node

**Found by** a tester of the operator's tools, a model.

**How it showed.** Two index nodes restarted with each other's IP addresses, and their names followed 3 s later. 40 s after that no group
had a quorum, and 24 of 24 GETs got `SlowDown`. With four of seven storage nodes, every GET failed.

**Cause.** A name was looked up only for a new connection. The wrong node passed the handshake and answered the pings, so the
connection never ended.

**Fix.** A connection ends when its name has lost an IP address that it had at the start. The name is checked after 1 s, and then at
doubling intervals of up to 16 s. A failed lookup changes nothing.

**Cost.** Each process looks up each peer's name every 16 s. A name whose answers vary resets its connections, whose requests are retried.

**Test.** `tests/cases/cluster/stale_dns_pins_wrong_node.py`, also with `--storage`.
