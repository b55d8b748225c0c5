# Independent check of the promises

**Problem.** Each component's tests were written by its author. This check was made by a model that wrote
none of the product, against the promises now listed in `docs/guarantees.md`.

## Method

`groupstore check` sends only plain PUT, DELETE, GET, HEAD and LIST. A boto3 recorder
(`tests/faults/operation_recorder.py`) adds 5 MiB and multipart objects, copies whose source is then
deleted, conditional writes, resent requests, and writes that race with DeleteBucket. It writes the same
history format, so no second checker was needed; the price is that both share the checker's blind spots.
Each run ends with `fsck --read-data`, and waits for `fsck --strict`.

Setup: 6 storage nodes, 3 index nodes, 2 gateways of 2 threads, 5 shards, 2-10 ms syncs, 4 MiB groups
reclaimed at 1% dead bytes, on a busy VM.

## Safety

Besides the committed tests, four runs of 120-140 s applied 89 random actions: pauses and crashes of 1 to
11 nodes, forced reclamation and scrubs, and rollbacks and wipes of one index node with up to two storage
nodes. They checked 77,529 acknowledged PUTs of `groupstore check` and 4,777 of the second recorder, while
over 5,000 groups were collected: no violation, and a clean fsck.

Two more runs timed out waiting for readiness, and gave no verdict. In one, an index node was wiped and
the other two restarted before its replacement, which blocks by design until `declare-intact`. In the
other the controller had a leader, and I deleted the logs before finding the unready node. The same seed
and 32 further rounds of wipes and crashes left no node unready. The repeat check reproduced the symptom:
restarting all index nodes 2.5 s after a wipe interrupts the replacement between groups. The controller
had a leader, one shard was blocked, and all index nodes failed `/readyz` until `declare-intact`.

## Repeat after the last fixes

The checker had a blind spot: a 500 or a 403 counted as an ordinary failure. Now every error but `SlowDown`
is a violation. None occurred. `tests/faults` passed on 362570a and on 8a75409. Random runs, with 1,000
further PUT/s that are read back:

| Commit | Seed | Actions | Acknowledged PUT attempts checked | Violations | End |
|---|--:|--:|--:|--:|---|
| fa8c863 | 11 | 20 | 25,340 | 0 | Clean fsck |
| 362570a | 13 | 15 | 30,270 | 0 | Clean fsck |
| 8a75409 | 14 | 11 | 23,453 | 0 | Clean fsck |
| fa8c863 | 12 | 9 | 26,179 | 0 | Not healthy after 120 s; no final fsck |
| 362570a | 12 | 9 | 29,217 | 0 | `fsck --strict` did not pass in 120 s; its output was not kept |
| 362570a | 12 | 9 | 29,750 | 0 | Not healthy after 339 s; clean fsck |

Seeds 11 and 13 and the first run of 12 needed `declare-intact` for the documented block. Answer times were
not checked, because gateways were paused.

**Verdict.** No wrong answer and no lost write was found. Two defects are open: a blocked shard
(seed 13034 in `simulation.md`), and seed 12, which forces a reclamation soon after a rollback. Its third
run was for diagnosis, with longer waits. `status` showed 4 to 251 degraded chunks for over five minutes,
while 17 runs of fsck found none. From the code: verification takes a fragment that was compacted after its page was read
for a missing one, fails to repair it, and scans again; unlike fsck, it does not reread the row. That probably explains
the first timeout. The second did not recur. `repair.md` has the later diagnosis and fixes.

**Changed tests.** `test_slow_replica.py` now waits for the follower before it throttles the leader, so it
has one slow replica as specified. It again allows no refusal on other shards, and is as strict.
The closed loop in `test_memory_budgets.py` still overloads (16,483 refusals, 289 successes), and
no retry hides an error. Its storage limit is weaker, 256 MiB against 64 MiB and a peak of 153 MiB: the
product's minimum was raised, and its memory use was not reduced.

## Findings

