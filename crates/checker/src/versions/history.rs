//! What clients, a notification target and a second site saw of one key of a bucket with a feed.

use serde::{Deserialize, Serialize};

use crate::history::{Interval, State};

/// The ID of every version that was written while versioning was not enabled.
pub const NULL_VERSION_ID: &str = "null";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredVersion {
    pub id: String,
    /// `Absent` for a delete marker.
    pub content: State,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionChange {
    /// Makes this version the latest. A null version replaces the previous null version.
    Add(StoredVersion),
    /// A DELETE of this version ID. A DELETE in an unversioned bucket removes the null version.
    Remove(String),
}

/// One request ID. A client must resend it until it gets an answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionedWrite {
    /// The start of the first attempt.
    pub start_us: u64,
    /// In the order of their arrival. Retryable errors are no answers.
    pub answers: Vec<WriteAnswer>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteAnswer {
    pub end_us: u64,
    /// `None` if the request was rejected.
    pub change: Option<VersionChange>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionedRead {
    pub interval: Interval,
    pub observation: VersionObservation,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionObservation {
    /// A GET without a version ID. `None` if the key has no version.
    Latest(Option<StoredVersion>),
    /// A GET of `id`. `content` is `None` if there is no such version.
    Version { id: String, content: Option<State> },
    /// All versions of the key at one moment, from the latest down.
    Listing(Vec<StoredVersion>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub time_us: u64,
    pub sequencer: u64,
    pub change: VersionChange,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaState {
    pub time_us: u64,
    pub content: State,
}

/// Must start before the key's first write, and end after the feed's consumers have caught up.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionedKeyHistory {
    pub writes: Vec<VersionedWrite>,
    pub reads: Vec<VersionedRead>,
    /// In the order of their arrival, with repetitions.
    pub deliveries: Vec<Delivery>,
    /// Whether the target was told that events were discarded.
    #[serde(default)]
    pub has_gap: bool,
    /// The key's successive states at the second site, where it starts as `Absent`.
    pub replica_states: Vec<ReplicaState>,
}
