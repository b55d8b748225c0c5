# The request table at billions of rows

## Problem

At one DELETE per PUT, the table gained two records per cycle and kept each for 24 to 48 hours: 7 to 14 billion
rows of about 60 bytes. Every mutation searched two epochs. The filter that spared those lookups was dropped
after 131,072 keys per shard, which is minutes of that load.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| No period in the key, and expiry by a compaction filter | One lookup, but every insert lands anywhere among billions of rows, and nothing is dropped whole. |
| The record beside the object's row, as a tombstone | No further lookup, but it keeps the deleted name, and listings must skip it. |
| A filter of the whole day in memory | 2.5 to 5 GB per node, beside RocksDB's own filters of the same keys, and lost at each restart. |
| A watermark of signing times, with a small set of recent IDs | Exact for replays and overtaken attempts, but a forked client's repeated ID would overwrite the earlier call's record. |
| Periods of one hour | Least storage, but 25 lookups per retry, and retries come in bursts under overload. |

## Decision

- **A period is a quarter of the retention.** A record lasts 24 to 30 hours, and a retry searches five periods.
- **A recent first attempt searches one period**, or two in a period's first 30 minutes. It can only repeat a
  replay or its own retry, and signatures bound their age. An attempt whose signing time is over 5 minutes from
  the log's clock searches all periods, so a wrong clock costs time and nothing else.
- **That period has a filter** that grows in segments, within 1/32 of the node's memory. Without memory, or after
  a restart, a first attempt costs one lookup until the next period.
- **A replaced object's record goes into the period of its PUT**, so it expires when that request does, and is not
  written at all for an object older than 30 hours. The row holds the log's minute for this: a wall clock would
  have let one slow clock expire records early.
- **Smaller records:** 96 bits of the ID, and 28 of the signature's digest.

## What the shortcut broke

A first attempt that ignores older periods writes no aliases for the calls that it does not see. Three cases
followed, and each has a test in `index/tests/shard/periods.rs`.

1. The retry of an old call found the new call's record. A lookup now prefers the record with its fingerprint.
2. The retry of the new call found an old alias, and a failed conditional PUT could report success. An alias
   from an earlier period than the record is now ignored.
3. A retry that an old record answered did not stop its own delayed first attempt. It now leaves a recent record.

Replicas stop at different log positions before an upgrade, and replay the rest with the new code. Had that written
new records, one replica would have expired a record hours before another. So a shard writes the old table until
it applies its first mutation of format 3.

## Result

Five million records of SDK deletions, written by `store_load --record-count`, take 37 bytes each on disk. Format 2's
took about 60. At Fablewood's 40,000 cycles/s the table holds at most 8.6 billion records instead of 14 billion.
The filter's own gain was not measured apart from the other changes to the store.

## The filter after a leader change

A new leader scanned 16,384 keys of the period, and with more it had no filter for up to six hours. Filters on the followers
would take three to five times the memory, and one long scan would stall apply. The scan now continues by 1,024 keys per 128 probes,
which is meant to cost about as much as their lookups, and the loaded key range is used at once. A shard with 50 million records
and 2,500 probes per second needs a calculated 42 minutes. The gain was not timed.
