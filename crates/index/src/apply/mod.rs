//! Applies commands to a shard's rows.

mod blobs;
mod cleanup;
mod deduplication;
mod deletions;
mod erasure;
mod marker_hints;
mod mutations;
mod part_usage;
mod reconciliation;
mod timestamps;
mod unreadable;
mod uploads;
mod versions;

use std::io;

use groupstore_consensus::{LogTime, Transaction};
use groupstore_types::{BucketId, DataKey, Versioning, codec};

use self::cleanup::TaskProgress;
pub use self::mutations::check_conditions;
use crate::bucket_fences::update_bucket_fences;
use crate::buckets::BucketTable;
use crate::change::Change;
use crate::expiry::{ExpiredKey, ExpiryRule, ExpiryTarget};
use crate::feed::FeedWriter;
use crate::keys::{FORMAT_KEY, SETTINGS_KEY, encode_data_key_key, encode_deletion_key};
use crate::maintenance::LocationTracker;
pub use crate::outcome::{ApplyError, ApplyResult};
use crate::protocol::{Command, Outcome, Receipt, Rejection};
use crate::requests::RequestTable;
use crate::rows::{BucketState, MAX_FIXED_INLINE_LENGTH, ShardSettings};

pub struct Applier<'a, 'store> {
    transaction: &'a mut Transaction<'store>,
    time: LogTime,
    requests: RequestTable,
    locations: LocationTracker,
    buckets: BucketTable,
    feed: FeedWriter,
    /// Spares consecutive mutations of one bucket the lookup of its state.
    writable_bucket_id: Option<BucketId>,
    /// Whether the shard has applied a mutation of format 4. Until then it writes the rows of
    /// format 3, so replicas agree wherever each resumes an older log.
    is_format_4: bool,
}

impl<'a, 'store> Applier<'a, 'store> {
    pub fn new(transaction: &'a mut Transaction<'store>, time: LogTime) -> io::Result<Self> {
        let requests = RequestTable::open(transaction, time)?;
        let (locations, buckets, feed) = Default::default();
        let is_format_4 = transaction.get_cached::<u8>(FORMAT_KEY)?.is_some();
        Ok(Self {
            transaction,
            time,
            requests,
            locations,
            buckets,
            feed,
            writable_bucket_id: None,
            is_format_4,
        })
    }

    fn switch_to_format_4(&mut self) {
        if !std::mem::replace(&mut self.is_format_4, true) {
            self.transaction.put(FORMAT_KEY.to_vec(), &4_u8);
        }
    }

    pub fn finish_entry(self) {
        self.locations.store_releases(self.transaction, self.time);
        self.buckets.store_buckets(self.transaction);
    }

    pub fn apply_command(&mut self, command: Command) -> io::Result<Outcome> {
        match self.dispatch_command(command) {
            Ok(receipt) => Ok(Ok(receipt)),
            Err(ApplyError::Rejected(rejection)) => Ok(Err(rejection)),
            Err(ApplyError::Io(error)) => Err(error),
        }
    }

