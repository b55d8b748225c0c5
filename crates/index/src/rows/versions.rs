//! Versions and delete markers.
//!
//! A key's latest version is in its object row. All others, and every delete marker, have version
//! rows, so a GET or a listing of objects never visits them. Invariant: if a key has no object row,
//! its newest version row is a delete marker.

use groupstore_types::VersionId;
use serde::{Deserialize, Serialize};

use super::{BodyDigest, ObjectRow};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// Higher for a newer version of a key, also for a null version.
    pub sequence: u64,
    pub id: VersionId,
}

impl Version {
    /// The version of an object that was written before its bucket was versioned.
    pub const UNVERSIONED: Self = Self { sequence: 0, id: VersionId::Null };
}

/// The periods in which a version was noncurrent, from the oldest. Its successors cannot tell them,
/// because they may be replaced or removed. Formats 1 to 3 recorded none.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionHistory(Vec<NoncurrentPeriod>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct NoncurrentPeriod {
    start_unix_ms: u64,
    /// `None` while the version is noncurrent.
    end_unix_ms: Option<u64>,
}

impl VersionHistory {
    /// Beyond this, the two oldest periods merge, and the time between them becomes unknown.
    const MAX_PERIOD_COUNT: usize = 1024;
    const FORMAT_4_MAX_PERIOD_COUNT: usize = 16;

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn start_noncurrent_period(&mut self, start_unix_ms: u64, is_format_5: bool) {
        self.0.push(NoncurrentPeriod { start_unix_ms, end_unix_ms: None });
        let max_count =
            if is_format_5 { Self::MAX_PERIOD_COUNT } else { Self::FORMAT_4_MAX_PERIOD_COUNT };
        if self.0.len() > max_count {
            self.0[0].end_unix_ms = self.0.remove(1).end_unix_ms;
        }
    }

    pub(crate) fn end_noncurrent_period(&mut self, end_unix_ms: u64) {
        if let Some(period) = self.0.last_mut() {
            period.end_unix_ms.get_or_insert(end_unix_ms);
        }
    }

    /// When the version last became current again.
    pub(crate) fn find_promotion_unix_ms(&self) -> Option<u64> {
        self.0.last()?.end_unix_ms
    }

    pub(crate) fn find_max_start_unix_ms(&self) -> Option<u64> {
        self.0.iter().map(|period| period.start_unix_ms).max()
    }

    pub(crate) fn find_min_start_unix_ms(&self) -> Option<u64> {
        self.0.iter().map(|period| period.start_unix_ms).min()
    }

    /// Returns `None` within a period that may have been merged from several.
    pub(crate) fn was_noncurrent_at(&self, unix_ms: u64) -> Option<bool> {
        let index = self.0.iter().position(|period| {
            period.start_unix_ms <= unix_ms && period.end_unix_ms.is_none_or(|end| unix_ms < end)
        });
        let may_be_merged = index == Some(0) && self.0.len() >= Self::FORMAT_4_MAX_PERIOD_COUNT;
        (!may_be_merged).then_some(index.is_some())
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeleteMarker {
    pub modified_unix_ms: u64,
    pub version: Version,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a box would cost every GET an allocation")]
pub enum VersionRow {
    Object(ObjectRow),
    DeleteMarker(DeleteMarker),
}

impl VersionRow {
    pub fn get_version(&self) -> Version {
        match self {
            Self::Object(row) => row.get_version(),
            Self::DeleteMarker(marker) => marker.version,
        }
    }

    pub fn get_modified_unix_ms(&self) -> u64 {
        match self {
            Self::Object(row) => row.modified_unix_ms,
            Self::DeleteMarker(marker) => marker.modified_unix_ms,
        }
    }

    pub fn as_object(&self) -> Option<&ObjectRow> {
        match self {
            Self::Object(row) => Some(row),
            Self::DeleteMarker(_) => None,
        }
    }

    pub fn into_object(self) -> Option<ObjectRow> {
        match self {
            Self::Object(row) => Some(row),
            Self::DeleteMarker(_) => None,
        }
    }
}

/// An item of a listing of versions.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionSummary {
    pub version: Version,
    pub is_latest: bool,
    pub modified_unix_ms: u64,
    /// `None` for a delete marker.
    pub digest: Option<BodyDigest>,
}

impl VersionSummary {
    pub(crate) fn new(row: VersionRow, is_latest: bool) -> Self {
        let version = row.get_version();
        let modified_unix_ms = row.get_modified_unix_ms();
        let digest = row.into_object().map(|row| row.value.digest);
        Self { version, is_latest, modified_unix_ms, digest }
    }

    /// The marker that continues a listing after this item. It holds the item's position, because
    /// the null version may be deleted or replaced before the next page is read.
    pub fn get_page_marker(&self) -> VersionId {
        let is_only_version = self.is_latest && self.version == Version::UNVERSIONED;
        match self.version {
            Version { sequence, id: VersionId::Null } if !is_only_version => {
                VersionId::Unique { sequence, nonce: 0 }
            }
            Version { id, .. } => id,
        }
    }
}

/// Names a version within a bucket.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyVersion {
    pub key: String,
    pub version_id: VersionId,
}
