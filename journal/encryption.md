# Encrypting each chunk once

**Problem.** With internal TLS, a photo's bytes were encrypted and decrypted again on every hop: 300 KB for its appends and
200 KB for its read-back, through three copies inside `rustls`. That added 43% to a PUT (`tls.md`), and still left plaintext on the
disks. Separately, a bit that flipped in a parity fragment before its CRC was computed reached clients as a 200.

The construction is in `docs/security.md`.

## Method

Separate runs on the shared VM differed by more than most gains. So a patched build changed variant every 230 ms during one
lifecycle run on 8 cores, and each variant's CPU time was compared with the baseline's in the same round. Figures are
microseconds per cycle, with the standard error over 45 to 60 rounds. A first attempt with slots of 1 s and medians was useless:
three identical variants differed by 100 us.

## Gain

Photo cycles at 1,800/s, near saturation. The baseline is the kept design: 1,455 us on the gateways, 1,616 on storage nodes and 874 on
index nodes.

| Variant | Gateway | Storage | Index |
|---|--:|--:|--:|
| Sealed fragments inside TLS, with CRCs checked on reads | +14 +- 17 | +105 +- 24 | -41 +- 13 |
| Beside TLS, with a MAC and a CRC on reads too | +23 +- 28 | +15 +- 42 | -11 +- 15 |

So leaving TLS saves about 80 to 120 us, less than the prototype's 191, which also had its own record layer. The index does the same work
in all variants, so its column shows how much one variant's backlog spills into the next. Sealing and opening cost an estimated 40 us, so
the net gain over plaintext inside TLS is small; what the design mainly buys is encryption at rest and verified bytes at no extra cost.

## Choices in the format

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Nonces | A key per chunk from HMAC, and the segment index | Random nonces under the data key: 2^32 segments are four hours at 40,000 photos/s. The blob ID alone as the salt: it relies on every caller never to write other bytes under one ID. |
| Cipher | AES-256-GCM, which is what S3's `AES256` tells clients | AES-128 |
| Segments | 16 KiB, across fragment boundaries | Segments per fragment would need a key to change a chunk's layout. 64 KiB would be the least that a slow download can fetch. |
| Digest | One CRC-32C of the sealed bytes: 4 bytes per row, the same in every layout | A CRC per fragment is computed after encoding, so it misses the fault. A cryptographic hash costs 30 to 120 us per photo, and the tags already authenticate. |

A CRC cannot be checked on one fragment, so a scrub reads all of a chunk's fragments over the network. A checksum that is linear
over GF(2^8) would let storage nodes compare parity without that; it was not built. A drain copies fragments unverified,
because verifying takes four reads instead of one.

## Where keys live

Keys only in the controller would add a way to lose data: `recover-quorum` can continue the controller from a replica that never
received a rotation, while shards on other nodes keep the objects that use it.

| Option | Why not |
|---|---|
| Derive all keys from one that never changes | A rotation would not help after a leak. |
| Activate a key once every controller replica has it | With one index node down, an upgraded cluster could take no PUT. |
| Install a key in all shards before it is used | One degraded shard would block the others. |
| **Each gateway stores the key in a shard before its first chunk there** | Chosen. It costs one commit per gateway, shard and key. |

Any prefix of a shard's log then has the keys of its rows. A shard can still lose the key while a gateway remembers having stored
it, so a gateway also gives its current key back to a controller that lacks it. IDs are random, because a counter would repeat
after a recovery. `tests/deployment/test_data_keys.py` has both recoveries.

## Beside TLS

Fragments share the socket with TLS records. A second socket would double the wakeups and need its own failure handling. `rustls` must not
see the raw bytes, so the stream is cut into sections with a length; the records remain the library's. The handshake had to
become strictly alternating, because otherwise `rustls` can buffer the first section while it reads the peer's proof.

A gateway's read needs no MAC and no CRC, since it opens the segments anyway. Only after a tag fails does it read again with both.

## What gained nothing

Photo cycles at 1,600/s, where the baseline was 1,409 us on the gateways, 1,652 on storage nodes and 1,126 on index nodes.

| Variant | Gateway | Storage | Index |
|---|--:|--:|--:|
| Appends by `vmsplice` | -7 +- 8 | -4 +- 19 | +3 +- 9 |
| Decrypt straight from the fragments into uninitialized memory, without the copy | +4 +- 11 | +2 +- 26 | -4 +- 7 |
| Always hold appends and index requests for 2 to 3 ms | -7 +- 13 | -42 +- 32 | -37 +- 9 |
| Always hold those and reads for up to 1 ms | +11 +- 12 | -38 +- 33 | -21 +- 7 |

I expected 50 us from `vmsplice`, which had saved 67 on plaintext at saturation (`zero-copy.md`). In profiles, copying and zeroing
socket pages fell from 7.6% to 2.1% of a gateway, but pinning pages and two more system calls per fragment took most of that back:
all system calls went from 35.4% to 34.0%. It is also unsafe beside TLS. After a connection fails, the kernel can transmit pages
that the allocator has reused for keys or plaintext, so it would need a pool that only ever holds ciphertext. It was removed.
`sendfile` stays, because a page of a group file is never reused while a socket references it.

Holding frames longer saved 1 to 2% at this low rate, and adds to every request's latency, so it was not kept.

## What remains

In a gateway's profile at 2,500 cycles/s, sockets are 32%, of which wakeups are 6%, AES for S3 and for sealing 8%, the GMAC 1.7%,
CRCs 1.2% and parity 0.7%. No function of the RPC layer or the blob client is above 0.7%. Keeping a write's slice lists on the stack and reusing the
erasure coder remove four allocations per write and the coder's per chunk; their gain was not measured. A photo still takes 10 requests to storage nodes.

## Review

A model that wrote none of the construction read the sealing, the key source, the sections beside TLS and the session tickets.
It found no repeated nonce: a chunk key covers one byte string, a MAC key one direction of one connection, and a ticket key one ticket.
The GMAC travels inside TLS, so even a repeated call ID would not expose the authentication key. A range of an unauthenticated read
cannot be moved or truncated, because the key binds the chunk's length and the nonce its position.

Two observations were left. The ETag of an SSE-C object is the MD5 of its plaintext, so whoever may list a bucket can confirm a guess
of such an object's contents. And a gateway that cannot reach the controller keeps sealing with the previous key, so after a leak
`encrypt-objects --rekey` is complete only once every gateway has seen the rotation.

## Checksums of SSE-C objects

The index held them in plaintext. A keyed hash, as for the ETag, cannot be returned to the client. A mask of the same length has no room for a nonce, so two versions
would reveal the XOR of their checksums. A synthetic IV costs 16 bytes, is equal in every attempt, and lets the length tell a sealed checksum from one of format 3.

Two digests without the key remain. The request record of a completion, kept for 24 hours, hashes the part checksums that the client sent. A logged PUT
has the fingerprint of format 3, which hashes the body's MD5.
