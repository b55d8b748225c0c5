//! Encodes the timestamps that format 5 added to a change. One without them is encoded as before.

use groupstore_types::VersionId;
use groupstore_types::object::{ReplicaOrigin, Timestamps};
use serde::{Deserialize, Serialize};

use super::{BodySummary, ChangeKind, ObjectChange};

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedObjectChange {
    key: String,
    kind: ChangeKind,
    version_id: Option<VersionId>,
    body: Option<BodySummary>,
    origin: Option<ReplicaOrigin>,
    effect: ChangeEffect,
}

/// The first two variants encode like the `affects_current` of formats 3 and 4.
#[derive(Serialize, Deserialize)]
enum ChangeEffect {
    Noncurrent,
    Current,
    WithTimestamps { affects_current: bool, timestamps: Timestamps },
}

impl From<ObjectChange> for EncodedObjectChange {
    fn from(change: ObjectChange) -> Self {
        let ObjectChange { key, kind, version_id, body, origin, affects_current, timestamps } =
            change;
        let effect = match timestamps {
            Some(timestamps) => ChangeEffect::WithTimestamps { affects_current, timestamps },
            None if affects_current => ChangeEffect::Current,
            None => ChangeEffect::Noncurrent,
        };
        Self { key, kind, version_id, body, origin, effect }
    }
}

impl From<EncodedObjectChange> for ObjectChange {
    fn from(encoded: EncodedObjectChange) -> Self {
        let EncodedObjectChange { key, kind, version_id, body, origin, effect } = encoded;
        let (affects_current, timestamps) = match effect {
            ChangeEffect::Noncurrent => (false, None),
            ChangeEffect::Current => (true, None),
            ChangeEffect::WithTimestamps { affects_current, timestamps } => {
                (affects_current, Some(timestamps))
            }
        };
        Self { key, kind, version_id, body, origin, affects_current, timestamps }
    }
}
