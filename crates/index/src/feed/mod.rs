//! The change feed: one ordered list of committed changes for each bucket of a shard.
//!
//! Invariant: an entry is written in the same batch as its mutation, so it exists exactly if the
//! mutation committed. A reader gets every entry after its cursor, or is told of a gap.
//!
//! A feed records entries only while it has a consumer or a watcher.
//!
//! | Key | Row |
//! |---|---|
//! | `e`, 0, bucket ID | [`FeedState`] |
//! | `e`, 1, bucket ID, consumer ID | [`Checkpoint`] |
//! | `e`, 2, bucket ID, consumer ID | the number of dead letters, unless it is 0 |
//! | `e`, 3, bucket ID, consumer ID, key, `0xff`, sequence | [`DeadLetter`] |
//! | `e`, 4, erasure ID | [`ErasureRecord`](crate::erasure::ErasureRecord) |
//! | `e`, 8, bucket ID | the timestamp floor of a replicated bucket |
//! | `e`, 8, bucket ID, 0, hash of a key | [`KeyRecord::lost_unix_ms`] |
//! | `e`, 8, bucket ID, 1, [`KeyDigest`] | [`ErasedKey::deleted_unix_ms`] |
//! | `e`, 8, bucket ID, 2 | `()` if these rows outlast the bucket, see [`Action::RetainErasedKeys`] |
//! | `e`, 9, bucket ID | the [`WatchLease`]s that [`FeedState::watch`] combines, if there are several |
//! | `j`, bucket ID, sequence | [`Entry`] |

mod apply;
mod dead_letters;
mod encoding;
mod erasure;
mod query;
mod timestamps;

pub use apply::FeedWriter;
pub use dead_letters::{
    DeadLetter, DeadLetterChange, DeadLetterId, DeadLetterQueue, FindDeadLetters, FoundDeadLetters,
    GetDeadLetter, ListDeadLetters,
};
pub use erasure::{ErasedEntries, ErasedKey, FindErasedEntries, GetErasedKey, KeyDigest};
pub(crate) use erasure::{are_records_needed, encode_record_range};
use groupstore_types::object::{ETag, ReplicaOrigin, Timestamps};
use groupstore_types::{BucketId, VersionId};
pub use query::{GetCheckpoint, ListFeeds, ListProgress, Query, ReadFeed, run_query};
use serde::{Deserialize, Serialize};
pub use timestamps::{GetKeyRecord, HasLosses, KeyRecord, RowOrigins};
pub(crate) use timestamps::{encode_floor_key, encode_loss_key};

use self::encoding::EncodedObjectChange;
use crate::keys::RowTag;

pub use crate::change::ChangeKind;

/// Orders the entries of one feed. It starts with the log's wall-clock time, so it also rises
/// across a restore from a backup, and across the re-creation of a bucket.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sequence(pub u64);

/// The bits of a [`Sequence`] that count the entries of one millisecond.
const SEQUENCE_COUNTER_BITS: u32 = 16;

impl Sequence {
    /// No entry up to this sequence has a later time.
    pub fn get_unix_time_ms(self) -> u64 {
        self.0 >> SEQUENCE_COUNTER_BITS
    }
}

