//! Buckets, their rules, and the decision of DeleteBucket.
//!
//! Invariant: only the latest deletion attempt can commit, and only if it was not cancelled. A
//! fence is lifted after its attempt has lost that ability, so a committing attempt's fences held.

use std::{fmt, io};

use groupstore_consensus::store::ScanStep;
use groupstore_consensus::{LogTime, Transaction};
use groupstore_types::object::{CannedAcl, Tags};
use groupstore_types::{BucketId, Versioning, codec};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::lifecycle::{Format2LifecycleRule, LifecycleRule, upgrade_rules};
use super::{Counters, Rejection};

const MAX_BUCKET_COUNT: u32 = 10_000;

/// Starts the encoding of a [`Bucket`]. Formats 1 and 2 start with the ID, which is never 0, and
/// have no settings.
const FORMAT_3_MARKER: u32 = 0;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Bucket {
    pub id: BucketId,
    pub name: String,
    pub created_unix_ms: u64,
    pub deletion: Option<Deletion>,
    pub acl: CannedAcl,
    pub cors_rules: Vec<CorsRule>,
    pub lifecycle_rules: Vec<LifecycleRule>,
    pub settings: BucketSettings,
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketSettings {
    pub tags: Tags,
    /// The JSON that the client sent.
    pub policy: Option<String>,
    pub public_access: PublicAccess,
    pub encryption: EncryptionSettings,
    /// The lifecycle's `x-amz-transition-default-minimum-object-size`. No rule has a transition, but
    /// clients wait until they read back what they set.
    pub transition_minimum_size: Option<String>,
    pub quota: Quota,
    pub versioning: Versioning,
    /// Raised by every change of `versioning`, of which each shard has a copy.
    pub revision: u64,
    /// Every shard has at least this `revision`.
    pub installed_revision: u64,
}

impl BucketSettings {
    pub fn is_installed(&self) -> bool {
        self.installed_revision == self.revision
    }
}

/// Both limits include noncurrent versions.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub max_version_count: Option<u64>,
    pub max_byte_count: Option<u64>,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PublicAccess {
    /// A block with every setting on.
    #[default]
    Default,
    Configured(PublicAccessBlock),
    BlockDeleted,
}

impl PublicAccess {
    pub fn get_block(self) -> Option<PublicAccessBlock> {
        match self {
            Self::Default => Some(PublicAccessBlock {
                blocks_public_acls: true,
                ignores_public_acls: true,
                blocks_public_policy: true,
                restricts_public_buckets: true,
            }),
            Self::Configured(block) => Some(block),
            Self::BlockDeleted => None,
        }
    }
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicAccessBlock {
    pub blocks_public_acls: bool,
    pub ignores_public_acls: bool,
    pub blocks_public_policy: bool,
    pub restricts_public_buckets: bool,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncryptionSettings {
    /// Concerns only SSE-KMS, so it is only reported.
    pub is_bucket_key_enabled: bool,
    /// Refuses new objects with SSE-C.
    pub blocks_customer_keys: bool,
}

impl Serialize for Bucket {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self {
            id,
            name,
            created_unix_ms,
            deletion,
            acl,
            cors_rules,
            lifecycle_rules,
            settings,
        } = self;
        let fields = (id, name, created_unix_ms, deletion, acl, cors_rules, lifecycle_rules);
        (FORMAT_3_MARKER, fields, settings).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Bucket {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        const MAX_FIELD_COUNT: usize = 9;
        deserializer.deserialize_tuple(MAX_FIELD_COUNT, BucketVisitor)
    }
}

struct BucketVisitor;

fn decode_field<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(
    fields: &mut A,
) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| Error::custom("a bucket's row is truncated"))
}

impl<'de> Visitor<'de> for BucketVisitor {
    type Value = Bucket;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a bucket")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Bucket, A::Error> {
        let fields = &mut fields;
        let marker_or_id: u32 = decode_field(fields)?;
        let is_format_3 = marker_or_id == FORMAT_3_MARKER;
        Ok(Bucket {
            id: if is_format_3 { decode_field(fields)? } else { BucketId(marker_or_id) },
            name: decode_field(fields)?,
            created_unix_ms: decode_field(fields)?,
            deletion: decode_field(fields)?,
            acl: decode_field(fields)?,
            cors_rules: decode_field(fields)?,
            lifecycle_rules: match is_format_3 {
                true => decode_field(fields)?,
                false => upgrade_rules(decode_field(fields)?),
            },
            settings: if is_format_3 { decode_field(fields)? } else { BucketSettings::default() },
        })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deletion {
    /// The shards are being fenced and checked for objects.
    Tentative { attempt: u32 },
    /// The bucket no longer exists. Its name is taken until every shard has its tombstone.
    Committed,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum BucketChange {
    SetAcl(CannedAcl),
    SetCorsRules(Vec<CorsRule>),
    /// Only in the logs of formats 1 and 2.
    SetFormat2LifecycleRules(Vec<Format2LifecycleRule>),
    /// Supersedes any tentative attempt.
    BeginDeletion,
    DecideDeletion {
        attempt: u32,
        is_empty: bool,
    },
    /// Frees the name of a bucket whose deletion is committed.
    FinishDeletion,
    SetTags(Tags),
    SetPolicy(Option<String>),
    SetPublicAccess(PublicAccess),
    SetEncryption(EncryptionSettings),
    SetTransitionMinimumSize(Option<String>),
    SetLifecycleRules(Vec<LifecycleRule>),
    SetQuota(Quota),
    /// [`Versioning::Unversioned`] is ignored, because a bucket never returns to it.
    SetVersioning(Versioning),
    /// States that every shard has at least `revision` of the settings.
    MarkInstalled {
        revision: u64,
    },
    /// Takes the state that shards have kept if the bucket is unversioned, and has the bucket's
    /// state installed again.
    AdoptVersioning(Versioning),
}

impl BucketChange {
    /// Whether this sets a setting to the value that `bucket` has.
    pub fn is_in_effect(&self, bucket: &Bucket) -> bool {
        let settings = &bucket.settings;
        match self {
            Self::SetAcl(acl) => *acl == bucket.acl,
            Self::SetCorsRules(rules) => *rules == bucket.cors_rules,
            Self::SetLifecycleRules(rules) => *rules == bucket.lifecycle_rules,
            Self::SetTags(tags) => *tags == settings.tags,
            Self::SetPolicy(policy) => *policy == settings.policy,
            Self::SetPublicAccess(access) => *access == settings.public_access,
            Self::SetEncryption(encryption) => *encryption == settings.encryption,
            Self::SetTransitionMinimumSize(size) => *size == settings.transition_minimum_size,
            Self::SetQuota(quota) => *quota == settings.quota,
            Self::SetVersioning(versioning) => *versioning == settings.versioning,
            Self::SetFormat2LifecycleRules(_)
            | Self::BeginDeletion
            | Self::DecideDeletion { .. }
            | Self::FinishDeletion
            | Self::AdoptVersioning(_)
            | Self::MarkInstalled { .. } => false,
        }
    }
}

/// An origin or a header may contain one `*`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CorsRule {
    pub id: Option<String>,
    pub allowed_origins: Vec<String>,
    pub allowed_methods: Vec<String>,
    pub allowed_headers: Vec<String>,
    pub expose_headers: Vec<String>,
    pub max_age_seconds: Option<i32>,
}

pub(super) fn encode_row_key(name: &str) -> Vec<u8> {
    [b"b", name.as_bytes()].concat()
}

pub(super) fn create_bucket(
    transaction: &mut Transaction,
    counters: &mut Counters,
    time: LogTime,
    name: String,
    public_access: PublicAccess,
) -> io::Result<Result<Bucket, Rejection>> {
    let key = encode_row_key(&name);
    if let Some(bucket) = transaction.get(&key)? {
        return Ok(Ok(bucket));
    }
    if counters.bucket_count == MAX_BUCKET_COUNT || counters.last_bucket_id == u32::MAX {
        return Ok(Err(Rejection::TooManyBuckets { max_bucket_count: MAX_BUCKET_COUNT }));
    }
    counters.bucket_count += 1;
    counters.last_bucket_id += 1;
    let bucket = Bucket {
        id: BucketId(counters.last_bucket_id),
        name,
        created_unix_ms: time.unix_time_ms,
        deletion: None,
        acl: CannedAcl::Private,
        cors_rules: Vec::new(),
        lifecycle_rules: Vec::new(),
        settings: BucketSettings { public_access, ..Default::default() },
    };
    transaction.put(key, &bucket);
    Ok(Ok(bucket))
}

pub(super) fn change_bucket(
    transaction: &mut Transaction,
    counters: &mut Counters,
    name: &str,
    id: BucketId,
    change: BucketChange,
) -> io::Result<Option<Bucket>> {
    let key = encode_row_key(name);
    let Some(mut bucket) = transaction.get::<Bucket>(&key)?.filter(|bucket| bucket.id == id) else {
        return Ok(None);
    };
    let is_committed = bucket.deletion == Some(Deletion::Committed);
    match change {
        BucketChange::SetAcl(acl) => bucket.acl = acl,
        BucketChange::SetCorsRules(rules) => bucket.cors_rules = rules,
        BucketChange::SetLifecycleRules(rules) => bucket.lifecycle_rules = rules,
        BucketChange::SetFormat2LifecycleRules(rules) => {
            bucket.lifecycle_rules = upgrade_rules(rules);
        }
        BucketChange::SetQuota(quota) => bucket.settings.quota = quota,
        BucketChange::SetVersioning(versioning) if versioning != Versioning::Unversioned => {
            bucket.settings.versioning = versioning;
            bucket.settings.revision += 1;
        }
        BucketChange::AdoptVersioning(versioning) => {
            let settings = &mut bucket.settings;
            if settings.versioning == Versioning::Unversioned {
                settings.versioning = versioning;
            }
            settings.revision += u64::from(settings.versioning != Versioning::Unversioned);
        }
        BucketChange::MarkInstalled { revision } => {
            bucket.settings.installed_revision = revision.max(bucket.settings.installed_revision);
        }
        BucketChange::SetTags(tags) => bucket.settings.tags = tags,
        BucketChange::SetPolicy(policy) => bucket.settings.policy = policy,
        BucketChange::SetPublicAccess(access) => bucket.settings.public_access = access,
        BucketChange::SetEncryption(encryption) => bucket.settings.encryption = encryption,
        BucketChange::SetTransitionMinimumSize(size) => {
            bucket.settings.transition_minimum_size = size;
        }
        BucketChange::BeginDeletion
            if !is_committed && counters.last_deletion_attempt < u32::MAX =>
        {
            counters.last_deletion_attempt += 1;
            bucket.deletion = Some(Deletion::Tentative { attempt: counters.last_deletion_attempt });
        }
        BucketChange::DecideDeletion { attempt, is_empty }
            if bucket.deletion == Some(Deletion::Tentative { attempt }) =>
        {
            bucket.deletion = is_empty.then_some(Deletion::Committed);
        }
        BucketChange::FinishDeletion if is_committed => {
            counters.bucket_count -= 1;
            transaction.delete(key);
            return Ok(None);
        }
        _ => {}
    }
    transaction.put(key, &bucket);
    Ok(Some(bucket))
}

/// Makes every bucket's revision exceed those that shards may have from before a recovery, and has
/// its versioning state installed again. `epoch` must exceed that of every earlier recovery.
pub fn raise_revisions(transaction: &mut Transaction, epoch: u32) -> io::Result<()> {
    let mut buckets: Vec<Bucket> = Vec::new();
    transaction.scan(b"b", b"c", &mut |_, row| {
        buckets.push(codec::decode(row)?);
        Ok(ScanStep::Next)
    })?;
    for mut bucket in buckets {
        let settings = &mut bucket.settings;
        settings.revision = (settings.revision + 1).max(u64::from(epoch) << 32);
        // A shard that has versions must not return to `Unversioned`.
        if settings.versioning == Versioning::Unversioned {
            settings.installed_revision = settings.revision;
        }
        transaction.put(encode_row_key(&bucket.name), &bucket);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use groupstore_consensus::Reader;
    use groupstore_consensus::store::MemoryStore;

    use super::*;
    use crate::catalog::Expiration;

    /// A catalog that holds the bucket `a`.
    struct Fixture<'a> {
        transaction: Transaction<'a>,
        counters: Counters,
        id: BucketId,
    }

    fn create_fixture(store: &MemoryStore) -> Fixture<'_> {
        let mut transaction =
            Transaction::new(Reader::new(store, crate::CONTROLLER_RAFT_GROUP_ID, 0));
        let mut counters = Counters::default();
        let time = LogTime { elapsed_ms: 0, previous_elapsed_ms: 0, unix_time_ms: 0 };
        let bucket =
            create_bucket(&mut transaction, &mut counters, time, "a".into(), PublicAccess::Default);
        Fixture { transaction, counters, id: bucket.unwrap().unwrap().id }
    }

    #[test]
    fn only_the_latest_uncancelled_attempt_commits() {
        let store = MemoryStore::default();
        let Fixture { mut transaction, mut counters, id } = create_fixture(&store);
        let decide = |attempt, is_empty| BucketChange::DecideDeletion { attempt, is_empty };
        let tentative = |attempt| Some(Deletion::Tentative { attempt });
        for (change, expected) in [
            (BucketChange::BeginDeletion, tentative(1)),
            (BucketChange::BeginDeletion, tentative(2)),
            (decide(1, true), tentative(2)),
            (BucketChange::FinishDeletion, tentative(2)),
            (decide(2, false), None),
            (decide(2, true), None),
            (BucketChange::BeginDeletion, tentative(3)),
            (decide(3, true), Some(Deletion::Committed)),
            (decide(3, false), Some(Deletion::Committed)),
            (BucketChange::BeginDeletion, Some(Deletion::Committed)),
        ] {
            let bucket = change_bucket(&mut transaction, &mut counters, "a", id, change.clone());
            assert_eq!(bucket.unwrap().unwrap().deletion, expected, "change={change:?}");
        }
    }

    #[test]
    fn change_is_installed_only_at_its_own_revision_and_again_after_a_recovery() {
        let store = MemoryStore::default();
        let Fixture { mut transaction, mut counters, id } = create_fixture(&store);
        let mut apply_change = |transaction: &mut Transaction, change| {
            change_bucket(transaction, &mut counters, "a", id, change).unwrap().unwrap().settings
        };
        let mark_installed = |revision| BucketChange::MarkInstalled { revision };
        for versioning in [Versioning::Suspended, Versioning::Enabled, Versioning::Unversioned] {
            apply_change(&mut transaction, BucketChange::SetVersioning(versioning));
        }
        assert!(!apply_change(&mut transaction, mark_installed(1)).is_installed());
        assert!(apply_change(&mut transaction, mark_installed(2)).is_installed());
        assert!(apply_change(&mut transaction, mark_installed(1)).is_installed());
        raise_revisions(&mut transaction, 7).unwrap();
        let settings = apply_change(&mut transaction, mark_installed(2));
        assert!(!settings.is_installed());
        assert_eq!((settings.versioning, settings.revision), (Versioning::Enabled, 7 << 32));
    }

    #[test]
    fn format_2_row_decodes_with_default_settings() {
        let row = b"\xac\x02\x06photos\x07\x00\x02\x00\x01\x01r\x01\x04tmp/\x01\x01\x00\x1e\x00";
        let mut bucket: Bucket = codec::decode(row).unwrap();
        assert_eq!((bucket.id, &*bucket.name), (BucketId(300), "photos"));
        assert_eq!(bucket.acl, CannedAcl::PublicRead);
        assert_eq!(bucket.lifecycle_rules[0].expiration, Some(Expiration::Days(30)));
        assert_eq!(bucket.settings, BucketSettings::default());
        bucket.settings.tags.push(("team".into(), "photos".into()));
        assert_eq!(codec::decode::<Bucket>(&codec::encode(&bucket)).unwrap(), bucket);
    }
}
