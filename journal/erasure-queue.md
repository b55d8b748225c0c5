# Erasing many accounts

In 0.3.0 each `admin erase` had every disk look up every record, and every index node rewrite its store. It needed the cluster secret and a
process that stayed alive. A photo service erases accounts all day.

## Where the work goes

| Option | Result |
|---|---|
| Compact only the prefix's key ranges | Not built. Names are also values of release, blob, cleanup and feed rows, and are in the Raft log and the archive. A prefix has a range in every shard, so a thousand accounts touch every file anyway |
| Encrypt names with a key per account, and destroy it | Not built. The store does not know where accounts begin, and LIST needs ordered names |
| Wait for the periodic passes, and compare their start times with the removal's | Not built. It adds no work, but a receipt would depend on the clocks of all nodes |
| **Queue the requests, remove at once, and share one pass until the earliest deadline** | Below |

A requested pass resets the index's periodic one, which is due after half of the period. Starting at two fifths therefore replaces it, and
steady erasures cost a quarter more index passes than none.

The storage nodes' part could not be that of `admin reclaim`: at 4 billion objects its lookups would be 99,000 per second, around the clock. A disk
now visits only the groups with a release since their last erasure, and looks up only those that were never audited or have missed a release.
That is true only after the releases have arrived, so the pass first waits until each shard has forwarded the rows that it had at the start.

The removal scanned each shard's cleanup tasks and feed once per prefix. Those scans now take the whole set, and one query finds which of 32
prefixes have rows. Prefixes may not cover each other, so a key's prefix is a binary search and each version is counted once.

## Keeping the receipt true

| Hazard | Answer |
|---|---|
| The queue holds the prefixes, which are names | They are deleted when the removal ends, before the pass. A receipt lists results by index |
| A paused worker resumes after the receipt, and removes new objects | Each shard closes the erasure, and ignores its later steps |
| A client's retry removes new objects | The ID is derived from its request ID |
| A storage node restarts before it has saved a request | It saves none. The worker repeats its request ID, and a node that does not know it begins again |
| A disk is down while the archive is rewritten, and keeps old files | The pass starts again if any disk's incarnation or availability changed meanwhile |
| A shard is restored to before the removal | Its closing row is missing after the pass, and the state is `rolled_back` |
| `Allow` with `NotAction` of the deletions, written for 0.3.0, would allow erasing | Such a statement does not cover the new actions |

The worker runs on a storage node, because `admin erase` has never needed a gateway. An undelete is not queued: its caller waits for the objects.

`admin reclaim` sent its request once, and a disk saves it only at its next poll. After a crash in between, "no open request" read as
"finished". Saving before the answer would fail on a full disk, which is when the command is needed. So an answer now names the disk's
incarnation, and the command asks any other incarnation again. That node then repeats its part, even if it had saved the request.

## What blocks a pass

One threshold of 15 s decided both when the archive's lag is a problem and when it blocks an erasure. It was too high for the first, whose promise is 5 s,
and wrong for the second, because the lag grows throughout a first snapshot. A blocker is now an error, a writer without a step in 15 s, or three leader
changes during one wait. The waiting node counts those, because each leader by itself sees only progress.

## Expiry

Besides the controller's receipt, an erasure left a closing row in every shard, and a row of counts under a keyed hash of each prefix.

| Option | Result |
|---|---|
| Expire only the receipt | Not built. The shards keep most of the state. An ID that is requested again finds its closing rows, and gets a receipt without a removal |
| Expire the shards' rows by their age | Not built. A worker that was paused for longer removes new objects, so safety would depend on a clock |
| **Number the erasures, expire them in order, and keep the lowest live number in each shard** | One row fences all expired erasures. An unfinished erasure delays the expiry of later ones |

## Bytes written

`scripts/benchmark erasure --rate=0 --load=small --other-objects=300000`, on a disk: 310,000 objects, accounts of ten 8 KiB objects. One run each,
on shared cores, so the times are rough.

| Per account | Index nodes | Storage nodes | Index CPU | Time |
|---|--:|--:|--:|--:|
| 0.3.0, mean of 3 | 208 MiB | 37 MiB | 10.6 s | 12 s |
| One pass for each, mean of 3 | 210 MiB | 239 MiB | 3.4 s | 4.9 s |
| **1,000 in one request** | 0.24 MiB | 1.6 MiB | 0.017 s | 0.033 s |

The second row shows the omitted lookups by themselves, beside the other changes since 0.3.0: a third of the index CPU. It writes more than 0.3.0, probably because a pass now also writes three copies of
new archive snapshots. The third row's storage writes are probably packed groups of small objects. Neither was split by cause.

## Beside the lifecycle load

1,000 accounts of ten photos, with the pass at once, on 6 cores of a busy host. No request failed or was refused.

| Cycles per second | PUT p99 before; worst window; after | GET p99 before; worst window; after | Removed; erased |
|---|--:|--:|--:|
| 500 | 62; 80; 64 ms | 13; 40; 12 ms | 19; 28 s |
| 500 | 62; 70; 63 ms | 12; 21; 13 ms | 16; 27 s |
| 500 | 64; 73; 65 ms | 12; 27; 12 ms | 17; 28 s |
| 1,000, with three times the index | 77; 179; 99 ms | 31; 104; 59 ms | 37 s in all |

The aim was an unchanged p99, so this is a miss. The erasure adds about 0.6 cores while it runs.

Removing from 2 shards at a time instead of 8 (`MAX_CONCURRENT_SHARDS`) was tried afterward, at 500 cycles per second. The removal then took 57-65 s.

| PUT p99 before | Worst window of the first 50 s, all removal | Worst later window, with the pass | After |
|--:|--:|--:|--:|
| 61 ms | 66 ms | 66 ms | 60-65 ms |
| 62 ms | 65 ms | 111 ms | 65-68 ms |
| 65 ms | 72 ms | 100 ms | 86 ms |

It seems to halve the removal's effect, but other work on the host varied, and the runs did not alternate. It is not adopted until a quiet host confirms it.

### Many prefixes per command

The removal sent a query and a command for each prefix in each shard. One of each now serves 32 prefixes. At 150 cycles per second on 4 cores,
without LTO, in windows of 5 s:

| Build | Removed; erased | Index CPU meanwhile, with the load | PUT p99: before; removal; pass; after | GET p99: before; worst | Audit lookups |
|---|--:|--:|--:|--:|--:|
| A command per prefix | 15; 23 s | 14.4 s | 33; 37; 43 ms; not measured | 6.0; 6.3 ms | 3,882 |
| **32 prefixes per command** | 2; 11 s | 5.9 s | 34; 41; 43; 35 ms | 4.9; 7.6 ms | 15,918 |
| The same, on a host that became busy | 3; 13 s | 10.3 s | 34; 115; 103; 118 ms | 7.1; 86 ms | 16,535 |

In the third run the load generator's own CPU time rose by half, and the old build's second run then exceeded its time limit. So there is one comparison.

The removal ends seven times sooner, but its one window is a little worse. The worst window belongs to the pass in both builds, so the p99 still rises. The
benchmark asks for that pass at once; by default it replaces a periodic one. The extra lookups probably follow from proofs that the burst of releases drops.
Neither that nor the pass's slow step was isolated.
