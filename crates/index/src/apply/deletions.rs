//! Deletions by clients, by lifecycle rules and by an erasure.

use std::collections::BTreeMap;
use std::io;

use groupstore_types::object::{ReplicaOrigin, RequestSource, Timestamps};
use groupstore_types::{BucketId, ObjectKey, VersionId, Versioning};

use super::Applier;
use super::versions::OpenKey;
use crate::change::{Change, ChangeKind};
use crate::erasure::ErasureRecord;
use crate::expiry::{ExpiredKey, ExpiryRule, ExpiryTarget};
use crate::feed::{ErasedKey, KeyDigest, RowOrigins};
use crate::keys::encode_version_key;
use crate::protocol::{KeyVersion, Receipt, VersionReceipt};
use crate::rows::{ObjectRow, RequestIdentity, VersionRow};
use crate::versions::RowSource;

#[derive(Clone, Copy)]
pub enum Deleter<'a> {
    Client(RequestIdentity),
    /// Has the current object if the rule expires that, so that replication can tell the object's
    /// copy from a later write at another site.
    Lifecycle(Option<&'a ObjectRow>),
    Erasure,
}

impl<'a> Deleter<'a> {
    fn get_source(self) -> RequestSource {
        match self {
            Self::Client(request) => request.source,
            _ => RequestSource::Client,
        }
    }

    /// `issued_origin` is `None` unless the bucket is replicated.
    fn create_change(
        self,
        object: &'a ObjectKey,
        creates_marker: bool,
        issued_origin: Option<ReplicaOrigin>,
    ) -> Change<'a> {
        let timestamps = issued_origin.map(|origin| match self {
            Self::Lifecycle(Some(row)) => row.get_origins().get_timestamps(),
            _ => Timestamps::from_write(origin.modified_unix_ms),
        });
        let (kind, origin) = match self {
            Self::Client(request) if creates_marker => {
                (ChangeKind::CreateMarker, request.source.get_origin())
            }
            Self::Client(request) => (ChangeKind::Delete, request.source.get_origin()),
            Self::Lifecycle(row) if creates_marker => {
                (ChangeKind::ExpireWithMarker, row.map(ObjectRow::get_written_origin))
            }
            Self::Lifecycle(row) => (ChangeKind::Expire, row.map(ObjectRow::get_written_origin)),
            Self::Erasure => (ChangeKind::Erase, None),
        };
        let digest = match self {
            Self::Lifecycle(Some(row)) => Some(&row.value.digest),
            _ => None,
        };
        Change { object, kind, version_id: None, digest, origin, affects_current: true, timestamps }
    }
}

impl Applier<'_, '_> {
    /// Removes the current object, or adds a delete marker if the bucket is versioned.
    pub(super) fn delete_object(
        &mut self,
        key: &mut OpenKey,
        deleter: Deleter,
    ) -> io::Result<Receipt> {
        let nonce = match deleter {
            Deleter::Client(request) => request.get_version_nonce(),
            _ => self.time.unix_time_ms,
        };
        // Another site still has the object that was removed here as unreadable.
        let is_lost = self.take_loss(key)?;
        let versioning = self.get_versioning(key.object)?;
        let Some(version) = self.issue_version(key.object, versioning, nonce)? else {
            if key.current.is_some() {
                self.delete_version(key, VersionId::Null, deleter)?;
            } else if is_lost {
                let origin = self.issue_origin(key, deleter.get_source())?;
                self.record_deletion(deleter.create_change(key.object, false, origin))?;
            }
            return Ok(Receipt::Done);
        };
        let origin = self.issue_origin(key, deleter.get_source())?;
        // Only replication reads it, and the logs of format 4 replay with `true`.
        let affects_current = key.current.is_some() || is_lost || origin.is_none();
        self.push_marker(key, version)?;
        let version_id = version.id;
        let change = deleter.create_change(key.object, true, origin);
        self.record_deletion(Change { version_id: Some(version_id), affects_current, ..change })?;
        Ok(Receipt::Version(VersionReceipt { version_id, is_delete_marker: true, summary: None }))
    }

    /// Returns the removed version.
    pub(super) fn delete_version(
        &mut self,
        key: &mut OpenKey,
        version_id: VersionId,
        deleter: Deleter,
    ) -> io::Result<Option<VersionRow>> {
        let get_current_id = |key: &OpenKey| key.current.as_ref().map(|row| row.get_version().id);
        let previous_id = get_current_id(key);
        let origin = self.issue_origin(key, deleter.get_source())?;
        let Some(removed) = self.remove_version(key, version_id)? else { return Ok(None) };
        let affects_current = get_current_id(key) != previous_id;
        if let Some(origin) = origin.filter(|_| affects_current)
            && let Some(mut promoted) = key.current.clone()
        {
            promoted
                .set_origins(RowOrigins { is_promoted: true, ..RowOrigins::from_write(origin) });
            self.update_version(key, promoted);
        }
        let row = removed.as_object();
        let version_id = match row {
            Some(row) => self.find_reported_id(key.object, row)?,
            None => Some(version_id),
        };
        self.record_deletion(Change {
            version_id,
            digest: row.map(|row| &row.value.digest),
            affects_current,
            ..deleter.create_change(key.object, false, origin)
        })?;
        Ok(Some(removed))
    }

    fn record_deletion(&mut self, change: Change) -> io::Result<()> {
        if let Some(timestamps) = change.timestamps.filter(|_| change.affects_current) {
            // The next write must exceed a timestamp that this deletion did not issue itself.
            let unix_ms = timestamps.get_max().saturating_add(u64::from(change.origin.is_some()));
            self.raise_timestamp_floor(change.object.bucket_id, unix_ms)?;
        }
        self.record_change(change)
    }

