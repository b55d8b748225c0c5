//! Looks up the versions of one key, for apply and for queries alike.

use std::io;

use groupstore_consensus::store::{RowVisitor, ScanStep};
use groupstore_consensus::{Reader, Transaction};
use groupstore_types::{ObjectKey, VersionId, codec};
use serde::de::DeserializeOwned;

use crate::keys::{
    encode_null_version_key, encode_object_key, encode_version_key, encode_versions_end,
};
use crate::rows::{ObjectRow, Version, VersionRow};

/// A snapshot or a transaction.
pub trait RowSource {
    fn get_row<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>>;

    fn scan_rows(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()>;

    fn find_current(&self, object: &ObjectKey) -> io::Result<Option<ObjectRow>> {
        self.get_row(&encode_object_key(object))
    }

    /// Does not find the version in the object's row.
    fn find_version_row(
        &self,
        object: &ObjectKey,
        version_id: VersionId,
    ) -> io::Result<Option<VersionRow>> {
        let sequence = match version_id {
            VersionId::Unique { sequence, .. } => sequence,
            VersionId::Null => (self.get_row(&encode_null_version_key(object))?)
                .unwrap_or(Version::UNVERSIONED.sequence),
        };
        let row: Option<VersionRow> = self.get_row(&encode_version_key(object, sequence))?;
        Ok(row.filter(|row| row.get_version().id == version_id))
    }

    /// Returns at most `max_count` version rows from `max_sequence` down.
    fn list_version_rows(
        &self,
        object: &ObjectKey,
        max_sequence: u64,
        max_count: usize,
    ) -> io::Result<Vec<VersionRow>> {
        let start = encode_version_key(object, max_sequence);
        let mut rows = Vec::new();
        self.scan_rows(&start, &encode_versions_end(object), &mut |_, value| {
            rows.push(codec::decode(value)?);
            Ok(if rows.len() < max_count { ScanStep::Next } else { ScanStep::Stop })
        })?;
        Ok(rows)
    }

    /// Like [`Self::find_newest_version_row`], but ignores the rows up to `sequence`.
    fn find_version_row_above(
        &self,
        object: &ObjectKey,
        sequence: u64,
    ) -> io::Result<Option<VersionRow>> {
        let [start, end] = [u64::MAX, sequence].map(|bound| encode_version_key(object, bound));
        let mut row = None;
        self.scan_rows(&start, &end, &mut |_, value| {
            row = Some(codec::decode(value)?);
            Ok(ScanStep::Stop)
        })?;
        Ok(row)
    }

    fn find_newest_version_row(&self, object: &ObjectKey) -> io::Result<Option<VersionRow>> {
        Ok(self.list_version_rows(object, u64::MAX, 1)?.pop())
    }
}

impl RowSource for Reader<'_> {
    fn get_row<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.get(key)
    }

    fn scan_rows(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()> {
        self.scan(start, end, visit)
    }
}

impl RowSource for Transaction<'_> {
    fn get_row<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.get(key)
    }

    fn scan_rows(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()> {
        self.scan(start, end, visit)
    }
}
