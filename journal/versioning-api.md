# The S3 side of versioning

The [manual](../docs/versioning.md) says what exists. This records the decisions in the gateway and the catalog.

## Where the versioning state lives

A gateway's cached bucket is up to 500 ms old, and older without the controller. If it decided, a PUT
through a second gateway could replace an object after PutBucketVersioning had returned. So the shard decides.

| Option | Result |
|---|---|
| Only the shards hold the state | No second copy. But nothing records an interrupted change, and reading the state needs every shard |
| The catalog holds it with a revision, and the shards get copies | Chosen. The catalog orders concurrent changes, and `installed_revision` shows an interrupted one to the cleanup worker |

GetBucketVersioning finishes a pending installation before it answers. Otherwise it could report `Enabled`
while a shard still replaces objects.

The first version missed that a backup is not one snapshot. A restored shard can have a higher revision than
the catalog, and would ignore the next change after acknowledging it. A recovery now raises every
revision, and installs the state again.

## Permissions

On AWS a request with a version ID needs another action, and nothing grants it implicitly. Here a key's
`--read` or `--write` scope is implicit, which gave three problems:

- If `--write` covered DeleteObjectVersion, a leaked upload key could destroy what versioning is meant to keep. It does not.
- `--read` covers versions, so an existing `Deny` of `s3:GetObject` could be bypassed by adding `?versionId=null`.
  A `Deny` therefore also binds the version action. AWS differs.
- `DELETE ?versionId=null` worked with a `--write` key before, and tools that empty a bucket send it. It still
  works in a bucket that never had versioning. The gateway asks the controller in that case, because its cache may predate the change.

## A completion's early 200

The task was a test for the early `200` and keep-alive bytes of CompleteMultipartUpload. No such test could
pass: nothing in a completion renews its deadline of 1.5 s, so an early `200` at 1.6 s could only precede `SlowDown`.
The one slow step was combining the parts' CRCs. For 10,000 parts, in three runs on a busy AMD EPYC:

| CRC | Part size | `crc_fast::checksum_combine` | Multiplying by stored powers of x |
|---|---|--:|--:|
| CRC64NVME | 8 MiB | 2,255-2,354 ms | 1.2-1.3 ms |
| CRC64NVME | 512 MiB - 1 | 3,421-3,600 ms | 20-21 ms |
| CRC32 | 8 MiB | 229-234 ms | 0.9-1.0 ms |

By these times, a full-object CRC64NVME upload of more than about 6,500 parts failed on every retry. Renewing the deadline would
have fixed that, but an early head cannot carry `x-amz-version-id`. The combination is now 20 lines that a
test compares with the library, and a completion has no keep-alive. A slow copy still has, and so lacks that header.

## Quotas

Usage is a sum over all shards. A share of the quota for each shard would refuse uploads early when sizes
are uneven, and asking every shard on each PUT would let one slow shard block all. Neither was built. Each gateway
polls once a second, and only while it has used a bucket with a quota. The quota is therefore soft.

## Clients

- OpenTofu's AWS provider 6.46.0 polls until the lifecycle rules read back as it sent them. With a filter's
  tags sorted, as an object's are, `apply` timed out after three minutes. With their order kept it passes.
  The catalog also keeps whether a rule had `And` and an empty `Prefix`.
- ceph/s3-tests went from 403 to 445 of 589, and from 333 to 373 without `--allow-public-acls`. No case was lost.
- Of the suite's cases marked `fails_on_aws`, 18 with conditional deletes ran, and 10 pass. The other 8 expect
  other answers where the key is absent or its current version is a delete marker.

## A key with 100,000 versions

`scripts/measure_versions.py`, one run on tmpfs on a machine that other jobs saturated. Medians of 300 alternating rounds, in ms:

| Operation | 1 version | 100,000 versions |
|---|--:|--:|
| PUT | 7.94 | 7.96 |
| GET | 4.99 | 5.31 |
| GET of the oldest version | 6.49 | 6.95 |
| ListObjectsV2 | 9.01 | 9.28 |
| ListObjectVersions, 3 entries | 9.67 | 10.15 |
| DELETE of the latest version | 6.56 | 6.58 |

`admin erase` of that key took 14.8 s.