    fn dispatch_command(&mut self, command: Command) -> ApplyResult<Receipt> {
        match command {
            Command::Mutate { object, request, conditions, mutation } => {
                return self.mutate_object(&object, request, &conditions, mutation);
            }
            Command::Clean { keys, min_age_ms } => {
                if self.run_tasks(&keys, min_age_ms)? != TaskProgress::MetYoungTask {
                    return Ok(Receipt::CleanupPending);
                }
            }
            Command::FinishTasks(keys) => {
                if self.run_tasks(&keys, 0)? == TaskProgress::ReachedStepLimit {
                    return Ok(Receipt::CleanupPending);
                }
            }
            Command::Feed(command) => {
                return self.feed.apply_command(self.transaction, self.time, command);
            }
            Command::AppendChunk { owner, chunk } => self.append_chunk(owner, &chunk, 1)?,
            Command::AppendUnits { owner, chunk, unit_count } => {
                self.append_chunk(owner, &chunk, unit_count)?
            }
            Command::Reconciliation(command) => self.apply_reconciliation(command)?,
            Command::RemoveUnreadable(removal) => self.remove_unreadable(removal, false)?,
            Command::RemoveAndReportUnreadable(removal) => self.remove_unreadable(removal, true)?,
            Command::Maintenance(command) => {
                self.locations.apply_command(self.transaction, command)?;
            }
            Command::MoveInlineChunk { object, blob_id } => {
                self.move_current_chunk(&object, blob_id, MAX_FIXED_INLINE_LENGTH)?
            }
            Command::ProtectChunk { object, blob_id } => self.protect_chunk(&object, blob_id)?,
            Command::ReserveVersion { object, nonce } => {
                return self.reserve_version(&object, nonce);
            }
            Command::AbortBlob(blob_id) => self.abort_blob(blob_id)?,
            Command::DiscardBlob(blob_id) => self.discard_blob(blob_id)?,
            Command::ExpireObjects { bucket_id, keys, cutoff_unix_ms, not_before_unix_ms } => {
                let target = ExpiryTarget::CurrentOfFormat3;
                let filter = Default::default();
                let rule = ExpiryRule { target, filter, cutoff_unix_ms };
                let keys = keys.into_iter().map(|key| ExpiredKey { key, ..Default::default() });
                let keys = keys.collect();
                let command = Command::Expire { bucket_id, rule, keys, not_before_unix_ms };
                return self.dispatch_command(command);
            }
            Command::Expire { bucket_id, rule, keys, not_before_unix_ms } => {
                if self.time.unix_time_ms < not_before_unix_ms {
                    return Err(Rejection::NotYetExpired.into());
                }
                self.expire_keys(bucket_id, &rule, keys)?;
            }
            Command::EraseVersions { bucket_id, versions } => {
                self.erase_versions(bucket_id, versions, &Default::default())?;
            }
            Command::ExpireErasures { min_number } => return Ok(self.expire_erasures(min_number)?),
            Command::Erase { erasure, step } => {
                return Ok(self.apply_erasure_step(erasure, step)?);
            }
            Command::CountObjects => {
                if !self.buckets.continue_count(self.transaction)? {
                    return Ok(Receipt::CleanupPending);
                }
            }
            Command::ConfigureBucket { bucket_id, revision, versioning } => {
                self.configure_bucket(bucket_id, revision, versioning)?
            }
            Command::WithMinTime { unix_time_ms, command } => {
                let Ok(command @ Command::Mutate { .. }) = codec::decode(&command) else {
                    return Err(Rejection::MalformedContent.into());
                };
                let log_time = self.time;
                self.time.unix_time_ms = unix_time_ms.max(log_time.unix_time_ms);
                let result = self.dispatch_command(command);
                self.time = log_time;
                return result;
            }
            Command::StoreDataKey(key) => {
                let row_key = encode_data_key_key(key.id);
                match self.transaction.get::<DataKey>(&row_key)? {
                    None => self.transaction.put(row_key, &key),
                    Some(stored) if stored == key => {}
                    Some(_) => return Err(Rejection::Conflict.into()),
                }
            }
            Command::Configure(settings) => {
                if self.transaction.get::<ShardSettings>(SETTINGS_KEY)?.is_none() {
                    self.transaction.put(SETTINGS_KEY.to_vec(), &settings);
                }
            }
            Command::AdvanceBucket { bucket_id, state } => self.advance_bucket(bucket_id, state)?,
        }
        Ok(Receipt::Done)
    }

    fn advance_bucket(&mut self, bucket_id: BucketId, state: BucketState) -> io::Result<()> {
        let row_key = encode_deletion_key(bucket_id);
        if self.transaction.get(&row_key)? < Some(state) {
            self.transaction.put(row_key, &state);
            self.writable_bucket_id = None;
            if self.is_format_4 {
                update_bucket_fences(self.transaction, bucket_id, state)?;
            }
            if state == BucketState::Deleted {
                self.buckets.remove_bucket(self.transaction, bucket_id);
                self.remove_timestamp_rows(bucket_id)?;
            }
        }
        Ok(())
    }

    fn configure_bucket(
        &mut self,
        bucket_id: BucketId,
        revision: u64,
        versioning: Versioning,
    ) -> io::Result<()> {
        if self.transaction.get(&encode_deletion_key(bucket_id))? == Some(BucketState::Deleted) {
            return Ok(());
        }
        let bucket = self.buckets.load_bucket(self.transaction, bucket_id)?;
        // Version rows may exist, so a bucket never becomes unversioned again.
        if revision > bucket.revision && versioning != Versioning::Unversioned {
            bucket.revision = revision;
            bucket.versioning = versioning;
        }
        Ok(())
    }

    fn record_change(&mut self, change: Change) -> io::Result<()> {
        self.feed.record_change(self.transaction, self.time, change)
    }

    fn check_bucket(&mut self, bucket_id: BucketId) -> ApplyResult {
        if self.writable_bucket_id != Some(bucket_id) {
            match self.transaction.get_cached(&encode_deletion_key(bucket_id))? {
                Some(BucketState::Deleted) => return Err(Rejection::BucketDeleted.into()),
                Some(BucketState::Deleting { is_cancelled: false, .. }) => {
                    return Err(Rejection::BucketFenced.into());
                }
                _ => self.writable_bucket_id = Some(bucket_id),
            }
        }
        Ok(())
    }
}
