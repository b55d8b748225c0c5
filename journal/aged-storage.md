# Storage nodes after a year

## 27,000 groups per disk

`scripts/age_storage.py` writes real objects with groups of 64 KiB, which takes two minutes and 2 GB per disk. Writing
the files directly would be faster, but nothing would reference their records, and the first pass would delete them.
The groups are tiny, so this measures their number and not their bytes. On tmpfs, on a busy virtual machine:

| | New | Aged |
|---|--:|--:|
| Shutdown of a node, three runs; each wrote its marker | 0.05-0.06 s | 0.10-0.16 s |
| Start until ready | 0.21-0.31 s | 0.55-0.65 s |
| 2,000 photo cycles/s with 15,000 live, one run of 16 s: CPU per cycle | 3,539 us | 3,565 us |
| Of that, storage nodes | 1,305 us | 1,219 us |
| p99 | 146 ms | 126 ms |

The start lists the directory and opens only the last groups; the sizes of the others are read afterward, one at a time.
The saving of the table and a requested pass visit 1,024 groups between yields. The aged cluster ran far fewer
reclamation jobs, because its static bytes count toward the limit of dead bytes.

## Lookups at 4 billion objects

These are calculated, for 240,000 fragments written and released per second and uniform deletes, so a mean lifetime of 28 hours.

| Cause | Before, per second | Now |
|---|--:|--:|
| The one search of each group for records of failed PUTs | up to 120,000 | 15,000 |
| Relocating a remainder, three lookups per record | 11,000 | 11,000 |
| The periodic pass, with a delivery timeout on each disk in each half period | up to 79,000 | near 0 |
| The periodic pass, per restarted node, for half a period | up to 1,300 | up to 1,300 |

- A half-empty group was searched after 10 s without a release. That suits a benchmark, but a group with 10,000 live
  records that last 28 hours gets one release in 10 s, so it was searched as soon as half was gone. The quiet time is now an eighth of the
  group's age, and otherwise the search comes at a sixteenth of its length.
- A report of releases that timed out made its disk look up all its records, although the forwarder still had the groups
  and delivered them a moment later. Only a forwarder that lost them now says so.

Counting committed records per group would remove the search, but one hedge leaves an orphan in nearly every group, and
reporting each committed offset would add work to every PUT.

## Two scrubs that did not end

`admin scrub` and `admin reclaim` waited until no group was requested, and each new request marks every group again. So
while requests came faster than a pass takes, as in the independent check, no command could end. Requests are now
numbered, and a command waits for its own. A new scrub still restarts the scans of the shards. Corrupt records were also
repaired one at a time; those of a batch now are repaired concurrently. The original run was not repeated.

`damaged_groups_of_one_disk_share_index_scans` needed 5 to 7 scans on each of 150 seeds afterward, with a limit of 20. Which change
removed its dependence on the seed was not isolated.
