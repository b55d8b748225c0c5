# One dead name server blocked new internal connections

**Found by** a tester of the operator's tools, a model.

**How it showed.** With host names and the first of two name servers down, a restarted gateway never served. After a 15 s link outage, every
GET got SlowDown. `status` said that no index node answers.

**Cause.** The lookup ran inside the handshake's 1 s timeout, and glibc needs 5 s to pass over a server. Its late result was discarded.

**Fix.** The lookup precedes that timeout, and a process remembers each name's last addresses. A connection waits 100 ms for a fresh
result, and then uses those. `status` and the check for a duplicate node look names up before their timeouts start. A name's addresses are
tried 250 ms apart, and not only after one has failed.

A first fix had no effect: its trait method had a default, and the TLS wrapper did not forward it. The method is required now.

**Cost.** While a name server is down, a process's first connection to each name still waits for the resolver, and later ones for 100 ms.

**Test.** `tests/cases/known/first_nameserver_down.py`, also with `--link-flap`.