/// Random, and never reused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ConsumerId(pub u64);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub sequence: Sequence,
    /// The log's elapsed time, by which the entry ages.
    pub elapsed_ms: u64,
    pub unix_time_ms: u64,
    pub content: EntryContent,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryContent {
    Change(ObjectChange),
    /// A message to the owner of one consumer. Other readers skip it.
    Request {
        consumer_id: ConsumerId,
        request: ConsumerRequest,
    },
    /// An erasure removed changes up to this entry, which a reader that arrives here has missed.
    Erased,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedObjectChange", into = "EncodedObjectChange")]
pub struct ObjectChange {
    pub key: String,
    pub kind: ChangeKind,
    pub version_id: Option<VersionId>,
    pub body: Option<BodySummary>,
    /// Set if another site's replication made the change.
    pub origin: Option<ReplicaOrigin>,
    /// Whether a read without a version ID sees the change.
    pub affects_current: bool,
    /// Those of the key's new state, or of the object that has expired. `None` unless the bucket is
    /// replicated, and in formats 3 and 4.
    pub timestamps: Option<Timestamps>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BodySummary {
    pub size: u64,
    pub etag: ETag,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConsumerRequest {
    /// Compare this key with the target.
    CheckKey(String),
    /// Replicate this key as if it had just changed.
    ForceKey(String),
    /// List the target, to find the keys whose deletions were lost in a gap. With `prunes`, also
    /// delete the keys that are not known to be copies.
    SweepTarget { prunes: bool },
    /// Compare every key with the target, as after a gap.
    Resynchronize { prunes: bool },
    /// Retry the dead letters now.
    RetryDeadLetters,
    /// An erasure removed dead letters. It is [`EntryContent::Erased`] for one consumer.
    ReportErasure,
    /// Repair this key if the target has applied a late write.
    RecheckKey(String),
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedState {
    /// The catalog revision from which `cursors` has its consumers.
    pub revision: u64,
    /// No entry has a higher sequence.
    pub head: Sequence,
    /// No entry up to this sequence is stored.
    pub trimmed_through: Sequence,
    /// Every change after this sequence has its entry.
    pub complete_after: Sequence,
    pub cursors: Vec<Cursor>,
    pub watch: Option<WatchLease>,
}

impl FeedState {
    pub fn is_recording(&self) -> bool {
        !self.cursors.is_empty() || self.watch.is_some()
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub consumer_id: ConsumerId,
    /// The consumer needs no entry up to this sequence.
    pub position: Sequence,
}

/// Keeps entries for readers that hold their own cursors.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchLease {
    pub expires_elapsed_ms: u64,
    pub retention_ms: u64,
}

/// What a consumer stores with its cursor, for its next owner and for `status`.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Random for each save, and 0 before the first.
    pub token: u64,
    pub report: ConsumerReport,
    /// Opaque to the index.
    pub state: Vec<u8>,
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerReport {
    /// The time of the oldest change before the cursor that is not yet at the target.
    pub oldest_pending_unix_ms: Option<u64>,
    /// Whether existing objects are still being compared with the target.
    pub is_scanning: bool,
    pub gap_count: u64,
    /// How often an object could not be replicated and was given up.
    pub skipped_count: u64,
    pub last_skip_reason: Option<String>,
    pub last_skip_unix_ms: Option<u64>,
    /// Why the latest attempt failed, if it did.
    pub error: Option<String>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Command {
    pub bucket_id: BucketId,
    pub action: Action,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Action {
    /// Takes effect only if `revision` is above the feed's. A new consumer starts at the head.
    SetConsumers {
        revision: u64,
        consumer_ids: Vec<ConsumerId>,
    },
    /// `RenewWatch` as the logs of formats 3 and 4 hold it. It replaces a lease that expires earlier.
    Watch {
        retention_ms: u64,
    },
    /// Answers `Conflict` if the consumer is gone, or its checkpoint has neither `expected_token`
    /// nor the new token.
    SaveCheckpoint {
        cursor: Cursor,
        expected_token: u64,
        checkpoint: Checkpoint,
    },
    AppendRequests {
        consumer_id: ConsumerId,
        requests: Vec<ConsumerRequest>,
    },
    /// Removes a bounded number of entries: those that no reader needs, and those older than
    /// `retention_ms`. Answers `CleanupPending` if more may be due.
    Trim {
        retention_ms: u64,
    },
    /// Like `Trim`, for all entries up to `through`, whoever still needs them. Only the logs of
    /// format 3 have it.
    Discard {
        through: Sequence,
    },
    /// `SaveCheckpoint`, which also applies `changes` when it replaces the checkpoint.
    SaveWithDeadLetters {
        cursor: Cursor,
        expected_token: u64,
        checkpoint: Checkpoint,
        changes: Vec<DeadLetterChange>,
    },
    /// Answers `Conflict` if the consumer is gone.
    ChangeDeadLetters {
        consumer_id: ConsumerId,
        changes: Vec<DeadLetterChange>,
    },
    /// Replaces the entries with these ascending sequences by one [`EntryContent::Erased`]. The
    /// owners of the consumers that have not passed them all lose their checkpoints.
    EraseEntries {
        sequences: Vec<Sequence>,
    },
    /// Removes those of `ids` whose keys have no row, and tells the consumer so.
    EraseDeadLetters {
        consumer_id: ConsumerId,
        ids: Vec<DeadLetterId>,
    },
    /// Gives the bucket's later changes the timestamps that replication needs.
    EnableTimestamps,
    /// Records entries for at least `retention_ms` from now, and keeps each for at least that long.
    RenewWatch {
        retention_ms: u64,
    },
    /// `RetainErasedKeys` as older logs hold it. The records stay only until the bucket is deleted.
    RecordErasedKeys {
        keys: Vec<ErasedKey>,
    },
    /// Like `ChangeDeadLetters`, for [`DeadLetterQueue::get_deferred_queue`].
    ChangeDeferredWork {
        consumer_id: ConsumerId,
        changes: Vec<DeadLetterChange>,
    },
    /// The bucket's records stay until it is deleted and has no consumer.
    RetainErasedKeys {
        keys: Vec<ErasedKey>,
    },
    /// Like `SetConsumers`. A feed that had no consumer continues above the sequences of all others,
    /// one of which may belong to an earlier bucket of the same name.
    InstallConsumers {
        revision: u64,
        consumer_ids: Vec<ConsumerId>,
    },
}

/// What the next owner of a consumer starts from.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedConsumer {
    pub position: Sequence,
    pub checkpoint: Checkpoint,
    pub dead_letter_count: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPage {
    /// The catalog revision at the time of the read.
    pub revision: u64,
    /// Whether changes between the reader's cursor and `entries` may be missing.
    pub has_gap: bool,
    /// The reader's cursor, or the end of the gap.
    pub start_position: Sequence,
    pub entries: Vec<Entry>,
    /// The cursor from which to read on.
    pub next_position: Sequence,
    pub has_more: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketFeed {
    pub bucket_id: BucketId,
    pub state: FeedState,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerProgress {
    pub consumer_id: ConsumerId,
    /// `None` before the consumer's first checkpoint.
    pub report: Option<ConsumerReport>,
    /// The time of the oldest entry after the cursor.
    pub oldest_unread_unix_ms: Option<u64>,
    /// Whether entries that the consumer had not read were removed.
    pub has_gap: bool,
    pub dead_letter_count: u64,
    /// The oldest one of the first key.
    pub first_dead_letter: Option<DeadLetter>,
}

const STATE_PREFIX: &[u8] = &[RowTag::FeedState as u8, 0];
const CHECKPOINT_PREFIX: &[u8] = &[RowTag::FeedState as u8, 1];

fn encode_state_key(bucket_id: BucketId) -> Vec<u8> {
    [STATE_PREFIX, &bucket_id.0.to_be_bytes()].concat()
}

fn encode_checkpoint_key(bucket_id: BucketId, consumer_id: ConsumerId) -> Vec<u8> {
    [CHECKPOINT_PREFIX, &bucket_id.0.to_be_bytes(), &consumer_id.0.to_be_bytes()].concat()
}

fn encode_leases_key(bucket_id: BucketId) -> Vec<u8> {
    [&[RowTag::FeedState as u8, 9][..], &bucket_id.0.to_be_bytes()].concat()
}

fn encode_entry_key(bucket_id: BucketId, sequence: Sequence) -> Vec<u8> {
    [&[RowTag::FeedEntry as u8][..], &bucket_id.0.to_be_bytes(), &sequence.0.to_be_bytes()].concat()
}

/// The smallest key above that of the entry with `sequence`.
fn encode_entry_successor(bucket_id: BucketId, sequence: Sequence) -> Vec<u8> {
    [encode_entry_key(bucket_id, sequence), vec![0]].concat()
}
