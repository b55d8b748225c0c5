# TLS handshakes of S3 clients

A phone often connects for one upload. No session resumed, and the server's preference for AES-128 had
no effect, because `rustls` follows the client's order by default.

## Tickets

The stock ticketer has a random key per process, so a session would resume on one gateway in twenty.
Tickets are now sealed under keys derived from the cluster secret, the period and a salt.

The first version also gave tickets to TLS 1.2 clients. Such a ticket holds its connection's own keys,
so the cluster secret would have decrypted recorded traffic. They now get none. A TLS 1.3 resumption
still runs a key exchange.

That is also why **resumption gains little with an ECDSA certificate**: it saves only the signature and
the certificate's bytes. Gateway CPU in us per 8 KiB PUT, on two gateways at the same time, at 600 PUT/s
each on a busy virtual machine:

| Build | First gateway | Second gateway |
|---|---|---|
| 780b24a: keep-alive; a connection per PUT | 643, 546, 583 | 1,296, 1,213, 963 |
| New: keep-alive; a connection per PUT, 96% resumed | 720, 636, 636 | 1,230, 1,026, 1,106 |
| New: full handshakes; 70% resumed | 1,076, 1,050, 953 | 1,053, 963, 986 |

A connection costs 390-510 us against 380-670 before, which is within the noise. RSA certificates, whose
signature costs more, were not measured.

## Floods

Handshakes ran in the order of arrival, among all other tasks, so a flood starved established
connections too. A worker now starts eight handshakes per scheduling round, newest first. That needs no
tuned share of CPU time: handshakes get all of an idle worker, and little of a busy one.

A gateway with `--threads 1` was offered 7,000 full handshakes per second for 4 s, beside keep-alive
clients that sent 1,000 PUTs. Three runs each:

| | 780b24a | New |
|---|---|---|
| Keep-alive PUTs that succeeded | 567, 771, 437 | 1,000, 1,000, 1,000 |
| Their p99 | 4.8, 4.5, 4.8 s | 82, 86, 75 ms |
| Flooding PUTs that succeeded | 2,040, 1,130, 3,399 | 6,895, 6,308, 7,942 |
| Their slowest answer | 5.0, 4.3, 5.1 s | 1.1 s |
| Peak memory | 660 MiB | 94 MiB |

The cost: a connection that has waited for 1 s is closed, where 780b24a sent many a late `SlowDown`. That
answer would need the handshake for which there is no CPU time.
