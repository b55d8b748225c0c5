# Which index may tell a disk to free bytes

## Problem

Wiping the index nodes and repeating `cluster init` with the same secret made running storage nodes delete
every group file. The new shards had the old addresses, accepted the fences, and referenced nothing. The
only guard was the reclamation hold, which a restore sets and an initialization does not.

## Every path that trusts an absent reference

| Path | What proves that it may, now |
|---|---|
| Punch, pack or delete after a lookup | The answer carries the shard's index ID, and the controller confirms the disk afterward. |
| The same after a release | Also, the report names the incarnation that was current before the shard was asked. |
| Freeing unparseable bytes | The verification state comes from shards with that ID. |
| Declaring a disk evacuated | Its scans and its relocations are checked against that ID. |
| A directory joins an index that does not list it | It stores the ID. Without group files it may join any index. |
| A node misses a restore or a quorum recovery | Both raise every incarnation, so its confirmations fail even after the hold is released. |

## Options

| Option | Verdict |
|---|---|
| Check only that the controller lists the directory | With six index nodes, the three that hold one shard can be wiped and initialized while the real controller survives on the others. So the shard has to identify itself. |
| Have each start register itself in every shard | A running node would register in the foreign shard just as well. |
| Make `cluster init` refuse if storage nodes send heartbeats | It misses a node that is paused or cut off at that moment. |
| Join the new index, with a hold | The earlier behaviour after a restart. One `release-reclamation` then destroys everything, and the new index serves a cluster that looks empty. |
| A random ID from `cluster init` | An interrupted initialization must be repeatable, and would draw a second one. |
| An ID derived from the first index nodes' IDs, in each shard and directory | Built. The node IDs are random and are lost with the directories. |

An index from format 1 or 2 stores no ID, and counts as ID 0 if its shard has settings. A new shard gets
its ID before its settings, so it never looks like one of those.

A node ignores maps with a lower version, so it never learned that the index had been replaced. It now
asks the controller whenever the leader is missing from its map, and restarts if that map is older.

## What remains

If every index replica is rolled back together, to a time after the storage nodes' last start, the ID and
the incarnations still match. A disk frees nothing while the controller's map version is below its own,
but that only shows a rollback past a change of the map.