| Finding | Evidence | State |
|---|---|---|
| A resent PUT overwrote a newer one after its bucket was deleted and created again | Found by reading: the request ID and the shard depended on the bucket ID | Fixed |
| Goodput collapsed on 20 MB/s disks | 260 PUT/s with 32 clients, 26/s with 2,000; admission had a floor of 1,024 PUTs | Improved: 206/s over 10 s, but one answer took 3.0 s |
| Stalled connections at the limit blocked new ones | No answer in 60 s | Improved: 2.1 s |
| `/readyz` failed during one shard's leadership transfer | 1 to 48 probes a run | Fixed |
| A gateway exceeded a 512 MiB budget | 500-539 MiB | Fixed: 399-440 MiB |
| A stalled shard got other shards' PUTs refused | 13 of 301 | Fixed in 21cbdac: 0 of 402 |
| A storage node exceeds a 64 MiB budget | 80-134 MiB; 267-325 MiB at the default of 1 GiB | The minimum is now 256 MiB, with a peak of 161 |
| `status` is "healthy" for `--down-timeout` after nodes return wiped | A script that trusted it wiped four nodes of six, and lost objects | Fixed: "degraded" at once |
| The deadline is per step | With 600 ms syncs, a 20 MiB copy got its 503 after 2.4 s, and DeleteBucket took 3.1 s | Documented |

Index nodes peaked at 76 MiB, so this load says nothing about a full block cache. At default budgets,
6,000 stalled uploaders caused no refusal at 500 PUT/s; the p99 was 168 ms in the first second, and then
39-44 ms as without them.

## Slow replica, poisoned batch

`pytest -s tests/faults/test_slow_replica.py` on 11 cores, two runs. Median/maximum PUT latency in ms:

| Phase | Slow shard | Other shards |
|---|---|---|
| No fault | 25/46, 25/32 | 25/42, 26/35 |
| Follower at 500 ms and 50 entries/s | 29/61, 31/51 | 27/42, 28/48 |
| Leader, the same | 30/67, 30/59 | 28/48, 28/45 |
| 15,000 PUTs wait and fail | refused within 1,817, 2,023 | 27/47, 27/360 |
| Their retry fails | refused within 342, 458 | 25/46, 25/62 |
| Their retry succeeds | answered within 421, 470 | 27/113, 26/137 (2 refused) |

No health check failed, and the slowest took 37 ms. The 2,023 ms was a probe beside the 15,000, which had
their answers within 1,853 ms. One sync per write against group commit is in `group-commit.md`.

**Wrong guesses.** The first backlog never formed: admission refused all 15,000 on their headers, so the
test now sends every head before the stall. A throttled leader seemed to stall its shard for 1.6 s, but the
follower from the previous phase had not caught up, which made two slow replicas. The memory test first
counted requests that the load generator never sent as errors; it now runs a closed loop without retries.

## Known counterexamples

Each of the 23 has a test whose body I read. I did not mutate the code to see them fail.

| | Counterexample | Test name begins with |
|--:|---|---|
| 1 | Failed sync | `a_failed_sync_fails_every_written_append` |
| 2 | Page-cache tail | `entry_recovered_from_the_page_cache` |
| 3 | Store ahead of the log | `store_flushed_beyond_the_logged_commit_index`, `rocksdb_` |
| 4, 5 | Rolled-back voter | `rolled_back_replica_does_not_` |
| 6 | Regressed log | `idle_leader_repairs_a_follower` |
| 7 | Reused read context | `delayed_confirmation_of_an_earlier_read`, `confirmation_of_a_read_before_a_restart` |
| 8 | Forwarded proposal | `follower_does_not_forward` |
| 9 | Reads behind syncs | `reads_do_not_wait` |
| 10 | Slow leader disk | `failed_leader_is_replaced_once` |
| 11 | Retry over a newer PUT | `retried_put_does_not_overwrite` |
| 12 | Stalled DELETE | `stalled_delete_of_an_absent_key` |
| 13 | Stalled conditional PUT | `failed_request_stays_failed` |
| 14 | Retried copy | `test_copy_ignores_a_change` |
| 15 | Request expiry | `records_expire_by_logged_time` |
| 16 | Paused gateway | `put_paused_across_a_whole_collection` |
| 17, 18 | Completion during a collection | `multipart_upload_that_completes_at_any_moment` |
| 19 | Fenced first chunk | `slow_upload_commits_after` |
| 20 | Concurrent relocations | `concurrent_relocations_cannot_share` |
| 21 | Insert after the repair scan | `location_on_a_lost_disk` |
| 22 | Delayed unfence | `delayed_commands_of_an_earlier_deletion` |
| 23 | Stale bucket ID | `test_gateway_with_a_stale_bucket_id` |

The maintainers later added these checks, and saw each fail under a mutation:

