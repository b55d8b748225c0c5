//! Recognizes the effect of a late write at a site without fences.
//!
//! Another writer can store the same bytes under the same key. So a copy has a marker, and where
//! the store does not keep that, its headers and tags must equal those of the write too.

use groupstore_index::rows::{ObjectRow, ObjectValue};
use groupstore_types::ObjectKey;

use super::object::Replication;
use super::recheck::{SentWrite, compute_digest};
use crate::erasure::compute_write_digest;
use crate::{MARKER_HEADER, RemoteMarker, RemoteObject, TargetResult};

/// MinIO counts the marker, and the whole name of each header, toward this limit of user metadata.
const MAX_METADATA_BYTES: usize = 2048;
/// Leaves half of MinIO's limit of all headers to the signature, the SDK and a proxy.
const MAX_HEADER_BYTES: usize = 4096;
const MARKER_BYTES: usize = MARKER_HEADER.len() + 16;

impl Replication {
    fn compute_marker(&self, key: &str) -> u64 {
        compute_digest(&(self.subscription.site_id, key))
    }

    pub(super) fn has_own_marker(&self, key: &str, remote: &RemoteObject) -> bool {
        remote.marker == RemoteMarker::Present(self.compute_marker(key))
    }

    /// Returns `None` if the attributes of `value` leave no room for a marker.
    pub(super) fn select_marker(&self, key: &str, value: &ObjectValue) -> Option<u64> {
        let metadata =
            value.attributes.headers.iter().filter(|(name, _)| name.starts_with("x-amz-"));
        let byte_count: usize = metadata.map(|(name, value)| name.len() + value.len()).sum();
        let header_bytes =
            value.attributes.headers.iter().map(|(name, value)| name.len() + value.len());
        let tag_bytes =
            value.attributes.tags.iter().map(|(key, value)| 3 * (key.len() + value.len()));
        let total_bytes: usize = header_bytes.chain(tag_bytes).sum();
        (byte_count + MARKER_BYTES <= MAX_METADATA_BYTES && total_bytes <= MAX_HEADER_BYTES)
            .then(|| self.compute_marker(key))
    }

    /// The writes that can have produced `remote`, except those of the current `row`.
    async fn list_possible_writes(
        &self,
        key: &str,
        row: Option<&ObjectRow>,
        remote: &RemoteObject,
    ) -> TargetResult<Vec<SentWrite>> {
        let tags = self.site.get_tags(key).await?;
        let row = row.filter(|row| remote.matches_value(&row.value));
        if row.is_some_and(|row| row.value.attributes.tags == tags) {
            return Ok(Vec::new());
        }
        let marked_states: &[bool] = match remote.marker {
            RemoteMarker::Unknown => &[false, true],
            _ if self.has_own_marker(key, remote) => &[true],
            RemoteMarker::Present(_) | RemoteMarker::Absent => &[false],
        };
        let etag = remote.plain_etag.as_deref().expect("the caller has resolved it");
        let copies = marked_states.iter().map(|&is_marked| {
            SentWrite::from_attributes(etag, remote.headers.clone(), &tags, is_marked)
        });
        Ok(copies.chain(row.map(|_| SentWrite::from_tags(&tags))).collect())
    }

    /// Whether `remote` is the effect of one of `late_writes`, which `row` has replaced.
    pub(super) async fn has_late_write(
        &self,
        object: &ObjectKey,
        late_writes: &[SentWrite],
        row: Option<&ObjectRow>,
        remote: Option<&RemoteObject>,
    ) -> TargetResult<bool> {
        let is_erased = late_writes.contains(&SentWrite::BeforeErasure);
        let Some(remote) = remote.filter(|_| !late_writes.is_empty()) else {
            return Ok(is_erased || late_writes.contains(&SentWrite::Deletion));
        };
        let has_other_bytes = row.is_none_or(|row| !remote.matches_body(&row.value));
        let has_own_marker = self.has_own_marker(&object.key, remote);
        let etag_digest = remote.plain_etag.as_ref().map(compute_digest);
        let has_etag = |write: &SentWrite| match *write {
            SentWrite::Object { etag, .. } => remote.has_plain_etag(etag),
            SentWrite::Copy { etag_digest: digest, .. } => {
                has_own_marker && Some(digest) == etag_digest
            }
            _ => false,
        };
        if has_other_bytes && late_writes.iter().any(has_etag) {
            return Ok(true);
        }
        for write in self.list_possible_writes(&object.key, row, remote).await? {
            if late_writes.contains(&write) {
                return Ok(true);
            }
            if is_erased {
                let digest = compute_write_digest(self.objects.index(), object, write);
                if self.find_record(object, vec![digest]).await? >= Some(remote.modified_unix_ms) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
