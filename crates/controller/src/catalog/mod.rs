//! Buckets, access keys and data keys.
//!
//! Invariant: every command raises the catalog's version, so a value that was read at the current
//! version is current.
//!
//! | Key | Row |
//! |---|---|
//! | `b`, name | [`Bucket`] |
//! | `c` | `Counters` |
//! | `d` | every [`DataKeyEntry`] |
//! | `f` | [`FeedDocument`] |
//! | `g`, slot | a recent change: its version and [`RowName`] |
//! | `h` | the version after which changes are recorded |
//! | `i`, request ID | [`RequestOutcome`] |
//! | `j`, elapsed time, request ID | the request ID, in the order of expiry |
//! | `k`, access key | [`AccessKey`] |

mod buckets;
mod changes;
mod data_keys;
mod feeds;
mod keys;
mod lifecycle;
mod requests;
mod witness;

use std::io;

pub use buckets::*;
pub use changes::{RecentChanges, RowName};
pub use data_keys::{DataKeyEntry, DataKeyPurpose, generate_data_key};
pub use feeds::FeedDocument;
use groupstore_consensus::store::ScanStep;
use groupstore_consensus::{LogTime, Reader, Transaction};
use groupstore_types::{BucketId, DataKey, RequestId, codec};
pub use keys::{AccessKey, Credential, Grant, Permission, has_credential, store_root_key};
pub use lifecycle::{DAY_MS, Expiration, LifecycleRule, NoncurrentExpiration};
pub use requests::{BucketCreation, CreationResult, ReplacementResult, RequestOutcome};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use witness::{CACHE_LEASE, PropagationError, WITNESS_POLL_INTERVAL, start_witness};

pub use crate::rejection::CatalogRejection as Rejection;
use crate::rejection::{encode_rejection, encode_success};

const COUNTERS_KEY: &[u8] = b"c";

#[derive(Serialize, Deserialize)]
pub enum Command {
    /// Returns the [`Bucket`], which may have existed before.
    CreateBucket { name: String },
    /// Returns `Option<Bucket>`: the bucket with this `id` after the change.
    ChangeBucket { name: String, id: BucketId, change: BucketChange },
    /// Returns the [`AccessKey`], which may have existed before.
    CreateKey(AccessKey),
    /// Moves a key's expiry earlier, and returns the [`AccessKey`]. 0 revokes it.
    ExpireKey { access_key: String, expires_unix_ms: u64 },
    /// Like `ExpireKey`, `delay_ms` after the later of `sent_unix_ms` and the log's time, so that
    /// one slow clock does not shorten the delay.
    ExpireKeyAfter { access_key: String, sent_unix_ms: u64, delay_ms: u64 },
    /// Returns `Vec<DataKeyEntry>`, like [`Query::ListDataKeys`].
    AddDataKey { key: DataKey, purpose: DataKeyPurpose },
    /// Stores `document` with a new revision, if it has the stored one's. Returns the stored one.
    ReplaceFeeds { document: FeedDocument, min_revision: u64 },
    /// Like `CreateBucket`, but a new bucket has no public access block. An existing one keeps its
    /// block.
    CreateBucketWithoutBlock { name: String },
    /// Makes every later command record the row that it changes. Returns `()`.
    TrackChanges,
    /// Like `ChangeBucket`, unless `request_id` has a record. Returns
    /// `Result<Option<Bucket>, RequestOutcome>`.
    ChangeBucketOnce { request_id: RequestId, name: String, id: BucketId, change: BucketChange },
    /// Returns the [`RequestOutcome`] that was recorded first.
    RecordRequest { request_id: RequestId, outcome: RequestOutcome },
    /// Returns a [`CreationResult`].
    CreateBucketOnce(BucketCreation),
    /// Like `ReplaceFeeds`, unless `request_id` has a record. Returns a [`ReplacementResult`].
    ReplaceFeedsOnce { request_id: RequestId, document: FeedDocument },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Query {
    /// Returns `Option<RequestOutcome>`.
    FindRequest(RequestId),
    /// Returns `u64`.
    GetVersion,
    /// Returns the version and `Option<Bucket>`.
    GetBucket(String),
    /// Returns `Vec<BucketSummary>`, ordered by name.
    ListBuckets,
    /// Returns the version and `Option<AccessKey>`.
    GetKey(String),
    /// Returns `Vec<AccessKey>`.
    ListKeys,
    /// Returns `Vec<DataKeyEntry>`, with the current key last.
    ListDataKeys,
    /// Returns `Option<FeedDocument>`, which is `None` if it has `known_revision`.
    GetFeeds { known_revision: u64 },
    /// Returns [`RecentChanges`], without those up to `after_version`.
    ListChanges { after_version: u64 },
}

/// A [`Bucket`] without its rules, which can be large.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BucketSummary {
    pub id: BucketId,
    pub name: String,
    pub created_unix_ms: u64,
    pub deletion: Option<Deletion>,
    pub has_lifecycle_rules: bool,
    /// Whether some shard may lack the latest settings.
    pub needs_installation: bool,
    pub quota: Quota,
}

#[derive(Default, Serialize, Deserialize)]
struct Counters {
    version: u64,
    last_bucket_id: u32,
    last_deletion_attempt: u32,
    bucket_count: u32,
}

/// Raises the counters whose values must never be reused.
pub fn raise_counters(transaction: &mut Transaction, raise: impl Fn(u32) -> u32) -> io::Result<()> {
    let mut counters: Counters = transaction.get(COUNTERS_KEY)?.unwrap_or_default();
    counters.last_bucket_id = raise(counters.last_bucket_id);
    counters.last_deletion_attempt = raise(counters.last_deletion_attempt);
    buckets::raise_revisions(transaction, counters.last_deletion_attempt)?;
    if changes::is_tracking(transaction)? {
        changes::restart_tracking(transaction, &mut counters);
    }
    transaction.put(COUNTERS_KEY.to_vec(), &counters);
    Ok(())
}