| | Mutation | Failure |
|--:|---|---|
| 3 | A restart does not raise the commit index to RocksDB's applied index | `raft` panics |
| 3 | `RocksStore::flush` does nothing | The group does not recover after a truncation |
| 7 | Read rounds start at 0 in every process | A stale read |
| 17, 18 | The completions start after the collection | None overlaps a relocation |

## Check of 0.2.0

Made by another model that wrote none of the product: a reading of the changes since 0e23130, and a new
recorder and checker, which are not in the repository. They share only the cluster launcher with the tests,
so they do not inherit the blind spots of `groupstore check`.

**Load.** 32 clients with their own SigV4 sent PUT, conditional PUT, GET, ranged GET, HEAD, LIST, DELETE,
multipart uploads and resent mutations, to 400 Zipf keys and to new keys. Bodies had 100 bytes to 9 MiB.
Seeds 8 and 9 add copies whose source is then deleted, and PUTs that race with DeleteBucket.
After the first run, `groupstore bench` added 2,000 PUT/s. The cluster had 7 storage nodes, 3 index nodes,
2 gateways, 5 shards, 2-10 ms syncs, and 8 MiB groups reclaimed at 1% dead bytes, on a busy VM.

**Faults**, each after a requested reclamation or scrub: SIGSTOP, SIGKILL and SIGTERM of 1 to 12 nodes, and
a wipe and two rollbacks of one index node with two storage nodes. One rollback restores an old
clean-shutdown marker. Runs with 16 faults add corruption of every group file of one disk, and 3,000
uploaders on 400-1,200 ms syncs. Runs with 20 also kill all index nodes four times while one is added or drained.

| Promise | Check |
|---|---|
| Durability | Every key is read at the end, with two storage nodes and an index node dead; `fsck --read-data` |
| Consistency | No other state lies between two observations of a version; an absence needs a DELETE; a version has at most one `If-Match` successor; a PUT and the deletion of its bucket never both succeed |
| Atomicity | Every byte read belongs to one write that was not rejected; a refused write never overwrites a later one |
| At most once | A resent mutation has its first outcome, and does not extend its write's interval |
| Overload | The only failure is `SlowDown` with `Retry-After`, within 2 s at the client for bodies up to 1 MiB |
| Erasure | After `admin reclaim`, no group file holds the first bytes of a dead single-chunk PUT (not in the first run) |

| Commit | Seed | Faults | Requests | Slowest refusal, ms | Violations |
|---|--:|--:|--:|--:|---|
| b0568af | 1 | 14 | 109,230 | 1,528 | 0 |
| b0568af | 2 | 16 | 174,314 | 1,881 | 0 |
| 0.1.0, upgraded to b0568af by the restarts | 3 | 16 | 114,604 | 2,060 | 3 refusals after 2 s, from gateways that were still 0.1.0 |
| 1686763 | 3 | 16 | 275,145 | 1,558 | 0 |
| 1686763 | 4 | 20 | 309,777 | 1,673 | 0 |
| 7137bf3 | 5 | 20 | 325,862 | 1,581 | 0 |
| 3de374f | 6 | 20 | 156,033 | 1,549 | 0 |
| 84de842 | 7 | 20 | 302,356 | 1,574 | 0 |
| b1d24e4 | 8 | 20 | 299,918 | 1,507 | 0 |
| **8113db2**, after the last fixes | 9 | 20 | 297,679 | 1,717 | 0 |

No run needed `declare-intact`. In each, the checker detected three deliberate changes to the record. Only
the upgrade ran on a disk, and the others on tmpfs. The recorder covers no partition, power loss,
connection limit or TLS, and does not time successes. Its conditions are necessary for linearizability, but not
sufficient for reads of an absent key.

