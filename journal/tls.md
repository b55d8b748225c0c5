# TLS

## Problem

Internal RPC proved knowledge of the cluster secret when a connection opened, and then sent plaintext.
Anyone on the path could read objects and S3 secret keys, or relay the handshake and then inject frames.

## Certificates

Per-node certificates from an offline authority were rejected without being built. They add two files
per machine and an expiry date, and every node already holds the secret that grants full control.
Instead, each process derives an Ed25519 authority from the secret with HMAC and issues itself a leaf,
which the standard `rustls` verifiers check. The cost is that one node cannot be revoked alone, and key
rotation restarts the cluster.

The first version used the `ring` provider. `rustls` has deprecated it, so it was replaced by
`aws-lc-rs` before any measurement.

## Choosing TLS per connection

"Plaintext on loopback" cannot be decided by each end alone: a client of 127.0.0.1 and a server on
0.0.0.0 disagree. So a client that permits plaintext sends one byte, and the server answers with its own
requirement. An end that requires TLS never reads the other's preference, so there is no downgrade.

## Cost

Server CPU per PUT in microseconds, for three alternating 3-second runs of `groupstore bench`. The
default 13-node cluster ran on 8 cores of a shared AMD EPYC virtual machine, on tmpfs with 2-10 ms syncs.

| Load | Role | No TLS | Internal TLS | HTTPS |
|---|---|---|---|---|
| 200 KiB, 2,000/s | gateway | 765, 640, 610 | 895, 850, 830 | 730, 740, 815 |
| | storage | 805, 665, 645 | 950, 925, 885 | 675, 695, 780 |
| | all | 2110, 1760, 1680 | 2410, 2320, 2235 | 1850, 1885, 2090 |
| 4 KiB, 20,000/s | all | 335, 295, 314 | 338, 330, 317 | 326, 335, 330 |

By medians, internal TLS adds 32% for photos and HTTPS 7%; each adds 5% for thumbnails, which is within
the noise. The p99 latency stayed at 37-39 ms and 48-52 ms. Maximum goodput under TLS was not measured.

## Buffers

`rustls` reads 4 KiB per system call and buffers 64 KiB per write by default.
`cargo run --release -p groupstore-tls --example transfer_cost` sends and receives on one thread:

| Read buffer | Write buffer | Microseconds per MiB |
|--:|--:|---|
| plaintext | | 157 to 482 in ten runs |
| 64 KiB | 64 KiB | 581, 882, 881 |
| 64 KiB | 256 KiB (chosen) | 826, 546, 547 |
| 256 KiB | 256 KiB | 378, 572, 543 |

The runs are noisy, and only the larger write buffer moves the median. The read buffer stays at 64 KiB
because every connection holds it permanently. Its own gain over no buffer was not measured. What
remains besides AES is the copies through `rustls`'s buffers; kernel TLS and the unbuffered API were not
tried.

## After zero-copy sends

Plaintext appends no longer copy (`zero-copy.md`), a gain that TLS cannot share, so it now adds 43% to a photo's CPU.
Reference setup, 1,200 closed-loop uploaders, three alternating runs of 3 s:

| | Photos/s | Gateway, us | Storage, us | Index, us |
|---|---|---|---|---|
| No TLS | 19,571; 19,117; 19,382 | 343, 361, 352 | 348, 355, 347 | 68, 72, 71 |
| Internal TLS | 14,292; 13,404; 14,122 | 504, 541, 517 | 499, 523, 501 | 84, 97, 87 |

A profile on the shared machine attributes about 80 us to AES, 90 to copies in user space and 80 to zeroing and
filling socket pages. The test kernel has no kernel TLS.