    /// Returns what it removed. See [`crate::erasure::ErasureStep::RemoveReplicatedVersions`] for
    /// `key_digests`.
    pub(super) fn erase_versions(
        &mut self,
        bucket_id: BucketId,
        versions: Vec<KeyVersion>,
        key_digests: &BTreeMap<String, KeyDigest>,
    ) -> io::Result<ErasureRecord> {
        let mut removed = ErasureRecord::default();
        for KeyVersion { key, version_id } in versions {
            let object = ObjectKey { bucket_id, key };
            let key = &mut self.open_key(&object)?;
            if let Some(&digest) = key_digests.get(&object.key) {
                self.record_erased_version(key, version_id, digest)?;
            }
            let Some(row) = self.delete_version(key, version_id, Deleter::Erasure)? else {
                continue;
            };
            match row.as_object() {
                Some(row) => {
                    removed.version_count += 1;
                    removed.byte_count += row.value.digest.size;
                }
                None => removed.marker_count += 1,
            }
        }
        Ok(removed)
    }

    /// Keeps another site from sending back the version that an erasure is about to remove.
    fn record_erased_version(
        &mut self,
        key: &OpenKey,
        version_id: VersionId,
        digest: KeyDigest,
    ) -> io::Result<()> {
        let bucket_id = key.object.bucket_id;
        if self.get_versioning(key.object)? == Versioning::Unversioned {
            return Ok(());
        }
        let Some(VersionRow::Object(row)) = self.find_version(key, Some(version_id))? else {
            return Ok(());
        };
        let Some(deletion) = self.issue_origin(key, RequestSource::Client)? else { return Ok(()) };
        let mut unix_ms = row.get_origins().content.modified_unix_ms.saturating_add(1);
        if key.current.as_ref() == Some(&row) {
            unix_ms = unix_ms.max(deletion.modified_unix_ms);
        }
        // The other site's next write reaches only its timestamp floor, which is bounded.
        let deleted_unix_ms = unix_ms.min(self.get_max_floor());
        ErasedKey { digest, deleted_unix_ms }.store(self.transaction, bucket_id)?;
        let origin = row.get_written_origin();
        if origin.site_id != ReplicaOrigin::LOCAL_SITE_ID {
            let digest = digest.derive_copy_digest();
            ErasedKey { digest, deleted_unix_ms: origin.modified_unix_ms }
                .store(self.transaction, bucket_id)?;
        }
        Ok(())
    }

    /// Checks `rule` again, because each key may have changed since the scan that found it.
    pub(super) fn expire_keys(
        &mut self,
        bucket_id: BucketId,
        rule: &ExpiryRule,
        keys: Vec<ExpiredKey>,
    ) -> io::Result<()> {
        // No older log has this target, and an expiry may be a shard's first write after an upgrade.
        if matches!(rule.target, ExpiryTarget::Current) {
            self.switch_to_format_4();
        }
        for ExpiredKey { key, successor_sequence, sequences } in keys {
            let object = &ObjectKey { bucket_id, key };
            let key = &mut self.open_key(object)?;
            match rule.target {
                ExpiryTarget::Current | ExpiryTarget::CurrentOfFormat3 => {
                    if let Some(row) = key.current.clone().filter(|row| rule.expires_current(row)) {
                        let row = matches!(rule.target, ExpiryTarget::Current).then_some(&row);
                        self.delete_object(key, Deleter::Lifecycle(row))?;
                    }
                }
                ExpiryTarget::Noncurrent { retained_count } => {
                    let rule = NoncurrentRule { rule, retained_count, successor_sequence };
                    self.expire_noncurrent(key, rule, &sequences)?;
                }
                ExpiryTarget::LoneMarker => {
                    if let Some(version_id) = rule.find_lone_marker(self.transaction, object)? {
                        self.delete_version(key, version_id, Deleter::Lifecycle(None))?;
                    }
                }
            }
        }
        Ok(())
    }

    fn expire_noncurrent(
        &mut self,
        key: &mut OpenKey,
        NoncurrentRule { rule, retained_count, successor_sequence }: NoncurrentRule,
        sequences: &[u64],
    ) -> io::Result<()> {
        let object = key.object;
        let current = key.current.clone().map(VersionRow::Object);
        let is_successor = |row: &VersionRow| row.get_version().sequence == successor_sequence;
        let successor = match current.filter(is_successor) {
            None => self.transaction.get(&encode_version_key(object, successor_sequence))?,
            current => current,
        };
        if successor.is_none_or(|row| row.get_modified_unix_ms() >= rule.cutoff_unix_ms) {
            return Ok(());
        }
        if retained_count > 0 {
            // Without an object row, the first version row is the latest version.
            let count = retained_count as usize + usize::from(key.current.is_none());
            let retained = self.transaction.list_version_rows(object, u64::MAX, count)?;
            if retained.iter().any(|row| row.get_version().sequence < successor_sequence) {
                return Ok(());
            }
        }
        for &sequence in sequences.iter().filter(|sequence| **sequence < successor_sequence) {
            let row = self.transaction.get(&encode_version_key(object, sequence))?;
            if let Some(row) = row.filter(|row| rule.matches_version(row)) {
                self.delete_version(key, row.get_version().id, Deleter::Lifecycle(None))?;
            }
        }
        Ok(())
    }
}

struct NoncurrentRule<'a> {
    rule: &'a ExpiryRule,
    retained_count: u32,
    /// See [`ExpiredKey::successor_sequence`].
    successor_sequence: u64,
}
