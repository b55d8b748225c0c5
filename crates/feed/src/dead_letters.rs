//! Dead letters: the changes that a target keeps refusing.
//!
//! A consumer moves such a change out of its way into the shard's [`DeadLetterQueue`], and retries
//! the queue in passes. A dead letter stays until it is delivered, or an operator skips it.

use std::time::Duration;

use groupstore_consensus::ExecuteError;
use groupstore_index::IndexClient;
use groupstore_index::feed::{
    Action, DeadLetter, DeadLetterChange, DeadLetterId, DeadLetterQueue, GetDeadLetter,
    ListDeadLetters, Sequence,
};
use groupstore_types::ShardId;
use tokio::time::Instant;

use crate::consumer::{Consumer, retry_index_call, run_action};

pub const MIN_PASS_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(600);

/// A consumer's view of its queue.
pub struct DeadLetters {
    pub queue: DeadLetterQueue,
    /// The next checkpoint saves them.
    pub(crate) unsaved_changes: Vec<DeadLetterChange>,
    /// If false, the queue is empty.
    pub(crate) may_exist: bool,
    /// The last ID that the running pass has returned.
    pass_position: Option<DeadLetterId>,
    pass_due_at: Instant,
    /// Doubles with each pass.
    pass_interval: Duration,
}

impl DeadLetters {
    /// The first pass is due at once.
    pub(crate) fn new(queue: DeadLetterQueue, count: u64) -> Self {
        Self {
            queue,
            unsaved_changes: Vec::new(),
            may_exist: count > 0,
            pass_position: None,
            pass_due_at: Instant::now(),
            pass_interval: MIN_PASS_INTERVAL,
        }
    }

    pub fn add_letter(&mut self, letter: DeadLetter) {
        if !self.may_exist {
            self.may_exist = true;
            self.pass_interval = MIN_PASS_INTERVAL;
            self.pass_due_at = Instant::now() + MIN_PASS_INTERVAL;
        }
        self.unsaved_changes.push(DeadLetterChange::Put(letter));
    }

    /// For a consumer that keeps one dead letter for each key. Replaces that of `key`.
    pub fn add_key(&mut self, key: &str, reason: String, unix_time_ms: u64, payload: Vec<u8>) {
        let id = DeadLetterId { key: key.into(), sequence: Sequence(0) };
        self.add_letter(DeadLetter { id, reason: Some(reason), unix_time_ms, payload });
    }

    /// Removes what [`Self::add_key`] has added, if anything.
    pub fn remove_key(&mut self, key: &str) {
        if self.may_exist {
            self.remove_letter(DeadLetterId { key: key.into(), sequence: Sequence(0) });
        }
    }

    pub fn remove_letter(&mut self, id: DeadLetterId) {
        self.unsaved_changes.push(DeadLetterChange::Remove(id));
    }

    /// Starts a new pass at once.
    pub fn request_retry(&mut self) {
        self.pass_position = None;
        self.pass_due_at = Instant::now();
        self.pass_interval = MIN_PASS_INTERVAL;
    }
}

/// Returns the oldest dead letter of `key`.
pub async fn find_dead_letter(
    index: &IndexClient,
    shard_id: ShardId,
    queue: DeadLetterQueue,
    key: &str,
) -> Option<DeadLetter> {
    let query = GetDeadLetter { queue, key: key.into() };
    retry_index_call(|deadline| index.query(shard_id, query.clone(), deadline)).await
}

impl Consumer {
    /// Returns what [`DeadLetters::add_key`] has added for `key`, also if it is not saved yet.
    pub async fn find_latest_letter(&self, key: &str) -> Option<DeadLetter> {
        let DeadLetters { queue, unsaved_changes, may_exist, .. } = &self.dead_letters;
        for change in unsaved_changes.iter().rev() {
            match change {
                DeadLetterChange::Put(letter) if letter.id.key == key => {
                    return Some(letter.clone());
                }
                DeadLetterChange::Remove(id) if id.key == key => return None,
                _ => {}
            }
        }
        if !may_exist {
            return None;
        }
        find_dead_letter(self.objects.index(), self.shard_id, *queue, key).await
    }

    /// Returns the next dead letters of the running pass, and none between two passes.
    pub async fn read_due_dead_letters(&mut self, max_count: usize) -> Vec<DeadLetter> {
        let letters = &mut self.dead_letters;
        if !letters.may_exist || max_count == 0 || Instant::now() < letters.pass_due_at {
            return Vec::new();
        }
        let after = letters.pass_position.clone();
        let query = ListDeadLetters { after, ..ListDeadLetters::new(letters.queue, max_count) };
        let attempt = |deadline| self.objects.index().query(self.shard_id, query.clone(), deadline);
        let page = retry_index_call(attempt).await;
        letters.pass_position = page.last().map(|letter| letter.id.clone());
        if page.is_empty() {
            letters.may_exist = query.after.is_some() || !letters.unsaved_changes.is_empty();
            letters.pass_due_at = Instant::now() + letters.pass_interval;
            letters.pass_interval = MAX_PASS_INTERVAL.min(letters.pass_interval * 2);
        }
        page
    }
}

/// Reads one shard's dead letters page by page, for an operator's command.
pub struct DeadLetterReader<'a> {
    pub index: &'a IndexClient,
    pub shard_id: ShardId,
    pub query: ListDeadLetters,
    /// The limit of each read.
    pub timeout: Duration,
}

impl DeadLetterReader<'_> {
    pub async fn read_page(&mut self) -> Result<Option<Vec<DeadLetter>>, ExecuteError> {
        let deadline = Instant::now() + self.timeout;
        let page = self.index.query(self.shard_id, self.query.clone(), deadline).await?;
        let Some(last) = page.last() else { return Ok(None) };
        self.query.after = Some(last.id.clone());
        Ok(Some(page))
    }

    pub async fn remove_letters(&self, letters: Vec<DeadLetter>) -> Result<(), ExecuteError> {
        let DeadLetterQueue { bucket_id, consumer_id } = self.query.queue;
        let changes = letters.into_iter().map(|letter| DeadLetterChange::Remove(letter.id));
        let action = Action::ChangeDeadLetters { consumer_id, changes: changes.collect() };
        let deadline = Instant::now() + self.timeout;
        // A rejection means that the subscription is removed, and its dead letters with it.
        run_action(self.index, self.shard_id, bucket_id, action, deadline).await.map(drop)
    }
}
