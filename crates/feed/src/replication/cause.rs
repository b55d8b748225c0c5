//! Why a key is synchronized, which decides whether it may replace another site's write.

use groupstore_index::feed::{ChangeKind, DeadLetter, ObjectChange};
use groupstore_types::codec;
use groupstore_types::object::{ETag, Timestamps};
use serde::{Deserialize, Serialize};

/// The first two variants encode like the `bool` of format 4.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trigger {
    /// The key was only listed at one of the sites.
    Scan,
    Change,
    /// The target may have applied a late write, and nothing else is repaired.
    Recheck,
}

/// The merged changes of one key. A time is 0 without such a change.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause {
    pub trigger: Trigger,
    /// When a client last chose which object the key has, if any, by the clock of its site.
    pub content_unix_ms: u64,
    /// When a client last changed the tags, by the clock of its site.
    pub tags_unix_ms: u64,
    /// Set if every change came from this other site.
    pub origin_site_id: Option<u64>,
    /// When a client of this site last deleted the key's current object.
    pub deleted_unix_ms: u64,
    /// The timestamp of another site's latest deletion of the key.
    pub received_deletion_unix_ms: u64,
    /// The object that a lifecycle rule has expired.
    pub expired_etag: Option<ETag>,
}

/// The timestamp of the change that a replication's dead letter stands for, if it has one.
pub fn find_change_timestamp(letter: &DeadLetter) -> Option<u64> {
    codec::decode::<Cause>(&letter.payload).ok()?.find_timestamp(letter.unix_time_ms)
}

impl Cause {
    pub const SCAN: Self = Self {
        trigger: Trigger::Scan,
        content_unix_ms: 0,
        tags_unix_ms: 0,
        origin_site_id: None,
        deleted_unix_ms: 0,
        received_deletion_unix_ms: 0,
        expired_etag: None,
    };
    pub const RECHECK: Self = Self { trigger: Trigger::Recheck, ..Self::SCAN };
    pub const CHANGE: Self = Self { trigger: Trigger::Change, ..Self::SCAN };

    pub fn has_change(self) -> bool {
        self.trigger == Trigger::Change
    }

    /// Returns `None` without a change. An expiry has the timestamp of its object, which is earlier.
    pub fn find_timestamp(self, pending_since_unix_ms: u64) -> Option<u64> {
        self.has_change().then_some(self.content_unix_ms.max(pending_since_unix_ms))
    }

    /// Returns `None` if the change concerns nothing that is replicated.
    pub fn from_change(change: &ObjectChange, unix_time_ms: u64) -> Option<Self> {
        let origin_site_id = change.origin.map(|origin| origin.site_id);
        let origin_unix_ms = change.origin.map(|origin| origin.modified_unix_ms);
        let cause = Self { origin_site_id, ..Self::CHANGE };
        let unix_ms = origin_unix_ms.unwrap_or(unix_time_ms);
        let Timestamps { content_unix_ms, tags_unix_ms } =
            change.timestamps.unwrap_or(Timestamps::from_write(unix_ms));
        let is_key_deleted = match change.kind {
            ChangeKind::CreateMarker | ChangeKind::Erase => true,
            // A version that becomes current gets the same timestamp, so it is not outdated.
            ChangeKind::Delete => change.version_id.is_none() || change.timestamps.is_some(),
            _ => false,
        };
        let cause = match change.origin {
            _ if !is_key_deleted => cause,
            None => Self { deleted_unix_ms: content_unix_ms, ..cause },
            Some(_) => Self { received_deletion_unix_ms: content_unix_ms, ..cause },
        };
        match change.kind {
            _ if !change.affects_current => None,
            ChangeKind::SetAcl => None,
            ChangeKind::PutTags | ChangeKind::DeleteTags => Some(Self { tags_unix_ms, ..cause }),
            // A rule judged the object here, and not a later one at the target. So the deletion has
            // the time of that object, which the entries of format 3 lack.
            ChangeKind::Expire | ChangeKind::ExpireWithMarker => Some(Self {
                content_unix_ms: origin_unix_ms.map_or(0, |_| content_unix_ms),
                tags_unix_ms: origin_unix_ms.map_or(0, |_| tags_unix_ms),
                expired_etag: change.body.map(|body| body.etag),
                ..Self::CHANGE
            }),
            _ => Some(Self { content_unix_ms, ..cause }),
        }
    }

    /// The key's state is replicated as if it had been written at `unix_time_ms`.
    pub fn from_request(unix_time_ms: u64) -> Self {
        Self { content_unix_ms: unix_time_ms, ..Self::CHANGE }
    }

    /// `other` is the later one.
    pub fn merge(self, other: Self) -> Self {
        let trigger = match (self.trigger, other.trigger) {
            (Trigger::Change, _) | (_, Trigger::Change) => Trigger::Change,
            (Trigger::Recheck, Trigger::Recheck) => Trigger::Recheck,
            _ => Trigger::Scan,
        };
        Self {
            trigger,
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
