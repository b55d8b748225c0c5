//! A shard's part in an erasure: what it finds, what it has removed, and whether it is finished.
//!
//! Invariant: a record changes in the same command as the rows that it counts, so each is counted
//! once, however often a command is repeated. No record holds a key or a prefix. A closed or
//! expired erasure removes nothing, so a delayed worker cannot remove what is written after the erasure.

use std::collections::BTreeMap;
use std::io;
use std::ops::AddAssign;

use groupstore_consensus::Reader;
use groupstore_consensus::store::ScanStep;
use groupstore_types::{BlobId, BucketId, codec};
use serde::{Deserialize, Serialize};

use crate::feed::KeyDigest;
use crate::keys::{CLEANUP_TAG, RowTag, decode_cleanup_key, encode_blob_key};
use crate::listing::list_versions;
pub use crate::prefix_set::{MAX_PREFIX_LENGTH, PrefixSet, PrefixSetError};
use crate::protocol::{self, KeyVersion, ListPage, ListQuery};
use crate::queries::ShardQuery;
use crate::query::is_bucket_deleted;
use crate::rows::{BlobRow, CleanupKey, CleanupTask, VersionSummary};
use crate::scan::{ScanPage, scan_prefix};

/// Identifies one request to erase some prefixes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ErasureId(pub [u8; 16]);

/// An ID can be requested again once its receipt has expired, and then has another number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ErasureKey {
    /// The controller numbers the erasures in the order of their requests.
    pub number: u64,
    pub id: ErasureId,
}

/// Its row is the lowest number that has not expired.
pub(crate) const MIN_NUMBER_KEY: &[u8] = &[RowTag::FeedState as u8, 6];

/// The rows of all erasures with a lower number precede it.
pub(crate) fn encode_number_bound(number: u64) -> Vec<u8> {
    [&[RowTag::FeedState as u8, 5][..], &number.to_be_bytes()].concat()
}

impl ErasureKey {
    /// The row holds `digest`. With `None` it exists once the erasure is closed, and otherwise if the
    /// erasure has written that [`PrefixRow`].
    pub(crate) fn encode_key(self, digest: Option<PrefixDigest>) -> Vec<u8> {
        let mut key = encode_number_bound(self.number);
        key.extend(self.id.0);
        key.extend(digest.iter().flat_map(|digest| digest.0));
        key
    }
}

impl std::fmt::Display for ErasureId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl std::str::FromStr for ErasureId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let id = u128::from_str_radix(text, 16).ok().map(|number| Self(number.to_be_bytes()));
        id.filter(|id| id.to_string() == text).ok_or("an erasure ID has 32 hexadecimal digits")
    }
}

/// A keyed hash of a bucket ID and a prefix.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixDigest(pub [u8; 16]);

impl PrefixDigest {
    pub(crate) fn encode_key(self) -> Vec<u8> {
        [&[RowTag::FeedState as u8, 4][..], &self.0].concat()
    }
}

/// A step counts what it removes in the [`PrefixRow`] of `digest`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ErasureStep {
    /// Removes the versions that exist, in their order.
    RemoveVersions { bucket_id: BucketId, prefixes: Vec<PrefixVersions> },
    /// Does a bounded amount of these tasks, at any age. Answers `Done` once all are finished.
    FinishTasks { digest: PrefixDigest, keys: Vec<CleanupKey> },
    /// Every later step of this erasure does nothing.
    Close,
    /// `RemoveVersions` for a bucket whose deletions are replicated. If that removes an object of a
    /// versioned key, it stores a higher timestamp as an [`crate::feed::ErasedKey`]: that of the
    /// deletion, if the object is current. See also [`KeyDigest::derive_copy_digest`].
    RemoveReplicatedVersions {
        bucket_id: BucketId,
        prefixes: Vec<PrefixVersions>,
        key_digests: BTreeMap<String, KeyDigest>,
    },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PrefixVersions {
    pub digest: PrefixDigest,
    pub versions: Vec<KeyVersion>,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureRecord {
    /// `None` if nothing was removed.
    pub first_removal_unix_ms: Option<u64>,
    pub version_count: u64,
    pub marker_count: u64,
    pub upload_count: u64,
    /// The size of the versions.
    pub byte_count: u64,
}

impl ErasureRecord {
    /// The versions, delete markers and uploads together.
    pub fn count_items(&self) -> u64 {
        self.version_count + self.marker_count + self.upload_count
    }
}

impl AddAssign for ErasureRecord {
    fn add_assign(&mut self, other: Self) {
        let times = [self.first_removal_unix_ms, other.first_removal_unix_ms];
        self.first_removal_unix_ms = times.into_iter().flatten().min();
        self.version_count += other.version_count;
        self.marker_count += other.marker_count;
        self.upload_count += other.upload_count;
        self.byte_count += other.byte_count;
    }
}

/// What all erasures of exactly one prefix have removed from a shard.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct PrefixRow {
    pub removed: ErasureRecord,
    /// The latest erasure that removed something. The row expires with it.
    pub erasure: ErasureKey,
}

/// One page for each of the first queries. It ends with a truncated page, or once the pages together
/// have `max_items`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListVersionPages(pub Vec<ListQuery>);

