//! Why a key is synchronized, which decides whether it may replace another site's write.

use groupstore_index::feed::{ChangeKind, ObjectChange};
use groupstore_types::object::ETag;
use serde::{Deserialize, Serialize};

/// The merged changes of one key. A time is 0 without such a change.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause {
    /// False if the key was only listed at one of the sites.
    pub has_change: bool,
    /// When a client last chose which object the key has, if any, by the clock of its site.
    pub content_unix_ms: u64,
    /// When a client last changed the tags, by the clock of its site.
    pub tags_unix_ms: u64,
    /// Set if every change came from this other site.
    pub origin_site_id: Option<u64>,
    /// When a client of this site last deleted the key, and not just one of its versions.
    pub deleted_unix_ms: u64,
    /// When another site's deletion of the key was last applied here.
    pub received_deletion_unix_ms: u64,
    /// The object that a lifecycle rule has expired.
    pub expired_etag: Option<ETag>,
}

impl Cause {
    pub const SCAN: Self = Self {
        has_change: false,
        content_unix_ms: 0,
        tags_unix_ms: 0,
        origin_site_id: None,
        deleted_unix_ms: 0,
        received_deletion_unix_ms: 0,
        expired_etag: None,
    };
    const CHANGE: Self = Self { has_change: true, ..Self::SCAN };

    /// Returns `None` if the change concerns nothing that is replicated.
    pub fn from_change(change: &ObjectChange, unix_time_ms: u64) -> Option<Self> {
        let origin_site_id = change.origin.map(|origin| origin.site_id);
        let origin_unix_ms = change.origin.map(|origin| origin.modified_unix_ms);
        let cause = Self { origin_site_id, ..Self::CHANGE };
        let unix_ms = origin_unix_ms.unwrap_or(unix_time_ms);
        let is_key_deleted = match change.kind {
            ChangeKind::CreateMarker | ChangeKind::Erase => true,
            ChangeKind::Delete => change.version_id.is_none(),
            _ => false,
        };
        let cause = match change.origin {
            _ if !is_key_deleted => cause,
            None => Self { deleted_unix_ms: unix_time_ms, ..cause },
            Some(_) => Self { received_deletion_unix_ms: unix_time_ms, ..cause },
        };
        match change.kind {
            _ if !change.affects_current => None,
            ChangeKind::SetAcl => None,
            ChangeKind::PutTags | ChangeKind::DeleteTags => {
                Some(Self { tags_unix_ms: unix_ms, ..cause })
            }
            // A rule judged the object here, and not a later one at the target. So the deletion has
            // the time of that object, which the entries of format 3 lack.
            ChangeKind::Expire | ChangeKind::ExpireWithMarker => Some(Self {
                content_unix_ms: origin_unix_ms.unwrap_or(0),
                expired_etag: change.body.map(|body| body.etag),
                ..Self::CHANGE
            }),
            _ => Some(Self { content_unix_ms: unix_ms, ..cause }),
        }
    }

    /// The key's state is replicated as if it had been written at `unix_time_ms`.
    pub fn from_request(unix_time_ms: u64) -> Self {
        Self { content_unix_ms: unix_time_ms, ..Self::CHANGE }
    }

    /// A row has the time of its object, but not that of its tags. So a scan that looks for lost
    /// changes takes the tags as changed at `unix_time_ms`.
    pub fn from_resynchronization(unix_time_ms: u64) -> Self {
        Self { tags_unix_ms: unix_time_ms, ..Self::SCAN }
    }

    /// `other` is the later one.
    pub fn merge(self, other: Self) -> Self {
        Self {
            has_change: self.has_change || other.has_change,
            content_unix_ms: self.content_unix_ms.max(other.content_unix_ms),
            tags_unix_ms: self.tags_unix_ms.max(other.tags_unix_ms),
            origin_site_id: self.origin_site_id.filter(|id| other.origin_site_id == Some(*id)),
            deleted_unix_ms: self.deleted_unix_ms.max(other.deleted_unix_ms),
            received_deletion_unix_ms: (self.received_deletion_unix_ms)
                .max(other.received_deletion_unix_ms),
            expired_etag: other.expired_etag.or(self.expired_etag),
        }
    }
}
