# Client connections

## Progress

A download was cut when its socket had not been writable for 350 ms while memory was short. But a
socket becomes writable only after much of its queue has drained, which takes a phone many seconds: 85
of 200 viewers at 256 KiB/s were truncated after `200 OK`.

A wait now restarts whenever the client has sent a byte, or its TCP has acknowledged one. The kernel
raises no event for an acknowledgement, so a blocked writer is woken once per second and reads
`TIOCOUTQ`. `TCP_USER_TIMEOUT` was not tried: it cannot be shortened when the connection table is full.
A reader's TCP reopens its window only in steps, so the timeout is 60 s, and 30 s at the limit.
`TCP_NOTSENT_LOWAT` keeps a slow reader's kernel queue near 256 KiB instead of 4 MiB.

## Half-closed clients

A client that closes and one that only shuts down its sending side send the same FIN. The first must not
have its write committed, and the second expects an answer. Reads are simply answered. For a write, the
gateway sends `100 Continue` in two parts, 250 ms apart: a closed socket resets the first, so the second
fails. HTTP/1.0 has no interim responses, so there the write is still cancelled.

## The project's loop against `hyper` 1.13

One pinned thread accepts PUTs into a buffer and stores nothing. The `hyper` rows use `tokio-rustls`
over a `BufReader` of half the buffer size. The other cores of the virtual machine were busy.

    cargo run --release -p groupstore-http1 --example compare_hyper -- 127.0.0.1:9871 [--hyper BYTES]
    groupstore bench --endpoints http://127.0.0.1:9871 --size 200KiB --connections 500

CPU time per PUT in us, from three alternating runs. Memory is the resident size per connection with
10,000 uploads of 200 KB at 50 KB/s and `--drop-bodies`, from one run.

| Server | HTTPS, 8 KiB | HTTPS, 200 KiB | HTTP, 8 KiB | HTTP, 200 KiB | KiB: HTTPS; HTTP |
|---|---|---|---|---|--:|
| `http1` | 21, 29, 29 | 77, 107, 115 | 16, 18, 24 | 72, 50, 47 | 11; 3 |
| `hyper`, 16 KiB | 35, 40, 43 | 267, 273, 242 | 31, 30, 26 | 207, 154, 156 | 66; 48 |
| `hyper`, 64 KiB | 35, 34, 44 | 296, 230, 257 | 32, 30, 38 | 72, 89, 98 | 119; 78 |
| `hyper`, 408 KiB (default) | 29, 42, 40 | 112, 126, 110 | 24, 32, 32 | 65, 79, 80 | 339; 80 |

`hyper` comes close for photos only with buffers that 15,000 phones would multiply to 5 GiB. The loop
stays. Its fuzz target ran 1.1 million inputs without a finding.

The budget allows 44 KiB per connection: those 11 and the largest head. A first choice of 64 KiB lowered
the connection limit by a third, and clients of an overload test then lost idle connections. One default
gateway held 15,000 HTTPS uploads of 200 KB at 10 KB/s in 2.8 GiB, bodies included.

## The TLS read path

Each connection used to hold a 32 KiB read buffer. Now a read allocates what its caller can take, and a
write encrypts what the socket has room for. With 500 connections, the gateway's peak fell from 119 to
88 MiB. The unbuffered API of `rustls` was read but not tried: it saves a copy on reads, and adds one on
writes. The four copies of this layer were 1.2% of a gateway's profile. It was [adopted later](gateway-cycle.md).

**No CPU gain was shown.** To cancel the machine's noise, two gateways of one cluster ran different
builds under equal loads at the same time. The new build used 3-6% less, but so did the second gateway
in the next experiment, whichever build it ran. That experiment shared one read buffer per thread, cached
header names and the date, and skipped polls of a drained stream. Its CPU time against the plain code:

| New code on | Photo PUT | 8 KiB PUT |
|---|---|---|
| The second gateway | -5, -2, -7, -4, -5% | -10, -7, -1, -3, -3% |
| The first gateway | +6, +4, +17, +1, +5% | +8, 0, +4, 0, +1% |

It was dropped. Run such comparisons in both positions.

## Refusals

Each `SlowDown` used to be held for 50 ms, to bound the CPU time of clients that retry at once. That is
half of the 100 ms that a refusal may take. Spacing one connection's refusals by 50 ms gives the same
bound, and delays no client that backs off. Its effect under overload was not measured by itself.

## The access log

Requests append to one buffer, and a thread writes it every 50 ms. With 8,000 PUTs of 8 KiB per second on
each of two gateways, in both positions, the one with the log used +1, -4, +2, +5, -8 and +2% CPU time
(after a cold first round in each, of -15 and +19%). It is off by default because of its volume, about
300 bytes per request.
