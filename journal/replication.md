# Replication: verified copies, conflicts and refused objects

The feed and the fences are in [change-feed.md](change-feed.md). The options here were compared by reasoning and by tests; nothing was timed.

## Problem

Tests against 0.3.0 showed a corrupt replica after one flipped bit in a part, objects that stayed at the target after an expiry or an
encryption with SSE-C, two sites that stayed different after crossing changes, valid headers and keys that were retried forever, and a
procedure after a restore that left old tags and deleted objects.

## A checksum for each part

The index keeps only the MD5 of the parts' MD5s.

| Option | Result |
|---|---|
| Hash while sending, and compare the part's ETag | Verifies nothing at a target whose ETags are no MD5s, such as S3 with KMS |
| A trailing checksum | Needs `aws-chunked` trailers at the target, and gives the copy a checksum that its original lacks |
| **Read each part twice, for `Content-MD5`** | Works at every store. It costs a second local read of multipart objects. |

The parts' MD5s are checked against the stored ETag before the upload is completed, so a wrong local read never becomes a replica either.

## Which object an expiry means

An expiry must delete the copy of the expired object, but not a later write at the target. 0.3.0 gave it the time 0, so it deleted only
what the replication itself had written.

| Option | Result |
|---|---|
| The time of the expiry | Deletes later writes |
| The ETag alone | Deletes an object that was uploaded again to renew its lifetime |
| Mark an equal object as a copy during the first scan, with CopyObject | A new version and an event for every object |
| **The entry has the expired object's ETag and time** | An equal object is deleted if it is not newer than that, or than the subscription. |

A new write of the same bytes is now replicated to a groupstore too, because the target's rules count from its time.

## Crossing changes, without tombstones

A deleted key keeps no time, so an older write of the other site can arrive after the deletion. Tombstones would need a row for each
deletion, and a rule for removing them. The two feeds already hold what is needed:

- While the deletion is pending, its task recognizes a row that arrived later but was written earlier, and still deletes at the target.
- A site that receives a deletion checks whether the target has its own older copy of that key, and deletes it. That costs one HEAD for each
  deletion between two sites that replicate to each other.

Wrong guess: that delaying the write would reproduce the fault. 0.3.0 passed that test, because the deletion's entry reached the running task.
The deletion must be the one that arrives last.

Tags have no time and no condition, so two simultaneous changes exchanged the sites' tags. A writer now reads its row again afterwards, and
repeats if it changed. Equal times were decided by the random site IDs, which is why an old tag won in half of the restores.

## Keys and headers that the SDK refuses

| Input | Cause | Now |
|---|---|---|
| Two `Cache-Control` lines | The SDK refuses the HEAD's response. | Stored headers are taken from the response before the SDK parses it. |
| `Expires: 0` | The SDK removes it from the response. | The same |
| A key of only spaces | The SDK takes it as missing. | Every key gets a suffix, which is removed before signing. |
| U+202F, to MinIO | MinIO collapses Unicode spaces before it verifies a signature. | A content header with one is sent unsigned, and metadata is signed in MinIO's form. |
| A content header in Latin-1 | The SDK signs only UTF-8. | It is sent unsigned. User metadata must be signed, so it becomes a dead letter. |

Wrong guess: that MinIO reformats any date in `Expires`. It dropped ISO 8601, RFC 850 and numeric zones, so it now gets an HTTP date.

A list of error codes cannot say which failures are the object's: U+202F gave the same 403 as a wrong secret. So a HEAD of the bucket
follows each failure. If that succeeds, the key may become a dead letter, which is safe because dead letters are retried.

## After a restore

| Option | Result |
|---|---|
| The second site reads every object of the first | Transfers the whole bucket between the sites |
| **`remove-unreadable` at the first site, then `--resync --prune` at the second** | Transfers only the differences. `--prune` now gives its scan the time of the command, so it wins every conflict. |

## Migration

`mc watch` recorded the keys that changed during the copy, but nothing while it was disconnected, and no step would have noticed. The
procedure now asks MinIO for the recent objects, and finds changed tags with `compare --metadata`. That adds two requests for each object,
twice, to the time without writes.
