# Group files in format 3, and the CPU of a storage node

**Problem.** Storage nodes took half of a lifecycle's CPU. On ext4 and XFS, reclamation fell behind at 1,000-2,000
deletes per second. All figures are from a busy 32-core virtual machine and builds without link-time optimization,
so compare only within a table. ext4 and XFS are on loop devices backed by memory.

## Freeing a record

400 punches of 52 KiB, every third record; wall time in us per punch, three runs:

| | ext4 | XFS | ext4 with `discard`, on the machine's own disk |
|---|--:|--:|--:|
| Unaligned | 268-448 | 280-295 | 528-1,079 |
| **Aligned** | 14-15 | 24-26 | 1,365-1,942 |
| Aligned, four threads on one file | 27-37 | 34-45 | 596-925 |
| Aligned, four threads on four files | 23-35 | 29-66 | 152-194 |

The guess was that one file should be punched by several threads. They wait for its inode lock, and on XFS used five
times the CPU. So a call punches in order, and the collector runs several groups at once. That also covers the
third column, where a punch seems to wait for its discard; why an unaligned one was faster there is not known.

Payloads of 16 KiB or more are aligned, which costs a 200 KiB photo 4% of space. An 8 KiB object would pay 50%, so
short records stay unaligned and are packed.

## The record list

A footer in the group file would need no second file. But a list holds keys, which erasure must remove, and a separate
file can be replaced by a rename. It describes only a prefix of its group and the rest is scanned, so one rule covers
old formats, crashes, failed writes, damage and the memory limit, and a new list needs no sync. Extents and heads have
separate CRCs, because freeing by offset needs only the 12 bytes of each extent.

A record that became a hole leaves the list at the next erasure. That first missed records that leave no hole, the
short ones and those of packed files, whose keys stayed. They now leave the list when they are freed.

## Appends and read-backs

A cluster on 8 cores gives each node so little load that wakeups hide everything else. So
`cargo run --release -p groupstore-storage --example fragment_cycles -- --rate 5000` loads one node with photo
fragments over TLS. CPU in us per append, with its share of read-backs; three runs of 3 s. Each row changes one thing,
from one network thread, a write per 256 KiB during a sync, and a cache of 272 MiB:

| | tmpfs | XFS | Kept |
|---|--:|--:|---|
| No change | 135-144 | 131-134 | |
| Two network threads, as before | 158-163 | | No: one per disk |
| A write per 1 MiB | | 105-107 | Yes; the p50 rose from 13.0 to 13.5 ms |
| tmpfs writes on another thread | 158-160 | | Only above 2 MiB, when the network thread is behind |
| No cache, so `sendfile` | 136-139 | | No: a real disk needs the cache |
| Transparent huge pages | 129-132 | 118-125 | No: 8% does not pay for the stalls of `huge-pages.md` |

A later series, on a quieter machine:

| | tmpfs | ext4 |
|---|--:|--:|
| Two threads, a write per 256 KiB | | 115-120 |
| One thread | 114-120 | 99-103 |
| **And a write per 1 MiB, with compact cache keys** | 111-118 | **81-84** |
| That, with a cache of 32 MiB as before | | 157-169 |

A long fragment is received into the aligned buffer that is written and cached, so it is never copied in user space.
That came with the format, and its own gain was not measured. What remains is flat: on tmpfs, a quarter to a half is
the kernel allocating and filling pages, and no function in user space has over 3%. For 8 KiB records on ext4, copies
are 8% and allocation 6%.

## The whole lifecycle

`scripts/lifecycle.py --rate 1000 --live-objects 5000` on 8 cores, for 8 s after 7 s. **One run each**, and the new
build also has the other changes of this release, above all reclamation without lookups and sealed chunks.

| | Storage CPU per cycle, us | Disk use | p99, ms |
|---|--:|--:|--:|
| ext4: 780b24a, then new | 2,995; 1,715 | 1.78; 1.36 | 102; 61 |
| XFS: 780b24a, then new | 3,166; 1,836 | 2.55; 1.38 | 119; 97 |
