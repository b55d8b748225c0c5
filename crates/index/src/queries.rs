//! Typed queries: each names its response, as an RPC method does.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use groupstore_consensus::ExecuteError;
use groupstore_types::{BlobId, BucketId, DataKey, DataKeyId, ObjectKey, ShardId, VersionId};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::IndexClient;
use crate::expiry::{ExpiredKey, ExpiredQuery, ExpiryCursor};
use crate::protocol::{IndexedChunk, Outcome, Query, Rejection, UploadParts};
use crate::rows::{
    CleanupKey, CleanupKind, ObjectRow, RequestIdentity, UploadId, Usage, VersionRow,
};
use crate::scan::{PrefixScan, RestorableVersion, ScanPage};

pub trait ShardQuery {
    type Response: DeserializeOwned;

    fn into_query(self) -> Query;
}

impl IndexClient {
    pub async fn query<Q: ShardQuery>(
        &self,
        shard_id: ShardId,
        query: Q,
        deadline: Instant,
    ) -> Result<Q::Response, ExecuteError> {
        self.run_query(shard_id, &query.into_query(), deadline).await
    }

    /// Sums the counts of all shards. Returns `None` while one is counting the rows of format 1 or 2.
    pub async fn fetch_usage(
        &self,
        deadline: Instant,
    ) -> Result<Option<BTreeMap<BucketId, Usage>>, ExecuteError> {
        let queries = self.list_shards().map(|shard_id| self.query(shard_id, GetUsage, deadline));
        let mut totals = BTreeMap::<BucketId, Usage>::new();
        for buckets in try_join_all(queries).await? {
            let Some(buckets) = buckets else { return Ok(None) };
            for (bucket_id, usage) in buckets {
                *totals.entry(bucket_id).or_default() += usage;
            }
        }
        Ok(Some(totals))
    }
}

pub struct GetObject(pub ObjectKey);

impl ShardQuery for GetObject {
    type Response = Result<ObjectRow, Rejection>;

    fn into_query(self) -> Query {
        Query::GetObject(self.0)
    }
}

/// The last chunk that starts at or before `unit_index`, and the following ones. If the blob is
/// being removed, they may end before that unit.
pub struct FindChunks {
    pub blob_id: BlobId,
    pub unit_index: u32,
    pub max_count: usize,
}

impl ShardQuery for FindChunks {
    type Response = Vec<IndexedChunk>;

    fn into_query(self) -> Query {
        let Self { blob_id, unit_index, max_count } = self;
        Query::FindChunks { blob_id, unit_index, max_count }
    }
}

pub struct GetUpload {
    pub object: ObjectKey,
    pub upload_id: UploadId,
    pub first_part_number: u16,
    pub max_parts: usize,
}

impl ShardQuery for GetUpload {
    type Response = Result<UploadParts, Rejection>;

    fn into_query(self) -> Query {
        let Self { object, upload_id, first_part_number, max_parts } = self;
        Query::GetUpload { object, upload_id, first_part_number, max_parts }
    }
}

/// What a duplicate of `request` gets.
pub struct FindOutcome {
    pub object: ObjectKey,
    pub request: RequestIdentity,
}

impl ShardQuery for FindOutcome {
    type Response = Option<Outcome>;

    fn into_query(self) -> Query {
        Query::FindOutcome { object: self.object, request: self.request }
    }
}

/// The oldest tasks.
pub struct ListCleanupTasks(pub CleanupKind);

impl ShardQuery for ListCleanupTasks {
    type Response = Vec<CleanupKey>;

    fn into_query(self) -> Query {
        Query::ListCleanupTasks(self.0)
    }
}

/// Each bucket whose deletion blocks mutations, and the number of that attempt.
pub struct ListBucketFences;

impl ShardQuery for ListBucketFences {
    type Response = Vec<(BucketId, u32)>;

    fn into_query(self) -> Query {
        Query::ListBucketFences
    }
}

impl ShardQuery for ExpiredQuery {
    type Response = ScanPage<ExpiredKey, ExpiryCursor>;

    fn into_query(self) -> Query {
        Query::ListExpired(self)
    }
}

pub struct GetDataKey(pub DataKeyId);

impl ShardQuery for GetDataKey {
    type Response = Option<DataKey>;

    fn into_query(self) -> Query {
        Query::GetDataKey(self.0)
    }
}

/// Without a `version_id`, the latest version or delete marker.
pub struct GetVersion {
    pub object: ObjectKey,
    pub version_id: Option<VersionId>,
}

impl ShardQuery for GetVersion {
    type Response = Result<VersionRow, Rejection>;

    fn into_query(self) -> Query {
        Query::GetVersion { object: self.object, version_id: self.version_id }
    }
}

/// The counts of each bucket, or `None` while the rows of formats 1 and 2 are being counted.
pub struct GetUsage;

impl ShardQuery for GetUsage {
    type Response = Option<BTreeMap<BucketId, Usage>>;

    fn into_query(self) -> Query {
        Query::GetUsage
    }
}

/// The objects that were current at `at_unix_ms`, and differ from what is current now.
pub struct ListRestorable {
    pub scan: PrefixScan,
    pub at_unix_ms: u64,
    /// The sender's clock. With one index node, no other can show that its clock was fast.
    pub now_unix_ms: u64,
}

impl ShardQuery for ListRestorable {
    type Response = ScanPage<RestorableVersion>;

    fn into_query(self) -> Query {
        let Self { scan, at_unix_ms, now_unix_ms } = self;
        Query::ListRestorableWithClock { scan, at_unix_ms, now_unix_ms }
    }
}
