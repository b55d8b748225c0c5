//! Why a key is synchronized, which decides whether it may replace another site's write.

use groupstore_index::feed::{ChangeKind, ObjectChange};
use serde::{Deserialize, Serialize};

/// Each time is that of the site where the change was made, and 0 without such a change.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause {
    /// False if the key was only listed at one of the sites.
    pub has_change: bool,
    /// When a client last chose which object the key has, if any.
    pub content_unix_ms: u64,
    pub tags_unix_ms: u64,
    /// Set if every change came from this other site.
    pub origin_site_id: Option<u64>,
}

impl Cause {
    pub const SCAN: Self =
        Self { has_change: false, content_unix_ms: 0, tags_unix_ms: 0, origin_site_id: None };

    /// Returns `None` if the change concerns nothing that is replicated.
    pub fn from_change(change: &ObjectChange, unix_time_ms: u64) -> Option<Self> {
        let origin_site_id = change.origin.map(|origin| origin.site_id);
        let cause = Self { has_change: true, origin_site_id, ..Self::SCAN };
        let unix_ms = change.origin.map_or(unix_time_ms, |origin| origin.modified_unix_ms);
        match change.kind {
            _ if !change.affects_current => None,
            ChangeKind::SetAcl => None,
            ChangeKind::PutTags | ChangeKind::DeleteTags => {
                Some(Self { tags_unix_ms: unix_ms, ..cause })
            }
            // A rule judged the object here, and not a later one at the target.
            ChangeKind::Expire | ChangeKind::ExpireWithMarker => Some(cause),
            _ => Some(Self { content_unix_ms: unix_ms, ..cause }),
        }
    }

    /// The key's state is replicated as if it had been written at `unix_time_ms`.
    pub fn from_request(unix_time_ms: u64) -> Self {
        Self { has_change: true, content_unix_ms: unix_time_ms, ..Self::SCAN }
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            has_change: self.has_change || other.has_change,
            content_unix_ms: self.content_unix_ms.max(other.content_unix_ms),
            tags_unix_ms: self.tags_unix_ms.max(other.tags_unix_ms),
            origin_site_id: self.origin_site_id.filter(|id| other.origin_site_id == Some(*id)),
        }
    }
}
