//! Gives each change of a replicated bucket its timestamp. See [`crate::feed::RowOrigins`].

use std::io;

use groupstore_types::object::{ReplicaOrigin, RequestSource, Timestamps};
use groupstore_types::{BucketId, ObjectKey};

use super::versions::OpenKey;
use super::{Applier, ApplyResult};
use crate::feed::{are_records_needed, encode_floor_key, encode_loss_key, encode_record_range};
use crate::protocol::Rejection;
use crate::rows::ObjectRow;

/// Bounds how far a wrong clock, at either site, can raise the timestamps of other keys.
const MAX_FLOOR_LEAD_MS: u64 = 3_600_000;

fn get_timestamps(row: Option<&ObjectRow>) -> Timestamps {
    row.map(|row| row.get_origins().get_timestamps()).unwrap_or_default()
}

/// A replicated write applies only to the state that its sender has compared it with.
pub(super) fn check_replica_condition(key: &OpenKey, source: RequestSource) -> ApplyResult {
    match source {
        RequestSource::ConditionalReplica(write)
            if write.expected != get_timestamps(key.current.as_ref()) =>
        {
            Err(Rejection::PreconditionFailed.into())
        }
        _ => Ok(()),
    }
}

impl Applier<'_, '_> {
    /// `None` unless the bucket is replicated.
    pub(super) fn find_timestamp_floor(&self, bucket_id: BucketId) -> io::Result<Option<u64>> {
        let floor_unix_ms = self.transaction.get_cached(&encode_floor_key(bucket_id))?;
        // A floor above the limit is from before this site's clock was set back.
        Ok(floor_unix_ms.map(|unix_ms| if unix_ms > self.get_max_floor() { 0 } else { unix_ms }))
    }

    pub(super) fn get_max_floor(&self) -> u64 {
        self.time.unix_time_ms.saturating_add(MAX_FLOOR_LEAD_MS)
    }

    /// Returns the origin of a change that is about to replace the state of `key`, or `None` unless
    /// the bucket is replicated. The change must not be rejected afterwards.
    pub(super) fn issue_origin(
        &mut self,
        key: &OpenKey,
        source: RequestSource,
    ) -> io::Result<Option<ReplicaOrigin>> {
        let bucket_id = key.object.bucket_id;
        let floor_unix_ms = match self.find_timestamp_floor(bucket_id)? {
            Some(floor_unix_ms) => floor_unix_ms,
            None if self.is_replica_change(key, source)? => {
                self.transaction.put(encode_floor_key(bucket_id), &0_u64);
                0
            }
            None => return Ok(None),
        };
        let now_unix_ms = self.time.unix_time_ms;
        let min_unix_ms = key.current.as_ref().map_or(0, |row| {
            let increment = u64::from(!row.has_local_change_at(now_unix_ms));
            get_timestamps(Some(row)).get_max().saturating_add(increment)
        });
        let unix_ms = now_unix_ms.max(floor_unix_ms).max(min_unix_ms);
        Ok(Some(source.get_origin().unwrap_or(ReplicaOrigin::create_local(unix_ms))))
    }

    /// Whether a change shows that another site replicates to the bucket, or did so in format 4.
    fn is_replica_change(&self, key: &OpenKey, source: RequestSource) -> io::Result<bool> {
        let has_copy =
            key.current.as_ref().is_some_and(|x| x.request.source.get_origin().is_some());
        Ok(matches!(source, RequestSource::ConditionalReplica(_))
            || has_copy && self.is_format_5()?)
    }

    /// Removes the record of [`Self::record_loss`] of an absent key, and returns whether it had one.
    pub(super) fn take_loss(&mut self, key: &OpenKey) -> io::Result<bool> {
        if key.current.is_some() || self.find_timestamp_floor(key.object.bucket_id)?.is_none() {
            return Ok(false);
        }
        let row_key = encode_loss_key(key.object);
        let lost_unix_ms = self.transaction.get::<u64>(&row_key)?;
        Ok(lost_unix_ms.inspect(|_| self.transaction.delete(row_key)).is_some())
    }

    /// A deleted key has no row, so the floor gives its next write at least `unix_ms`.
    pub(super) fn raise_timestamp_floor(
        &mut self,
        bucket_id: BucketId,
        unix_ms: u64,
    ) -> io::Result<()> {
        let now_unix_ms = self.time.unix_time_ms;
        let unix_ms = unix_ms.min(self.get_max_floor());
        if self.find_timestamp_floor(bucket_id)?.is_some_and(|x| x.max(now_unix_ms) < unix_ms) {
            self.transaction.put(encode_floor_key(bucket_id), &unix_ms);
        }
        Ok(())
    }

    /// Keeps replication from taking the removal of the unreadable `row` for a deletion.
    pub(super) fn record_loss(&mut self, object: &ObjectKey, row: &ObjectRow) -> io::Result<()> {
        if self.find_timestamp_floor(object.bucket_id)?.is_some() {
            let row_key = encode_loss_key(object);
            let stored_unix_ms = self.transaction.get(&row_key)?.unwrap_or(0);
            let unix_ms = row.get_origins().content.modified_unix_ms;
            self.transaction.put(row_key, &unix_ms.max(stored_unix_ms));
            self.raise_timestamp_floor(object.bucket_id, unix_ms.saturating_add(1))?;
        }
        Ok(())
    }

    pub(super) fn remove_timestamp_rows(&mut self, bucket_id: BucketId) -> io::Result<()> {
        if self.find_timestamp_floor(bucket_id)?.is_some()
            && !are_records_needed(self.transaction, bucket_id)?
        {
            self.transaction.delete_range(encode_record_range(bucket_id));
        }
        Ok(())
    }
}
