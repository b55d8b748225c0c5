# The gateway's chunk cache

**Problem.** A photo GET costs four storage requests, and with Zipf keys most of them fetch the same bytes.

Zipf GETs of 50,000 photos on 400 connections, with 256 MiB of cache per gateway. The method is in `zero-copy.md`.

| Variant | Thousands/s | Gateway, us | Storage, us |
|---|--:|--:|--:|
| Neither | 29.8 (28.4-30.5) | 281 | 179 |
| `sendfile` | 33.9 (32.5-34.9) | 310 | 107 |
| Cache | 37.4 (36.7-41.4) | 265 | 106 |
| **Both** | 41.4 (39.6-45.8) | 266 | 66 |

- **No invalidation.** The key is a blob ID and a chunk index, which name immutable bytes. Every GET still learns
  them from a linearizable index lookup, so a deleted or overwritten object is never served.
- **Admission on the second read** within 512 misses. An upload that is read back once then costs no copy and
  evicts nothing. Only whole chunks of up to 1 MiB are cached.
- **An entry lives 5 s**, however often it is hit. That is below the shortest erasure period, and bounds how long
  the cache keeps reads from finding damaged fragments.
- **Borrowed memory.** A fixed share would shrink the pools that uploads need during a spike. The cache instead
  holds at most half of the pools' unreserved bytes, and an eighth of the budget. It shrinks at each admission and
  every 250 ms.

Sending to the client is now the largest cost. Zero-copy sends of cached chunks were not tried.
