# Request fingerprints across an upgrade

## Problem

The fingerprint of a mutation listed its inputs by hand, and encryption added three that it missed. A PUT that was resent with the
same `Idempotency-Key` and another SSE-C key got 200 with the new key's MD5, while the object kept the old key. A search for
others found the checksum algorithm and the replication origin. DeleteObjects had the opposite fault: five versions of one key
shared an ID, so four were refused as reuse of it.

Both fixes change what a request is recorded under. Records last a day, or as long as their object is current, so retries
cross the upgrade.

## Options

The first two were rejected by reasoning about `duplicates.rs`, and not built.

| Option | Result |
|---|---|
| Change the fingerprint and nothing else | A replayed first attempt with another fingerprint looks like a forked client's new request, and is applied twice. |
| Hash a new input only if it is set | Requests without options keep their records. But boto3 names a checksum in every PUT, so most requests still change. |
| Send the old identity beside the new one | Chosen. The shard searches for the old one only if the ID has a record that does not match, or if the ID itself changed. |

The cost is 10 to 19 bytes in each command, one more SHA-256 of a few bytes at the gateway, and a second search for a batch entry that
names a version. Rows do not grow. The effect on throughput was not measured.

An old record cannot tell which SSE-C key its request had. Answering 200 would repeat the fault, so such a retry gets 400 and
changes nothing.

`create_identity` destructures `WriteRequest` without `..`, so a new field does not compile until it is used. Deriving `Serialize`
for the whole request would also include it, but would change every fingerprint with each new field.

## What nearly went wrong

Hashing a part's whole digest looked complete. But a part inherits its checksum algorithm from its upload, which is gone when a late
duplicate arrives, so the duplicate would have had another fingerprint. The fingerprint has the algorithm that the request names.

## Replaying older logs

A command that carries the old identity is known to be of format 4. The first one sets a row in its shard, and only then does apply
write anything that format 3 did not. A replica that replays an older log therefore ends with the same rows as one that applied it
before the upgrade.
