//! Remembers the newest delete marker of the few keys whose markers are being removed.
//!
//! Finding a key's newest version row otherwise scans the store's tombstones of all the rows that
//! were removed above it, which makes the removal of many markers quadratic.

use std::io;

use groupstore_types::{BucketId, ObjectKey};
use serde::{Deserialize, Serialize};

use super::Applier;
use crate::keys::{MARKER_HINTS_KEY, encode_version_key};
use crate::rows::VersionRow;

const MAX_HINT_COUNT: usize = 8;

/// The key of the marker with `sequence` has no version row above it and up to `last_sequence`. That
/// stays true, because later versions get higher sequences.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct MarkerHint {
    pub bucket_id: BucketId,
    pub sequence: u64,
    pub last_sequence: u64,
}

impl Applier<'_, '_> {
    /// Only a command of format 5 may call this, so that older logs replay to the same rows.
    pub(super) fn enable_marker_hints(&mut self) -> io::Result<()> {
        if self.load_marker_hints()?.is_none() {
            self.transaction.put(MARKER_HINTS_KEY.to_vec(), &Vec::<MarkerHint>::new());
        }
        Ok(())
    }

    fn load_marker_hints(&self) -> io::Result<Option<Vec<MarkerHint>>> {
        self.transaction.get_cached(MARKER_HINTS_KEY)
    }

    pub(super) fn find_marker_hint(&self, object: &ObjectKey) -> io::Result<Option<MarkerHint>> {
        for hint in self.load_marker_hints()?.unwrap_or_default() {
            let row_key = encode_version_key(object, hint.sequence);
            if hint.bucket_id == object.bucket_id
                && self.transaction.get::<VersionRow>(&row_key)?.is_some()
            {
                return Ok(Some(hint));
            }
        }
        Ok(None)
    }

    pub(super) fn replace_marker_hint(
        &mut self,
        previous: Option<MarkerHint>,
        hint: MarkerHint,
    ) -> io::Result<()> {
        if let Some(mut hints) = self.load_marker_hints()? {
            hints.retain(|other| Some(*other) != previous);
            hints.insert(0, hint);
            hints.truncate(MAX_HINT_COUNT);
            self.transaction.put(MARKER_HINTS_KEY.to_vec(), &hints);
        }
        Ok(())
    }
}
