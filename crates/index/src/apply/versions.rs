//! Adds and removes the versions of a key. Every change of an object row or a version row that
//! affects the counts passes through here.

use std::io;

use groupstore_types::{ObjectKey, VersionId, Versioning};

use super::marker_hints::MarkerHint;
use super::{Applier, ApplyResult};
use crate::keys::{FORMAT_KEY, encode_null_version_key, encode_object_key, encode_version_key};
use crate::protocol::{Receipt, VersionReceipt};
use crate::rows::{Content, DeleteMarker, ObjectRow, Version, VersionRow};
use crate::versions::RowSource;

/// A key that a command changes, with the content of its object row.
pub struct OpenKey<'a> {
    pub object: &'a ObjectKey,
    pub row_key: Vec<u8>,
    pub current: Option<ObjectRow>,
}

impl Applier<'_, '_> {
    pub(super) fn open_key<'a>(&self, object: &'a ObjectKey) -> io::Result<OpenKey<'a>> {
        let row_key = encode_object_key(object);
        Ok(OpenKey { object, current: self.transaction.get(&row_key)?, row_key })
    }

    /// Whether the shard has applied a mutation of format 5.
    pub(super) fn is_format_5(&self) -> io::Result<bool> {
        Ok(self.transaction.get_cached::<u8>(FORMAT_KEY)? >= Some(5))
    }

    pub(super) fn get_versioning(&mut self, object: &ObjectKey) -> io::Result<Versioning> {
        Ok(self.buckets.load_bucket(self.transaction, object.bucket_id)?.versioning)
    }

    /// The ID by which receipts and the feed name `row`, or `None` if its bucket was never versioned.
    pub(super) fn find_reported_id(
        &mut self,
        object: &ObjectKey,
        row: &ObjectRow,
    ) -> io::Result<Option<VersionId>> {
        let is_versioned =
            self.is_format_4 && self.get_versioning(object)? != Versioning::Unversioned;
        Ok(row.get_version_id().or(is_versioned.then_some(VersionId::Null)))
    }

    /// Returns `None` if `versioning` is `Unversioned`.
    pub(super) fn issue_version(
        &mut self,
        object: &ObjectKey,
        versioning: Versioning,
        nonce: u64,
    ) -> io::Result<Option<Version>> {
        if versioning == Versioning::Unversioned {
            return Ok(None);
        }
        let bucket = self.buckets.load_bucket(self.transaction, object.bucket_id)?;
        bucket.last_sequence += 1;
        let sequence = bucket.last_sequence;
        let id = match versioning {
            Versioning::Enabled => VersionId::Unique { sequence, nonce },
            _ => VersionId::Null,
        };
        Ok(Some(Version { sequence, id }))
    }

    pub(super) fn reserve_version(
        &mut self,
        object: &ObjectKey,
        nonce: u64,
    ) -> ApplyResult<Receipt> {
        self.check_bucket(object.bucket_id)?;
        let versioning = self.get_versioning(object)?;
        Ok(self.issue_version(object, versioning, nonce)?.map_or(Receipt::Done, |version| {
            let version_id = version.id;
            Receipt::Version(VersionReceipt { version_id, is_delete_marker: false, summary: None })
        }))
    }

    /// Returns `reserved_id` as a version if it can replace `issued` as the latest of `key`.
    pub(super) fn find_reserved_version(
        &self,
        key: &OpenKey,
        reserved_id: VersionId,
        issued: Version,
    ) -> io::Result<Option<Version>> {
        let (VersionId::Unique { sequence, .. }, VersionId::Unique { .. }) =
            (reserved_id, issued.id)
        else {
            return Ok(None);
        };
        let is_latest = (1..issued.sequence).contains(&sequence)
            && key.current.as_ref().is_none_or(|row| row.get_version().sequence < sequence)
            && self.find_marker_hint(key.object)?.is_none_or(|hint| hint.last_sequence < sequence)
            && self.transaction.find_version_row_above(key.object, sequence - 1)?.is_none();
        Ok(is_latest.then_some(Version { sequence, id: reserved_id }))
    }

    /// `None` selects the current object.
    pub(super) fn find_version(
        &self,
        key: &OpenKey,
        version_id: Option<VersionId>,
    ) -> io::Result<Option<VersionRow>> {
        match version_id {
            Some(version_id) if !key.has_current(version_id) => {
                self.transaction.find_version_row(key.object, version_id)
            }
            _ => Ok(key.current.clone().map(VersionRow::Object)),
        }
    }

    /// Stores `row` over the stored row of its version, whose size must be the same.
    pub(super) fn update_version(&mut self, key: &mut OpenKey, row: ObjectRow) {
        let version = row.get_version();
        if let Some(current) = key.current.as_ref().filter(|_| key.has_current(version.id)) {
            let [old_size, new_size] = [current, &row].map(|row| row.value.digest.size);
            assert_eq!(old_size, new_size, "the size of version={version:?} changed");
            self.transaction.put(key.row_key.clone(), &row);
            key.current = Some(row);
        } else {
            let row_key = encode_version_key(key.object, version.sequence);
            self.transaction.put(row_key, &VersionRow::Object(row));
        }
    }

    /// Makes `row` the latest version.
    pub(super) fn push_object(&mut self, key: &mut OpenKey, row: ObjectRow) -> io::Result<()> {
        let version = row.version;
        let replaced = self.replace_current(key, Some(row))?;
        self.retire_replaced(key.object, replaced, version)
    }

    pub(super) fn push_marker(&mut self, key: &mut OpenKey, version: Version) -> io::Result<()> {
        let replaced = self.replace_current(key, None)?;
        self.retire_replaced(key.object, replaced, Some(version))?;
        let marker = DeleteMarker { modified_unix_ms: self.time.unix_time_ms, version };
        self.insert_version_row(key.object, &VersionRow::DeleteMarker(marker))
    }

    /// Keeps `replaced` as a noncurrent version, and removes any null version that `successor` replaces.
    fn retire_replaced(
        &mut self,
        object: &ObjectKey,
        replaced: Option<ObjectRow>,
        successor: Option<Version>,
    ) -> io::Result<()> {
        let replaces_null = successor.is_none_or(|version| version.id == VersionId::Null);
        if let Some(mut row) = replaced {
            if replaces_null && row.get_version().id == VersionId::Null {
                return self.release_content(object, &row);
            }
            row.version = Some(row.get_version());
            if self.is_format_4 {
                row.history.start_noncurrent_period(self.time.unix_time_ms, self.is_format_5()?);
            }
            self.move_inline_chunk(object, &mut row.value.content)?;
            self.insert_version_row(object, &VersionRow::Object(row))?;
        }
        if replaces_null
            && successor.is_some()
            && let Some(null) = self.transaction.find_version_row(object, VersionId::Null)?
        {
            self.destroy_version_row(object, &null)?;
        }
        Ok(())
    }

    /// Removes a version for good, and returns it. If it was the latest, the next one takes over.
    pub(super) fn remove_version(
        &mut self,
        key: &mut OpenKey,
        version_id: VersionId,
    ) -> io::Result<Option<VersionRow>> {
        if key.has_current(version_id)
            && let Some(row) = self.replace_current(key, None)?
        {
            self.release_content(key.object, &row)?;
            // Starting at this sequence skips the tombstones of newer versions.
            if let Some(Version { sequence, .. }) = row.version {
                self.promote_version(key, sequence, None)?;
            }
            return Ok(Some(VersionRow::Object(row)));
        }
        let Some(row) = self.transaction.find_version_row(key.object, version_id)? else {
            return Ok(None);
        };
        let may_be_latest = key.current.is_none() && row.as_object().is_none();
        let hint = if may_be_latest { self.find_marker_hint(key.object)? } else { None };
        self.destroy_version_row(key.object, &row)?;
        if may_be_latest {
            self.promote_version(key, u64::MAX, hint)?;
        }
        Ok(Some(row))
    }

    /// Moves the newest version row, which is not above `max_sequence`, to the vacant object row.
    /// A delete marker stays where it is.
    fn promote_version(
        &mut self,
        key: &mut OpenKey,
        max_sequence: u64,
        hint: Option<MarkerHint>,
    ) -> io::Result<()> {
        assert!(key.current.is_none(), "a promotion would overwrite the current version");
        let bucket = self.buckets.load_bucket(self.transaction, key.object.bucket_id)?;
        if bucket.usage.noncurrent_count == 0 {
            return Ok(());
        }
        let last_sequence = bucket.last_sequence;
        let max_sequence = match hint {
            Some(hint) => {
                (self.transaction.find_version_row_above(key.object, hint.last_sequence)?)
                    .map_or(hint.sequence, |row| row.get_version().sequence)
            }
            None => max_sequence,
        };
        let newest = self.transaction.list_version_rows(key.object, max_sequence, 1)?.pop();
        if let Some(VersionRow::DeleteMarker(marker)) = &newest {
            let bucket_id = key.object.bucket_id;
            let sequence = marker.version.sequence;
            self.replace_marker_hint(hint, MarkerHint { bucket_id, sequence, last_sequence })?;
        }
        if let Some(row @ VersionRow::Object(_)) = newest {
            self.delete_version_row(key.object, &row)?;
            let mut row = row.into_object();
            row.iter_mut()
                .for_each(|row| row.history.end_noncurrent_period(self.time.unix_time_ms));
            self.replace_current(key, row)?;
        }
        Ok(())
    }

    /// Returns the previous row, whose content the caller must keep or release.
    pub(super) fn replace_current(
        &mut self,
        key: &mut OpenKey,
        row: Option<ObjectRow>,
    ) -> io::Result<Option<ObjectRow>> {
        match (&row, &key.current) {
            (Some(row), _) => self.transaction.put(key.row_key.clone(), row),
            (None, Some(_)) => self.transaction.delete(key.row_key.clone()),
            (None, None) => return Ok(None),
        }
        let replaced = std::mem::replace(&mut key.current, row);
        if let Some(replaced) = &replaced {
            self.requests.store_object_record(self.transaction, replaced);
        }
        if self.buckets.is_counted(self.transaction, &key.row_key)? {
            let bucket = self.buckets.load_bucket(self.transaction, key.object.bucket_id)?;
            if let Some(added) = &key.current {
                bucket.usage.object_count += 1;
                bucket.usage.byte_count =
                    bucket.usage.byte_count.saturating_add(added.value.digest.size);
            }
            if let Some(removed) = &replaced {
                bucket.usage.object_count = bucket.usage.object_count.saturating_sub(1);
                bucket.usage.byte_count =
                    bucket.usage.byte_count.saturating_sub(removed.value.digest.size);
            }
        }
        Ok(replaced)
    }

    fn insert_version_row(&mut self, object: &ObjectKey, row: &VersionRow) -> io::Result<()> {
        let version = row.get_version();
        assert!(
            !row.as_object().is_some_and(|row| matches!(row.value.content, Content::Inline { .. })),
            "noncurrent version={version:?} has an inline chunk, which no scan would find"
        );
        self.transaction.put(encode_version_key(object, version.sequence), row);
        if has_null_version_key(version) {
            self.transaction.put(encode_null_version_key(object), &version.sequence);
        }
        let usage = &mut self.buckets.load_bucket(self.transaction, object.bucket_id)?.usage;
        match row {
            VersionRow::Object(row) => {
                usage.noncurrent_count += 1;
                usage.noncurrent_byte_count =
                    usage.noncurrent_byte_count.saturating_add(row.value.digest.size);
            }
            VersionRow::DeleteMarker(_) => usage.marker_count += 1,
        }
        Ok(())
    }

    fn delete_version_row(&mut self, object: &ObjectKey, row: &VersionRow) -> io::Result<()> {
        let version = row.get_version();
        self.transaction.delete(encode_version_key(object, version.sequence));
        if has_null_version_key(version) {
            self.transaction.delete(encode_null_version_key(object));
        }
        let usage = &mut self.buckets.load_bucket(self.transaction, object.bucket_id)?.usage;
        match row {
            VersionRow::Object(row) => {
                usage.noncurrent_count = usage.noncurrent_count.saturating_sub(1);
                usage.noncurrent_byte_count =
                    usage.noncurrent_byte_count.saturating_sub(row.value.digest.size);
            }
            VersionRow::DeleteMarker(_) => {
                usage.marker_count = usage.marker_count.saturating_sub(1)
            }
        }
        Ok(())
    }

    fn destroy_version_row(&mut self, object: &ObjectKey, row: &VersionRow) -> io::Result<()> {
        self.delete_version_row(object, row)?;
        row.as_object().map_or(Ok(()), |row| self.release_content(object, row))
    }
}

impl OpenKey<'_> {
    fn has_current(&self, version_id: VersionId) -> bool {
        self.current.as_ref().is_some_and(|row| row.get_version().id == version_id)
    }
}

/// Whether the sequence of `version` follows neither from its ID nor from the default.
fn has_null_version_key(version: Version) -> bool {
    version.id == VersionId::Null && version != Version::UNVERSIONED
}
