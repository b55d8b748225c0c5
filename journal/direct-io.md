# Direct I/O and the cache of recent writes

The cache size and the copy described here were replaced in format 3: see `storage-cpu.md`.

**Problem.** A buffered append allocates page cache for bytes that are mostly never read. A direct one leaves
nothing in memory, and an upload is often read back within a second.

Shared VM (see `group-commit.md`), all nodes on its one ext4 disk, 300 closed-loop photo uploaders, every PUT
read back, two alternating runs of 2 s:

| | PUT/s | Storage CPU, us | PUT p99, ms | GET p99, ms |
|---|--:|--:|--:|--:|
| Buffered | 4,586; 4,122 | 585; 564 | 85; 90 | 25; 34 |
| Direct | 3,354; 3,151 | 701; 744 | 120; 120 | 38; 41 |
| **Direct, 32 MiB cache per disk** | 4,814; 4,412 | 440; 500 | 75; 89 | 28; 32 |

The guess that direct I/O wins by itself was wrong: the read-backs compete with the writes for the device.
Below saturation (1,000 PUT/s, three runs) GET p50 was 1.5-1.6 ms buffered, 1.9-2.0 direct, and 1.3-1.5 with a
128 MiB cache. That cache raised p99 in the first second while it touched fresh memory, so the default is 32 MiB,
a 32nd of the memory budget.

The cache is a FIFO of references to the receive buffers, so it copies nothing. Appends complete in location
order, so a lookup is a binary search. An entry is served for one second, which keeps it from hiding corruption
or an erasure for longer. On tmpfs it costs 2-5% of storage CPU without read-backs and saves 13% with them, so it
is always on.

Received fragments are not aligned, so each write is copied into the open file's reusable aligned buffer and
padded with zeros to 4 KiB. tmpfs accepts `O_DIRECT`, where that copy would be pure cost. It reports no
`STATX_DIOALIGN`, which selects vectored buffered writes.

Padding and erased records are both runs of zeros, which a scan skips. The alternative, a marker that says how far
to skip, would keep one block per hole allocated, and a crash between marker and hole would hide unerased bytes.
