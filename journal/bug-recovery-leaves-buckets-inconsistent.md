# After a recovery, the controller and the shards disagreed about buckets

**Found by** the independent check of recovery, a model.

**Symptom.** A bucket whose deletion the controller had lost could be neither used, deleted nor created. A restored shard
kept the objects of a deleted bucket, beyond any erasure. After the controller had lost a CreateBucket and a
PutBucketVersioning, `list-lost-writes` named 3 of 40 lost PUTs, and 37 of 40 PUTs created a version in an unversioned
bucket.

**Cause.** Each group returns to its own last surviving change, and nothing compared them afterward.

**Fix.** Changes reach the catalog before the shards, so a shard's state that a later read of the catalog lacks was lost
there. After each recovery, and when it starts its background work, a gateway removes such tombstones and adopts such a
versioning state. Finishing the deletion instead would lose what clients have written to the other shards since the recovery.
Rows of buckets that do not exist are removed by `release-reclamation`, the operator's step that gives up lost data, and
`list-lost-writes` names them until then.

**Cost.** New shard commands, a new bucket change and one row per shard. `release-reclamation` needs every shard
after a recovery. At first it did for any hold, which a later tester found (`known/release_needs_every_shard`).

**Test.** The cases `recovery/deleted_bucket_returns_unusable`, `recovery/deleted_bucket_keeps_objects` and
`recovery/recovered_controller_ignores_newer_shards`.