fn list_rows<T: DeserializeOwned, U>(
    reader: &Reader,
    tag: u8,
    convert: impl Fn(T) -> U,
) -> io::Result<Vec<U>> {
    let mut rows = Vec::new();
    reader.scan(&[tag], &[tag + 1], &mut |_, value| {
        rows.push(convert(codec::decode(value)?));
        Ok(ScanStep::Next)
    })?;
    Ok(rows)
}

pub(crate) fn run_query(reader: &Reader, query: Query) -> io::Result<Vec<u8>> {
    let Counters { version, .. } = reader.get(COUNTERS_KEY)?.unwrap_or_default();
    Ok(match query {
        Query::FindRequest(id) => {
            encode_success(reader.get::<RequestOutcome>(&requests::encode_row_key(id))?)
        }
        Query::GetVersion => encode_success(version),
        Query::ListChanges { after_version } => {
            encode_success(changes::list_changes(reader, version, after_version)?)
        }
        Query::GetBucket(name) => {
            encode_success((version, reader.get::<Bucket>(&buckets::encode_row_key(&name))?))
        }
        Query::GetKey(access_key) => {
            encode_success((version, reader.get::<AccessKey>(&keys::encode_row_key(&access_key))?))
        }
        Query::ListBuckets => {
            encode_success(list_rows(reader, b'b', |bucket: Bucket| BucketSummary {
                id: bucket.id,
                name: bucket.name,
                created_unix_ms: bucket.created_unix_ms,
                deletion: bucket.deletion,
                has_lifecycle_rules: !bucket.lifecycle_rules.is_empty(),
                needs_installation: !bucket.settings.is_installed(),
                quota: bucket.settings.quota,
            })?)
        }
        Query::ListKeys => encode_success(list_rows(reader, b'k', |key: AccessKey| key)?),
        Query::GetFeeds { known_revision } => {
            let document: FeedDocument = reader.get(feeds::ROW_KEY)?.unwrap_or_default();
            encode_success((document.revision != known_revision).then_some(document))
        }
        Query::ListDataKeys => {
            encode_success(reader.get::<Vec<DataKeyEntry>>(data_keys::ROW_KEY)?.unwrap_or_default())
        }
    })
}

fn encode_result(result: Result<impl Serialize, Rejection>) -> Vec<u8> {
    result.map_or_else(|rejection| encode_rejection(rejection.into()), encode_success)
}

pub(crate) fn apply_command(
    transaction: &mut Transaction,
    time: LogTime,
    command: Command,
) -> io::Result<Vec<u8>> {
    let mut counters: Counters = transaction.get(COUNTERS_KEY)?.unwrap_or_default();
    let is_tracking = changes::is_tracking(transaction)?;
    let changed_row = changes::find_changed_row(&command).filter(|_| is_tracking);
    let old_value = changed_row.as_ref().map(|row| row.read_value(transaction)).transpose()?;
    let response = match command {
        Command::TrackChanges => {
            if !is_tracking {
                changes::restart_tracking(transaction, &mut counters);
            }
            encode_success(())
        }
        Command::CreateBucket { name } => {
            let access = PublicAccess::Default;
            encode_result(buckets::create_bucket(transaction, &mut counters, time, name, access)?)
        }
        Command::CreateBucketWithoutBlock { name } => {
            let access = PublicAccess::BlockDeleted;
            encode_result(buckets::create_bucket(transaction, &mut counters, time, name, access)?)
        }
        Command::ChangeBucket { name, id, change } => {
            encode_success(buckets::change_bucket(transaction, &mut counters, &name, id, change)?)
        }
        Command::ChangeBucketOnce { request_id, name, id, change } => {
            let apply_change = |transaction: &mut Transaction, change| {
                buckets::change_bucket(transaction, &mut counters, &name, id, change)
            };
            encode_success(requests::change_once(
                transaction,
                time,
                request_id,
                change,
                apply_change,
            )?)
        }
        Command::RecordRequest { request_id, outcome } => {
            encode_success(requests::record_request(transaction, time, request_id, outcome)?)
        }
        Command::CreateBucketOnce(creation) => {
            encode_result(requests::create_bucket_once(transaction, &mut counters, time, creation)?)
        }
        Command::ReplaceFeedsOnce { request_id, document } => {
            encode_success(requests::replace_feeds_once(transaction, time, request_id, document)?)
        }
        Command::CreateKey(key) => encode_success(keys::create_key(transaction, key)?),
        Command::ExpireKey { access_key, expires_unix_ms } => {
            encode_result(keys::expire_key(transaction, access_key, expires_unix_ms)?)
        }
        Command::ExpireKeyAfter { access_key, sent_unix_ms, delay_ms } => {
            let expires_unix_ms = sent_unix_ms.max(time.unix_time_ms).saturating_add(delay_ms);
            encode_result(keys::expire_key(transaction, access_key, expires_unix_ms)?)
        }
        Command::ReplaceFeeds { document, min_revision } => {
            encode_success(feeds::replace_document(transaction, time, document, min_revision)?)
        }
        Command::AddDataKey { key, purpose } => {
            encode_success(data_keys::add_data_key(transaction, time, key, purpose)?)
        }
    };
    counters.version += 1;
    // A gateway cannot use a row that is recorded as changed until it reaches the leader again.
    if let Some(row) = changed_row
        && old_value != Some(row.read_value(transaction)?)
    {
        changes::record_change(transaction, counters.version, row);
    }
    transaction.put(COUNTERS_KEY.to_vec(), &counters);
    Ok(response)
}
