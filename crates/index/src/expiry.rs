//! Finds what a lifecycle rule expires in one shard. Apply checks each finding again.

use std::io;

use groupstore_consensus::Reader;
use groupstore_consensus::store::ScanStep;
use groupstore_types::object::ObjectFilter;
use groupstore_types::{BucketId, ObjectKey, VersionId, codec};
use serde::{Deserialize, Serialize};

use crate::keys::{Table, encode_versions_end};
use crate::rows::{ObjectRow, VersionRow};
use crate::scan::{ScanPage, scan_prefix};
use crate::versions::RowSource;

/// One action of a lifecycle rule, on one day.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ExpiryRule {
    pub target: ExpiryTarget,
    /// A delete marker counts as an empty object without tags.
    pub filter: ObjectFilter,
    pub cutoff_unix_ms: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum ExpiryTarget {
    /// [`Self::Current`] as the logs of format 3 hold it. Its feed entries do not describe the object.
    CurrentOfFormat3,
    /// Versions that became noncurrent before the cutoff, except each key's `retained_count` newest
    /// noncurrent versions.
    Noncurrent { retained_count: u32 },
    /// Delete markers from before the cutoff that are the only version of their key.
    LoneMarker,
    /// Objects that were last modified before the cutoff.
    Current,
}

#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct ExpiredKey {
    pub key: String,
    /// For [`ExpiryTarget::Noncurrent`]: a version from before the cutoff, below which no version
    /// is retained. While it exists, it proves that all older versions have expired.
    pub successor_sequence: u64,
    /// For [`ExpiryTarget::Noncurrent`]: the versions to remove.
    pub sequences: Vec<u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ExpiredQuery {
    pub bucket_id: BucketId,
    pub prefix: String,
    pub rule: ExpiryRule,
    pub cursor: ExpiryCursor,
}

/// A scan starts with the default. One key's versions may span many pages.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct ExpiryCursor {
    row_key: Vec<u8>,
    /// The key of the last visited version row, to which the following fields refer.
    key: String,
    visited_version_count: u64,
    successor_sequence: Option<u64>,
}

impl ExpiryRule {
    pub(crate) fn expires_current(&self, row: &ObjectRow) -> bool {
        row.modified_unix_ms < self.cutoff_unix_ms
            && self.filter.matches(row.value.digest.size, &row.value.attributes.tags)
    }

    pub(crate) fn matches_version(&self, row: &VersionRow) -> bool {
        match row.as_object() {
            Some(row) => self.filter.matches(row.value.digest.size, &row.value.attributes.tags),
            None => self.filter.matches(0, &[]),
        }
    }

    /// Returns the ID of the only version of `object`, if that is an expired delete marker.
    pub(crate) fn find_lone_marker(
        &self,
        rows: &impl RowSource,
        object: &ObjectKey,
    ) -> io::Result<Option<VersionId>> {
        if rows.find_current(object)?.is_some() {
            return Ok(None);
        }
        Ok(match &rows.list_version_rows(object, u64::MAX, 2)?[..] {
            [row @ VersionRow::DeleteMarker(marker)]
                if marker.modified_unix_ms < self.cutoff_unix_ms && self.matches_version(row) =>
            {
                Some(marker.version.id)
            }
            _ => None,
        })
    }
}

impl ExpiryCursor {
    /// Must see the versions of a key from the latest down.
    fn visit_version(&mut self, row: &VersionRow, rule: &ExpiryRule, retained_count: u32) {
        if self.visited_version_count >= retained_count.into()
            && row.get_modified_unix_ms() < rule.cutoff_unix_ms
        {
            self.successor_sequence.get_or_insert(row.get_version().sequence);
        }
        self.visited_version_count += 1;
    }
}

pub(crate) fn list_expired(
    reader: &Reader,
    ExpiredQuery { bucket_id, prefix, rule, mut cursor }: ExpiredQuery,
) -> io::Result<ScanPage<ExpiredKey, ExpiryCursor>> {
    let table = match rule.target {
        ExpiryTarget::Current | ExpiryTarget::CurrentOfFormat3 => Table::Objects,
        _ => Table::Versions,
    };
    let range = table.encode_range(bucket_id, &prefix);
    let start = std::mem::take(&mut cursor.row_key);
    let page = scan_prefix(reader, range, start, |row_key, value, found| {
        let object = ObjectKey { bucket_id, key: table.decode_key(row_key)?.into() };
        match rule.target {
            ExpiryTarget::Current | ExpiryTarget::CurrentOfFormat3 => {
                if rule.expires_current(&codec::decode(value)?) {
                    found.push(ExpiredKey { key: object.key, ..Default::default() });
                }
            }
            ExpiryTarget::LoneMarker => {
                let next_key = encode_versions_end(&object);
                if matches!(codec::decode(value)?, VersionRow::DeleteMarker(_))
                    && rule.find_lone_marker(reader, &object)?.is_some()
                {
                    found.push(ExpiredKey { key: object.key, ..Default::default() });
                }
                return Ok(ScanStep::Seek(next_key));
            }
            ExpiryTarget::Noncurrent { retained_count } => {
                if cursor.key != object.key {
                    cursor = ExpiryCursor { key: object.key.clone(), ..Default::default() };
                    if let Some(current) = reader.find_current(&object)? {
                        cursor.visit_version(&VersionRow::Object(current), &rule, retained_count);
                    }
                }
                let row = codec::decode(value)?;
                if let Some(successor_sequence) = cursor.successor_sequence
                    && rule.matches_version(&row)
                {
                    let sequences = vec![row.get_version().sequence];
                    found.push(ExpiredKey { key: object.key, successor_sequence, sequences });
                }
                cursor.visit_version(&row, &rule, retained_count);
            }
        }
        Ok(ScanStep::Next)
    })?;
    let next_cursor = page.next_cursor.map(|row_key| ExpiryCursor { row_key, ..cursor });
    Ok(ScanPage { items: merge_versions_by_key(page.items), next_cursor })
}

/// Lets apply check each key's successor once.
fn merge_versions_by_key(mut keys: Vec<ExpiredKey>) -> Vec<ExpiredKey> {
    keys.dedup_by(|next, previous| {
        let is_same_key = next.key == previous.key;
        if is_same_key {
            previous.sequences.append(&mut next.sequences);
        }
        is_same_key
    });
    keys
}