| Finding | Evidence | State |
|---|---|---|
| An unknown subresource ran as the plain operation, also in 0.1.0 | PutObjectAnnotation and UpdateObjectEncryption overwrote the object, and DeleteObjectAnnotation deleted it. 11 operations of botocore's model were misrouted | Fixed in 42d428c |
| A SigV2 URL for one part could replace the object, also in 0.1.0 | `?partNumber=1%26uploadId%3DID` has the same string to sign | Fixed in 42d428c |
| A repeated name in `SignedHeaders` cost CPU and memory without a secret, also in 0.1.0 | One 32 KB request took 1.2 s and 124 MiB | Fixed in 42d428c |
| The first fix refused `Cache-Control` in a PUT's query | Version 2 of the JavaScript SDK presigns it there | Fixed in 5805fdb |
| Simulation seed 700150 failed on 1686763, 1 of 400 | The simulated operator judged a documented double fault by a stale membership | Fixed in 3afc2c5; seeds 700,000 to 700,399 pass on 3de374f |
| `status` could be healthy once during a rolled-back disk's report | Found by reading: it asked the nodes and the shards concurrently | Fixed in ec52ccb |
| A copy read the wrong source if its key had a space, also in 0.1.0 | s5cmd encodes the space as `+`. It got `NoSuchKey`; with both `a b` and `a+b` stored, the copy had the bytes of `a+b` | Fixed |
| rclone's SigV2 requests were refused, also in 0.1.0 | Its `Date` ends in `UTC` | Fixed |
| Many damaged groups are repaired slowly | Each requests its own scan of the index. With 86 reports of damage, the scrub and fsck took 3 minutes under load | They now [share scans](repair.md#many-damaged-groups); that seed was not repeated. One corrupt disk took about 50 s both before (seed 8) and after (seed 9) |

**Suspicions that did not hold.** 69,000 mutated requests caused no panic and no 500. 665 requests of a
scoped key reached nothing outside its scope. 100 PUTs resent after a restore changed nothing. 0.1.0 refuses
index and storage directories of format 2. A lookup restricted to RocksDB's cache returns no older value when
filters and indexes are evicted (`crates/consensus/tests/nonblocking_reads.rs`).

**Changed tests.** None is weaker.

| Test | Verdict |
|---|---|
| Rejoin model | Stricter: it keeps every model and mutant, and adds membership changes and recovery |
| Simulated operator | Stricter, also after 3afc2c5: it unblocks only double faults |
| Simulated faults | Two are added, so the fixed seeds draw other schedules |
| Consensus `membership.rs` | As strict: it waits for the durable membership, with the same assertions |
| Completion during a collection | As strict. Its 100 uploads now span ten groups, but in one, completions 4 ms apart still fall from 21 ms before to 15 ms after the relocation. An assertion now requires that overlap |
| Power loss during a collection | Stricter: packing, punching and relocation |
| Restore, index removal, buffer pool | Stricter: only steps are added |
| Unknown format version in `test_processes.py` | Removed; `test_format_fixture.py` checks both roles and compares file contents |
| Chunked XML body | As strict: 411 has its own test, and the original request now gets 400 |
| Controller liveness, RPC frames, nearly full disk | The same assertions |
| Rolled-back disk | Stricter: redundancy must be full when `status` is first healthy |
| Waits for a healthy status (`cluster_health.py`) | As strict: they accept only the two free-space warnings, and only if the reported space explains them |
| Power loss during catch-up | Stricter: every replica is read, also on RocksDB |
| Delayed read confirmation, index memory | The same assertions; each gains a second test |

The same recorder and checker, unchanged, passed again on ed4e488: 272,303 requests under 20 faults.

## Check of 0.3.0

Made by another model that wrote none of the product, with a new recorder and checker that are not in the
repository.

**Load.** 106 clients with their own SigV4, and two with boto3, sent PUT, conditional writes, copies,
multipart uploads, DELETE, DeleteObjects, GET, ranges, HEAD and LIST, to 120 Zipf keys and to new keys, of which
most were deleted again. Some keys used SSE-C. 70 of the clients were slow, against gateways with a budget of
128 MiB, so uploads were stored in short chunks. Mutations were retried as SDKs do, and also replayed, raced
with their retry, or overtaken by it. From c2eec0a on, `groupstore bench` offered 400 more cycles per second and 50
slow uploads. The cluster had HTTPS, internal TLS, 7 storage nodes, 3 index nodes, 2 gateways, 5 or 16 shards, and
8 MiB groups reclaimed at 1% dead bytes. Three runs used ext4, and the others tmpfs, on a VM without idle cores.

**Faults**, during reclamation, scrubs, key rotation and `encrypt-objects --rekey`: SIGSTOP, SIGKILL and
SIGTERM of 1 to 12 nodes; rollbacks and wipes of one index node with two storage nodes; clean restarts while a voter
is down; sequences of 12 random stops, starts and rollbacks of index nodes; corruption of two disks; slow syncs; drains.

| Promise | Check |
|---|---|
| Durability | Every key is read at the end, with two storage nodes and an index node dead; `fsck --read-data --strict` |
| Consistency | An exhaustive search for a linearization of each key; it detected 20 of 20 added stale reads in each run |
| Atomicity | Every byte, ETag and range belongs to one write; a download ends early only if its object was replaced or its gateway had a fault |
| At most once | A duplicate has the first outcome, and does not extend its write's interval |
| Overload | The only failure is `SlowDown` with `Retry-After`, within 2 s of sending a body of up to 1 MiB |
| Encryption, erasure | No file holds plaintext, nor after `admin reclaim` a deleted key, unless a large PUT of it had failed |

| Commit | Runs | Faults | Requests | Slowest refusal, ms | Violations |
|---|--:|--:|--:|--:|--:|
| fcc07ef | 3 | 23 | 165,769 | 1,606 | 0 |
| c2eec0a | 3 | 28 | 267,309 | 1,702 | 0 |
| 654c938 | 2 | 17 | 221,704 | 1,565 | 0 |
| 7fed773 | 2 | 20 | 148,126 | 1,615 | 0 |
| **5d9b982** | 1 | 7 | 28,702 | 1,625 | 0 |

The first run timed answers from before the connection, and flagged 11 successes for which the recorder itself
had stalled. 300 sequential histories that shared one invocation ID lost no write and repeated none.

**Verdict.** No wrong answer and no lost write was found, and no run needed `declare-intact`. Partitions and power
losses were not covered. Two observations were not separated from CPU starvation, and are open:

- On 7fed773, with 160 corrupt files, two `admin scrub` calls of 90 s each did not finish under load, while further
  scrubs were being requested. After the load, fsck passed.
- Admission sheds heavily on a contended machine. On 5d9b982 it refused most small PUTs for a minute, also
  between faults, while the median success took 100-250 ms against 64 ms at the start. c2eec0a did so once too.

**Changed tests.** Six had become weaker, and were restored after this check: the headers of a refusal, the
search for erased payloads, a fixture of the current format, sealed chunks in the scripted maintenance races, the
limits of the admission model (now 98% of capacity within 80 ms, and before 99%), and the XML size limit with its
stalled senders. These remain:

| Test | Change |
|---|---|
| Packing of small records | The limit of 5/4 counts group and list files, and no longer the whole disk |
| 1,000 closed-loop clients | The model's latency is 333 ms, and was 1 s |
| Periodic erasure of names | It no longer shows that metadata and tags could be found before the DELETE; the `admin reclaim` variant does |
| Format 3 fixture | It has no object of several chunks |
| Corrupt packed file | It waits 3 s before the corruption, with the same assertions |
| `test_upgrade.py` | Removed, because releases no longer run together |

## Check of versions, events and replication

Made by a model that wrote none of the product, but did write the checker of versions (`history-checker.md`). It read the
index's versions and feed, the consumers, and most of the changes to reads, elections, apply and the blob client.

**Load.** That of the previous check, with its recorder, slow clients and cluster. Its bucket also had a webhook that
refused 3% of requests, and replication to a second cluster, which started under load. Six more clients
(`tests/faults/version_recorder.py`) used a versioned bucket with both. **Faults** were those of the previous check, and pauses and
crashes of the second site. Partitions and power losses were not covered.

| Promise | Check |
|---|---|
| The five promises, encryption, erasure | As before. Each run detected 20 of 20 added stale reads. |
| Versions | Every answer fits the order of the events; every version is read at the end, with three nodes dead |
| Events | An acknowledged write has exactly one, in real-time order; none lacks a write; a key's last one is its final state |
| Replication | Both listings are equal once `status` reports no lag, except for SSE-C; the versioned bucket's replica never went back |

| Commit | Faults | Requests | Versioned writes | Events | Slowest refusal, ms | Successes over 2 s | Wrong answers |
|---|--:|--:|--:|--:|--:|--:|--:|
| def2ca1 | 7 | 24,411 | 2,003 | 7,002 | 1,733 | 5 | 0 |
| cb5998b | 10 | 17,340 | 1,414 | 3,953 | 1,839 | 7 | 0 |
| 0602e09 | 6 | 64,197 | 5,185 | 10,481 | 1,582 | 0 | 0 |
| a4dd123, on ext4 | 6 | 54,193 | 4,327 | 8,239 | 1,631 | 0 | 0 |
| **7e6f8b9** | 10 | 54,049 | 2,753 | 16,785 | 1,549 | 0 | 0 |

Requests and events are those of the unversioned bucket. The first four runs shared a machine with a load average of 30 to 80,
so the late successes may be stalls of the recorder. The last had six cores of an otherwise quiet machine.

| Finding | Evidence | State |
|---|---|---|
| An older object replaced a newer write of the second site | Found by reading, and reproduced: removing or tagging a noncurrent version, or setting an ACL, counted as a later write | Fixed in cb33631 |
| Deleted keys remained in the index after `admin reclaim` | 2 of 1,369, in a replication's last reason for a skip | Fixed: none of 9,314 in the later runs |
| Admission kept shedding with no node down | On 0602e09, 38% of requests failed while a PUT's median was 82 ms. On 7e6f8b9 it did not: without a fault, 0 to 5% of small PUTs were refused at a median of 80 to 290 ms. | Not separated from CPU starvation. A later change bounds it to 30 s (`admission.md`) |
| A scrub of corrupt files is slow under load | On 0602e09, two calls of 90 s did not finish while further scrubs were requested. Without those, scrub and fsck took 79 s on a4dd123. | Open; fsck was clean afterward |

**Changed tests.** Three had become weaker, partly on this check's own advice about stalls, and were restored: the 2 s limit at
the descriptor limit, the first client at the connection limit, and the small XML document beside stalled ones. The other replaced
tests that were compared lost no assertion. Test clusters now run on tmpfs, so only those that use `disk_directory` cover a real file system.

## Check of 0.4.0

Made by a model that wrote none of the product, with a new recorder and checker that are not in the repository. The run on
21a5b42 was an earlier independent check, with its own recorder and checker.

**Load.** 40 clients with their own SigV4, of which 24 were slow, sent PUT, DELETE, GET, HEAD and LIST to 60 Zipf keys and to new keys,
in an unversioned and a versioned bucket. Bodies had 100 bytes to 9 MiB. Mutations were retried with their request ID, and replayed
later. A webhook refused 3% of requests. Another client erased prefixes through the gateways, with an `--erase` key. The cluster had
7 storage nodes, 3 index nodes, 2 gateways, 5 shards, and 8 MiB groups reclaimed at 1% dead bytes, on ext4.

**Faults**, during reclamation: SIGKILL, SIGTERM and SIGSTOP of 1 to 12 nodes, and wipes and rollbacks of one index node with two
storage nodes. Each started once `status` reported full fault tolerance.

| Promise | Check |
|---|---|
| Durability | Every key and version is read at the end, with two storage nodes and an index node dead; `fsck --read-data --strict` |
| Consistency | An exhaustive search for a linearization of each key |
| Atomicity | Every body and ETag belongs to one write; a refused PUT never follows one that started after the refusal |
| At most once | Each of 16,276 replays has the first outcome; an acknowledged PUT has exactly one version |
| Overload | The only failure is `SlowDown` with `Retry-After`, within 2 s of sending a body of up to 1 MiB. Answers are not timed during a gateway's fault |
| Events | An acknowledged PUT has exactly one, in real-time order; none lacks a write; a key's last one is its final state |
| Erasure | Each of 94 has the exact count, one ID when resent, an empty listing and a receipt. No data directory holds its prefix, while kept names are found |

| Commit | Faults | Requests | Acknowledged writes | Slowest refusal, ms | Violations | Falsified histories detected |
|---|--:|--:|--:|--:|--:|--:|
| 21a5b42 | 13 | 42,516 | | 1,546 | 0 | 16 of 16 |
| 53e83f7 | 22 | 85,916 | 28,605 | 1,506 | 0 | 12 of 12 |
| 53e83f7 | 37 | 142,933 | 45,406 | 1,511 | 0 | 12 of 12 |
| **5ebd5b7**, built before its rebase from the same product code | 33 | 101,133 | 33,325 | 1,509 | 0 | 12 of 12 |

**Restore.** All index nodes were killed under load and their directories deleted. The steps of `docs/disaster-recovery.md` worked as
written. After the hold was released and a reclamation had run, every key was read, and fsck was clean.

| Commit | Acknowledged writes | Lost | Age of the oldest lost write, s | Unreadable or wrong keys |
|---|--:|--:|--:|--:|
| 53e83f7 | 12,529 | 89 | 0.88 | 0 of 4,035 |
| 5ebd5b7 | 11,485 | 221 | 0.92 | 0 of 3,708 |

The README's upload and read-back worked on 53e83f7, with `cluster up` on other ports.

**Verdict.** No wrong answer was found, and no lost write beyond the archive's documented lag. No run needed `declare-intact`.
The load did not saturate the cluster, so this says little about admission. Partitions, power losses, TLS, multipart uploads, copies,
conditional writes, replication and the restore of single shards were not covered. One SIGTERM of all 12 nodes took 34 s until full
fault tolerance, because a gateway ran on for about 30 s. That is within `shutdown_timeout`, and its cause was not found.

**Changed tests**, judged by reading.

| Test | Verdict |
|---|---|
| Reclamation during a verification | The same assertions. The verification now starts from a report of all groups, so one that a restart starts no longer races with reclamation |
| Completion during a collection | Stricter for integrity: ten seeds, including the old one. The overlap is required of any seed, and no longer of seed 4 |
| Packing of small records, nearly full disk | The same limits for objects. They exclude the archive's files, so neither bounds the whole disk |
| Admission, against 0.3.0 | No limit is weaker. Goodput is 99% again, and a stall of 1.2 s must cause no refusal. The convergence test starts with a queue of 300 ms, and the case of 100 ms is gone |
| Admission, against 780b24a | 99% within 80 ms, and 1,000 clients at a latency of 1 s, are restored. Still weaker: refusals may last 2 s after an overload, and had to end at once |
| Short scans during evictions | The same assertions, with 50,000 keys instead of 10,000 |
| Blocks of compacted files | As strict: only its baseline is measured after a reopening |
| Index cleanup and feed, policies, routing, format fixture | The same assertions, adapted to the new interfaces and format |

### After the archive's journal

Two more models checked it, with a third recorder and checker: 36 clients over HTTPS, with multipart uploads, on 7 storage nodes and 8 shards.
The faults were those above, and a generator saturated the cluster for 70 s. The last row is a rerun of the same tools by the author.

| Build | Faults | Requests | Acknowledged writes | Slowest refusal, ms | Violations of P1-P5 | Falsified histories detected |
|---|--:|--:|--:|--:|--:|--:|
| aed0506 | 46 | 624,308 | 212,499 | 1,522 | 0 | 50 of 50 |
| b6b5d5c | 29 | 366,254 | 124,096 | 1,509 | 0 | 50 of 50 |
| With the fixes below | 19 | 197,030 | 66,114 | 1,543 | 0 | 50 of 50 |

Eight restores under load, two of them of single shards, lost no write older than 0.9 s. In five, the journaled ends of the change files were cut off first.
With the journals deleted too, 25 s were lost, so that check can fail.

The first check found one violation: on a slow disk, a snapshot stayed in the journal after an erasure's receipt. The second could no longer reproduce it.
By reading, they also found a snapshot that could be acknowledged without a sync, three races with the audit's removals, and a bad sector that failed
every checkpoint. All are fixed. `list-lost-writes` omitted one lost key, probably a multipart upload that lost only its completion. Two downloads ended early,
apparently because their objects were deleted during `admin reclaim`. Real power losses, versions, events and replication were not covered.

The test of completions during a collection now runs 100 seeds, because the archive spreads the relocations and only 9 have an overlap.
The test of reclamation during a verification needs nearly all of its objects in one group, so it deletes them and repeats its uploads until they are.
A second model read both and found them as strict. It found two others weaker, which are restored: the suspension across a collection, and the
nearly full disk, whose count of bytes was not atomic.

### With versions and erasure

Another model wrote a fourth recorder and checker, which adds versions, erasures and restores, and ran it on 9df899a.

| Faults | Requests | Acknowledged writes | Violations of P1-P5 |
|--:|--:|--:|--:|
| 34 | 204,349 | 52,309 | 0 |
| 30 | 89,320 | 20,730 | 0 |
| 30 | 94,092 | 21,761 | 0 |

The slowest refusal took 1.54 s, no restore lost a write older than 0.75 s, and all 2,166 falsified histories were detected. One `admin erase` failed under
faults for an unknown cause, and its retry was correct. With 128 shards, erasures finished only after the faults stopped. By reading, leaders that change
faster than a snapshot takes can hide a stuck erasure until it is overdue. Power losses, partitions and replication were not covered.

### With power losses and partitions

A fifth model checked the build with the final placement rule on 13 machines, with its own recorder and checker: 24 clients over HTTP for 272 s. The 20 faults were
kills, pauses, partitions, and power losses of single nodes and of all. Of 207,728 requests, 77,936 were acknowledged writes. **It found no violation of P1-P5.** The slowest
refusal took 1.52 s, and all 13 falsified histories were detected. The load did not saturate the cluster.

Five times, all servers then lost power under load, and the index was restored from the archive. Every listed key was readable and right.

| Before the power loss, one index node and two storage nodes were cut off for | Oldest lost write |
|---|--:|
| No partition | 0.10 s |
| 8.6 s | 0.39 s |
| 5.3 s | 1.47 s |
| 3.7 s | 2.19 s |
| 2.8 s, and two other storage nodes missed the restore | 3.47 s |

An append to a silent disk takes 3 s to time out, which probably explains the longer losses. Five samples do not prove the bound of 5 s.

By reading, it found that `restore` derived the `--since` of `list-lost-writes` from the newest shard, so the lost keys of a lagging shard were omitted. It now uses the oldest.
That fix, which changes only what the command prints, came after this check.

### With the mirror, the merged LIST and continuous admission

A sixth model checked these changes, with its own recorder and checker. 33 to 55 clients over HTTP, a quarter of them slow, sent PUT, GET, HEAD, DELETE,
paginated LIST with delimiters, and replayed request IDs, to an unversioned and a versioned bucket with a webhook. Another client erased prefixes.

| Build | Faults | Requests | Acknowledged writes | Slowest refusal, ms | Violations |
|---|---|--:|--:|--:|--:|
| a086a7f | 7 kills and pauses | 14,727 | 5,419 | 1,551 | 0 |
| 8adba32, with 64 shards and an overload | 24 | 18,992 | 5,179 | 1,672 | 0 |
| 36a1cf7, the same | 19 | 16,779 | 4,512 | 1,683 | 0 |
| **With the mirror's fix, on 14 machines** | 2 power losses, of all servers and of all index nodes; 3 partitions; 4 pauses; 1 kill | 114,962 | 41,649 | 1,531 | 0 |

The checker detected 19 of 19 falsified histories in each of the first three runs. In the last, 75 requests to a gateway that was paused or lost power
took over 2 s, and are excluded. Three more nodes then lost power, and every key and version was read. 12 of 36 erasures had no receipt yet.

**Restores from a directory mirror,** after the loss of every index directory under load with deletes and reclamation:

| The mirror in the last 25 s | Oldest lost write, s | Unreadable chunks |
|---|--:|--:|
| Working, in two runs | 0.95; 0.63 | 0 |
| Absent | 25.7 | 0 |
| Replaced by an empty directory | 25.8 | **178 of 573** |

The last row is a violation. Its [fix](index-archive.md#an-unmounted-mirror) and that fix's test were read, but the run was not repeated.

**The overload on the 14 machines missed P5.** CPU steal reached 34%, and no tried rate had a p99 within 100 ms: it was 299 ms at 3,000 small-object cycles/s.
7,000/s were served for 5 s without a refusal, so 9,000 clients offered 10,500/s for 60 s, with two retries, to two gateways of one thread. A storage node and an
index node were killed after about 10 s, and restarted after 46 s.

| Served | Offered PUTs within 100 ms | PUT p50 | Refusal p99 | Slowest answer | Read-back p50 | Failed read-backs |
|--:|--:|--:|--:|--:|--:|--:|
| 4,885/s | 27% | 88 ms | **2.5 s** | **24.8 s** | 1.0 s | 0 |

38% of the PUTs found no free connection. In the first 30 s, every PUT attempt was answered within 1.9 s. Only one gateway was slow, and the requests that it logged took at
most 0.8 s there, so the late ones probably waited in sockets or in the network's tunnel. That is not proved, and no earlier build was run.

Twice on five saturated cores, admission served 100-250 of 500 cycles/s for 17 s or more after a stall, although it had served all before. Faults continued
meanwhile, and this was not separated from CPU starvation.

**Changed tests,** judged by reading, are as strict, and one is stricter. The exception is the test that noisy windows neither hide an overload nor start one:
it was removed with the overload state, and was ported after this check.

**Not covered:** the S3 mirror, any mirror or restore on separate machines, the power loss of a single node under the recorder, `restore-shards`, HTTPS, SSE-C,
multipart uploads, copies, conditional writes, replication, and wiped or rolled-back disks.
