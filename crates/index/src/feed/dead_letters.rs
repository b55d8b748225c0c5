//! The changes that a consumer could not deliver, and has moved its cursor past.
//!
//! Invariant: a dead letter is added in the same command as the cursor that passes its change, so
//! each undelivered change is after the cursor or is a dead letter. The count row equals the number
//! of a consumer's dead letters.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use groupstore_consensus::store::ScanStep;
use groupstore_consensus::{Reader, Transaction};
use groupstore_types::{BucketId, codec};
use serde::{Deserialize, Serialize};

use super::{ConsumerId, Sequence};
use crate::keys::RowTag;
use crate::versions::RowSource;

const COUNT_PREFIX: &[u8] = &[RowTag::FeedState as u8, 2];
const LETTER_PREFIX: &[u8] = &[RowTag::FeedState as u8, 3];
/// Ends the object key within a row key. UTF-8 never has this byte.
const KEY_TERMINATOR: u8 = 0xff;
const MAX_LETTERS_PER_PAGE: usize = 256;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeadLetterId {
    pub key: String,
    /// Orders the dead letters of one key. It is 0 for a consumer that keeps one for each key.
    pub sequence: Sequence,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeadLetter {
    pub id: DeadLetterId,
    /// Why the latest attempt failed. `None` if it only waits behind an earlier one of its key.
    pub reason: Option<String>,
    /// The time of the change.
    pub unix_time_ms: u64,
    /// Opaque to the index.
    pub payload: Vec<u8>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum DeadLetterChange {
    /// Replaces a dead letter with the same ID.
    Put(DeadLetter),
    Remove(DeadLetterId),
    /// Does nothing if the dead letter was removed.
    SetReason {
        id: DeadLetterId,
        reason: String,
    },
}

/// One consumer's dead letters in one shard.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct DeadLetterQueue {
    pub bucket_id: BucketId,
    pub consumer_id: ConsumerId,
}

/// The dead letters of a key are adjacent, oldest first. An empty page is the last.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListDeadLetters {
    pub queue: DeadLetterQueue,
    pub prefix: String,
    /// The last ID of the previous page.
    pub after: Option<DeadLetterId>,
    pub max_count: usize,
}

/// The oldest dead letter of `key`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GetDeadLetter {
    pub queue: DeadLetterQueue,
    pub key: String,
}

/// Which of `keys` have a dead letter. The answer is `None` unless the consumer's checkpoint has
/// `expected_token`: a shard that lacks it may also lack the dead letters that were saved with it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FindDeadLetters {
    pub queue: DeadLetterQueue,
    pub keys: BTreeSet<String>,
    pub expected_token: u64,
}

#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct FoundDeadLetters {
    pub keys: BTreeSet<String>,
    /// Of the whole queue.
    pub total_count: u64,
}

impl DeadLetterQueue {
    /// The consumer's second queue, for the work that does not fit in its checkpoint.
    pub fn get_deferred_queue(self) -> Self {
        Self { consumer_id: ConsumerId(!self.consumer_id.0), ..self }
    }

    fn encode_key(self, table_prefix: &[u8], suffix: &[u8]) -> Vec<u8> {
        let Self { bucket_id, consumer_id } = self;
        [table_prefix, &bucket_id.0.to_be_bytes(), &consumer_id.0.to_be_bytes(), suffix].concat()
    }

    fn encode_letter_key(self, DeadLetterId { key, sequence }: &DeadLetterId) -> Vec<u8> {
        let suffix = [key.as_bytes(), &[KEY_TERMINATOR], &sequence.0.to_be_bytes()].concat();
        self.encode_key(LETTER_PREFIX, &suffix)
    }

    /// The rows whose object key and terminator start with `prefix`.
    fn encode_range(self, prefix: &[u8]) -> Range<Vec<u8>> {
        let start = self.encode_key(LETTER_PREFIX, prefix);
        let end = [&start[..], &[u8::MAX; 10]].concat();
        start..end
    }

    pub(super) fn get_count(self, rows: &impl RowSource) -> io::Result<u64> {
        Ok(rows.get_row(&self.encode_key(COUNT_PREFIX, &[]))?.unwrap_or(0))
    }

    /// Is idempotent.
    pub(super) fn apply_changes(
        self,
        transaction: &mut Transaction,
        changes: Vec<DeadLetterChange>,
    ) -> io::Result<()> {
        let mut count = self.get_count(transaction)?;
        for change in changes {
            let (DeadLetterChange::Put(DeadLetter { id, .. })
            | DeadLetterChange::Remove(id)
            | DeadLetterChange::SetReason { id, .. }) = &change;
            let row_key = self.encode_letter_key(id);
            match (change, transaction.get::<DeadLetter>(&row_key)?) {
                (DeadLetterChange::Put(letter), stored) => {
                    count += u64::from(stored.is_none());
                    transaction.put(row_key, &letter);
                }
                (DeadLetterChange::Remove(_), Some(_)) => {
                    assert!(count > 0, "queue={self:?} has a dead letter, but count=0");
                    count -= 1;
                    transaction.delete(row_key);
                }
                (DeadLetterChange::SetReason { reason, .. }, Some(stored)) => {
                    transaction.put(row_key, &DeadLetter { reason: Some(reason), ..stored });
                }
                (_, None) => {}
            }
        }
        let count_key = self.encode_key(COUNT_PREFIX, &[]);
        match count {
            0 => transaction.delete(count_key),
            _ => transaction.put(count_key, &count),
        }
        Ok(())
    }

    pub(super) fn remove_all(self, transaction: &mut Transaction) -> io::Result<()> {
        if self.get_count(transaction)? > 0 {
            transaction.delete_range(self.encode_range(&[]));
            transaction.delete(self.encode_key(COUNT_PREFIX, &[]));
        }
        Ok(())
    }
}

impl ListDeadLetters {
    pub fn new(queue: DeadLetterQueue, max_count: usize) -> Self {
        Self { queue, prefix: String::new(), after: None, max_count }
    }

    pub(super) fn run(&self, reader: &Reader) -> io::Result<Vec<DeadLetter>> {
        let Range { mut start, end } = self.queue.encode_range(self.prefix.as_bytes());
        if let Some(id) = &self.after {
            start = start.max([self.queue.encode_letter_key(id), vec![0]].concat());
        }
        let max_count = self.max_count.min(MAX_LETTERS_PER_PAGE);
        let mut letters = Vec::new();
        if start < end && max_count > 0 {
            reader.scan(&start, &end, &mut |_, value| {
                letters.push(codec::decode(value)?);
                Ok(if letters.len() < max_count { ScanStep::Next } else { ScanStep::Stop })
            })?;
        }
        Ok(letters)
    }
}

impl GetDeadLetter {
    pub(super) fn run(&self, reader: &Reader) -> io::Result<Option<DeadLetter>> {
        let range = self.queue.encode_range(&[self.key.as_bytes(), &[KEY_TERMINATOR]].concat());
        let mut letter = None;
        reader.scan(&range.start, &range.end, &mut |_, value| {
            letter = Some(codec::decode(value)?);
            Ok(ScanStep::Stop)
        })?;
        Ok(letter)
    }
}

impl FindDeadLetters {
    pub(super) fn run(self, reader: &Reader) -> io::Result<FoundDeadLetters> {
        let total_count = self.queue.get_count(reader)?;
        let mut keys = BTreeSet::new();
        for key in self.keys.into_iter().filter(|_| total_count > 0) {
            let query = GetDeadLetter { queue: self.queue, key };
            keys.extend(query.run(reader)?.map(|_| query.key));
        }
        Ok(FoundDeadLetters { keys, total_count })
    }
}