/// The cleanup tasks that must run before no row names a key with one of `prefixes`. That includes
/// the deleted buckets with lower IDs, any of which may have had the same name.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListPrefixTasks {
    pub bucket_id: BucketId,
    pub prefixes: PrefixSet,
    /// Empty for the first page.
    pub cursor: Vec<u8>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct PrefixTask {
    /// `None` for a deleted bucket, whose uploads are not counted.
    pub prefix_index: Option<usize>,
    pub key: CleanupKey,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GetPrefixRows(pub Vec<PrefixDigest>);

/// Those of the erasures that the shard has not closed.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FindOpenErasures(pub Vec<ErasureKey>);

/// The cleanup tasks of the blobs of [`protocol::Command::DiscardBlob`], in all buckets.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListDiscardedBlobs {
    /// Empty for the first page.
    pub cursor: Vec<u8>,
}

macro_rules! define_queries {
    ($($name:ident -> $response:ty,)+) => {
        #[derive(Debug, Clone, Serialize, Deserialize)]
        pub enum Query {
            $($name($name),)+
        }

        $(impl ShardQuery for $name {
            type Response = $response;

            fn into_query(self) -> protocol::Query {
                protocol::Query::Erasure(Query::$name(self))
            }
        })+

        pub(crate) fn run_query(reader: &Reader, query: Query) -> io::Result<Vec<u8>> {
            match query {
                $(Query::$name(query) => {
                    let response: $response = query.run(reader)?;
                    Ok(codec::encode(&response))
                })+
            }
        }
    };
}

define_queries! {
    ListVersionPages -> Vec<ListPage<VersionSummary>>,
    ListPrefixTasks -> ScanPage<PrefixTask>,
    GetPrefixRows -> Vec<Option<PrefixRow>>,
    FindOpenErasures -> Vec<ErasureKey>,
    ListDiscardedBlobs -> ScanPage<CleanupKey>,
}

impl ListVersionPages {
    fn run(self, reader: &Reader) -> io::Result<Vec<ListPage<VersionSummary>>> {
        let mut pages = Vec::new();
        let mut item_count = 0;
        for query in self.0 {
            let max_items @ 1.. = query.max_items.saturating_sub(item_count) else { break };
            let page = list_versions(reader, &ListQuery { max_items, ..query }, None)?;
            item_count += page.items.len();
            let is_truncated = page.is_truncated;
            pages.push(page);
            if is_truncated {
                break;
            }
        }
        Ok(pages)
    }
}

impl ListPrefixTasks {
    fn run(self, reader: &Reader) -> io::Result<ScanPage<PrefixTask>> {
        let Self { bucket_id, prefixes, cursor } = self;
        let range = vec![CLEANUP_TAG]..vec![CLEANUP_TAG + 1];
        scan_prefix(reader, range, cursor, |row_key, value, found| {
            let key = decode_cleanup_key(row_key)?;
            let object = match codec::decode(value)? {
                CleanupTask::AbortUpload(object) => Some(object),
                // The blobs of one task belong to one key, and the first is removed last.
                CleanupTask::AbortBlob
                | CleanupTask::RemoveBlobs(_)
                | CleanupTask::RemoveDiscardedBlob => {
                    let blob: Option<BlobRow> = reader.get(&encode_blob_key(BlobId(key.id)))?;
                    blob.map(|blob| blob.object)
                }
                // It does not name its key. Running it early only schedules other tasks, and
                // counts nothing.
                CleanupTask::RemoveParts { .. } => {
                    found.push(PrefixTask { prefix_index: Some(0), key });
                    None
                }
            };
            if let Some(object) = object
                && let prefix_index @ Some(_) = prefixes.find_prefix(&object.key)
            {
                if object.bucket_id == bucket_id {
                    found.push(PrefixTask { prefix_index, key });
                } else if object.bucket_id < bucket_id
                    && is_bucket_deleted(reader, object.bucket_id)?
                {
                    found.push(PrefixTask { prefix_index: None, key });
                }
            }
            Ok(ScanStep::Next)
        })
    }
}

impl ListDiscardedBlobs {
    fn run(self, reader: &Reader) -> io::Result<ScanPage<CleanupKey>> {
        let range = vec![CLEANUP_TAG]..vec![CLEANUP_TAG + 1];
        scan_prefix(reader, range, self.cursor, |row_key, value, found| {
            if let CleanupTask::RemoveDiscardedBlob = codec::decode(value)? {
                found.push(decode_cleanup_key(row_key)?);
            }
            Ok(ScanStep::Next)
        })
    }
}

impl GetPrefixRows {
    fn run(self, reader: &Reader) -> io::Result<Vec<Option<PrefixRow>>> {
        self.0.into_iter().map(|digest| reader.get(&digest.encode_key())).collect()
    }
}

impl FindOpenErasures {
    fn run(self, reader: &Reader) -> io::Result<Vec<ErasureKey>> {
        let mut open_keys = Vec::new();
        for key in self.0 {
            open_keys.extend(
                reader.get::<Option<PrefixDigest>>(&key.encode_key(None))?.is_none().then_some(key),
            );
        }
        Ok(open_keys)
    }
}
