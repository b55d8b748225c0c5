# Zero-copy sends between nodes

`vmsplice` has since been removed, and `sendfile` also works beside TLS (`encryption.md`).

**Problem.** `writev` was 54% of a storage node's CPU for photo GETs. Half of that was not the copy: the kernel
zeroes each page that it allocates for a socket. A gateway paid the same for every append.

**Method**, also for `chunk-cache.md` and `wakeups.md`. Separate runs on a shared VM differed by more than the gains.
So a patched build read its switches from a file, and one cluster changed variant every second, in forward and
reverse order. Figures are the median (and range) of four such seconds in a closed loop on the reference setup
(`group-commit.md`), with one thread per storage node. Old group files were truncated meanwhile, to bound memory.
CPU is in microseconds per request.

| Load | Variant | Thousands/s | Gateway | Storage |
|---|---|--:|--:|--:|
| Photo PUT | Copy | 16.3 (16.0-16.7) | 443 | 387 |
| | **`vmsplice` and `splice`** | 17.9 (17.4-18.9) | 376 | 368 |
| The same, second cluster | Copy | 16.5 (15.4-17.4) | 450 | 383 |
| | **`vmsplice` and `splice`** | 18.0 (17.0-18.4) | 389 | 364 |
| Zipf photo GET, no chunk cache | `pread`, CRC, copy | 29.8 (28.4-30.5) | 281 | 179 |
| | **`sendfile`** | 33.9 (32.5-34.9) | 310 | 107 |
| Photo PUT, each read back | `pread`, CRC, copy | 10.5 (10.2-10.8) | 721 | 581 |
| | Copy from the cache of recent writes | 11.1 (10.9-11.1) | 728 | 503 |
| | `sendfile` | 11.3 (10.9-11.4) | 720 | 493 |

Both apply to fragments of at least 24 KiB, a threshold that was not tuned, and **only without internal TLS**.
They were measured on loopback only.

## Appends

The socket references the gateway's pages, and nothing reports when it has finished with them. So a call keeps its
payload until the server answers it or a later call, even after its deadline. When a connection fails, the peer can
still read reused pages. Therefore heads are always copied, and only methods whose handler checks a payload CRC use
this path. The first version kept expired payloads, and their memory reservations, for as long as a failed
connection was not replaced.

## Reads

`sendfile` has no non-blocking mode for the file, so it is used only when `cachestat` (Linux 6.5) finds every page.
Probing both ends with `RWF_NOWAIT` would not do: a record shares them with its neighbours. A page that is evicted
between the check and the send blocks the network thread for one read.

The node verifies the record's head, and only the gateway verifies the payload. A mismatch there now counts as a
corrupt fragment and is reported for repair.

## What remains

The aim of 270 us of storage CPU per photo is missed. In a profile at 374 us, `pwritev` was 64%, `recv` 19% and user
space 12%. tmpfs takes about 3 us to allocate, zero, charge and fill each of a photo's 75 pages. Forcing huge pages
for group files might remove most of that, but would speed up only the benchmark's stand-in for disks, so it was not built.
