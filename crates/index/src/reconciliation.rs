//! What makes a shard agree with the catalog again, after a recovery has returned either to an
//! earlier state than the other.

use std::collections::BTreeSet;
use std::io;

use groupstore_consensus::Reader;
use groupstore_consensus::store::ScanStep;
use groupstore_types::{BucketId, ObjectKey, VersionId, Versioning, codec};
use serde::{Deserialize, Serialize};

use crate::keys::{
    REVIVAL_COUNT_KEY, Table, decode_bucket_id, encode_bucket_key, encode_deletion_key,
};
use crate::protocol;
use crate::queries::ShardQuery;
use crate::rows::{BucketRow, BucketState, ObjectRow, UploadId, UploadRow, VersionRow};

const MAX_ORPHANS_PER_PAGE: usize = 256;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Command {
    /// Removes the tombstones of buckets whose deletion the catalog has lost. Answers `Conflict`
    /// unless `expected_count` is [`ShardBuckets::revival_count`], so a delayed command cannot undo
    /// a later deletion.
    ReviveBuckets { expected_count: u64, buckets: Vec<BucketVersioning> },
    /// Removes those of the rows whose bucket has a tombstone. Writes nothing to the feed.
    RemoveOrphans(Vec<Orphan>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Query {
    DescribeBuckets(DescribeBuckets),
    ListOrphans(ListOrphans),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct BucketVersioning {
    pub bucket_id: BucketId,
    pub revision: u64,
    pub versioning: Versioning,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DescribeBuckets(pub Vec<BucketId>);

#[derive(Default, Serialize, Deserialize)]
pub struct ShardBuckets {
    pub revival_count: u64,
    pub deleted_ids: BTreeSet<BucketId>,
    /// Omits the buckets that were never versioned.
    pub versioned_buckets: Vec<BucketVersioning>,
}

impl ShardQuery for DescribeBuckets {
    type Response = ShardBuckets;

    fn into_query(self) -> protocol::Query {
        protocol::Query::Reconciliation(Query::DescribeBuckets(self))
    }
}

/// A version, delete marker or upload of a bucket that does not exist.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Orphan {
    pub object: ObjectKey,
    pub kind: OrphanKind,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum OrphanKind {
    Version(VersionId),
    Upload(UploadId),
}

/// Lists the rows of the buckets outside `bucket_ids`, from the row key `cursor` on.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListOrphans {
    pub bucket_ids: BTreeSet<BucketId>,
    pub cursor: Vec<u8>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct OrphanPage {
    pub orphans: Vec<Orphan>,
    pub next_cursor: Option<Vec<u8>>,
}

impl ShardQuery for ListOrphans {
    type Response = OrphanPage;

    fn into_query(self) -> protocol::Query {
        protocol::Query::Reconciliation(Query::ListOrphans(self))
    }
}

pub(crate) fn run_query(reader: &Reader, query: Query) -> io::Result<Vec<u8>> {
    Ok(match query {
        Query::DescribeBuckets(query) => codec::encode(&describe_buckets(reader, query.0)?),
        Query::ListOrphans(query) => codec::encode(&list_orphans(reader, query)?),
    })
}

fn describe_buckets(reader: &Reader, bucket_ids: Vec<BucketId>) -> io::Result<ShardBuckets> {
    let revival_count = reader.get(REVIVAL_COUNT_KEY)?.unwrap_or(0);
    let mut buckets = ShardBuckets { revival_count, ..Default::default() };
    for bucket_id in bucket_ids {
        if reader.get(&encode_deletion_key(bucket_id))? == Some(BucketState::Deleted) {
            buckets.deleted_ids.insert(bucket_id);
        } else if let Some(BucketRow { revision, versioning, .. }) =
            reader.get(&encode_bucket_key(bucket_id))?
            && versioning != Versioning::Unversioned
        {
            buckets.versioned_buckets.push(BucketVersioning { bucket_id, revision, versioning });
        }
    }
    Ok(buckets)
}

fn decode_orphan(table: Table, row_key: &[u8], value: &[u8]) -> io::Result<Orphan> {
    let key = table.decode_key(row_key)?.into_owned();
    let kind = match table {
        Table::Objects => OrphanKind::Version(codec::decode::<ObjectRow>(value)?.get_version().id),
        Table::Uploads => OrphanKind::Upload(codec::decode::<UploadRow>(value)?.summary.upload_id),
        Table::Versions => {
            OrphanKind::Version(codec::decode::<VersionRow>(value)?.get_version().id)
        }
    };
    Ok(Orphan { object: ObjectKey { bucket_id: decode_bucket_id(row_key)?, key }, kind })
}

fn list_orphans(reader: &Reader, query: ListOrphans) -> io::Result<OrphanPage> {
    let mut page = OrphanPage::default();
    // In the order of their row keys.
    for table in [Table::Objects, Table::Uploads, Table::Versions] {
        let start = table.encode_bound(BucketId(0), b"").max(query.cursor.clone());
        let end = table.encode_range(BucketId(u32::MAX), "").end;
        if start >= end || page.next_cursor.is_some() {
            continue;
        }
        reader.scan(&start, &end, &mut |row_key, value| {
            let bucket_id = decode_bucket_id(row_key)?;
            if query.bucket_ids.contains(&bucket_id) {
                return Ok(ScanStep::Seek(table.encode_range(bucket_id, "").end));
            } else if page.orphans.len() == MAX_ORPHANS_PER_PAGE {
                page.next_cursor = Some(row_key.to_vec());
                return Ok(ScanStep::Stop);
            }
            page.orphans.push(decode_orphan(table, row_key, value)?);
            Ok(ScanStep::Next)
        })?;
    }
    Ok(page)
}
