//! What apply tells the change feed about each committed change of a key.

use groupstore_types::object::{BodyDigest, ReplicaOrigin, Timestamps};
use groupstore_types::{ObjectKey, VersionId};
use serde::{Deserialize, Serialize};

pub struct Change<'a> {
    pub object: &'a ObjectKey,
    pub kind: ChangeKind,
    /// The version that was created, changed or removed. `None` if the bucket was never versioned.
    pub version_id: Option<VersionId>,
    /// `None` for a delete marker.
    pub digest: Option<&'a BodyDigest>,
    pub origin: Option<ReplicaOrigin>,
    /// Whether a read without a version ID sees the change.
    pub affects_current: bool,
    /// See [`crate::feed::ObjectChange::timestamps`].
    pub timestamps: Option<Timestamps>,
}

/// Removing a key's latest version makes the previous one current, which is no change of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeKind {
    Put,
    /// A browser's form upload.
    Post,
    /// Also an undelete.
    Copy,
    CompleteUpload,
    /// A client removed a version or a delete marker.
    Delete,
    CreateMarker,
    /// A lifecycle rule removed a version or a delete marker.
    Expire,
    /// A lifecycle rule created a delete marker.
    ExpireWithMarker,
    PutTags,
    DeleteTags,
    SetAcl,
    /// An operator removed a version or a delete marker.
    Erase,
    /// An operator removed a version whose bytes are gone.
    Lose,
}
