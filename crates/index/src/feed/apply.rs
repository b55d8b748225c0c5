//! Writes feed entries, and applies the commands of consumers.

use std::io;

use groupstore_consensus::store::ScanStep;
use groupstore_consensus::{LogTime, Transaction};
use groupstore_types::{BucketId, codec};

use super::erasure::{encode_record_range, encode_retention_key, is_key_erased};
use super::{
    Action, BodySummary, CHECKPOINT_PREFIX, Checkpoint, Command, ConsumerId, ConsumerRequest,
    Cursor, DeadLetterChange, DeadLetterId, DeadLetterQueue, Entry, EntryContent, ErasedKey,
    FeedState, ObjectChange, SEQUENCE_COUNTER_BITS, STATE_PREFIX, Sequence, WatchLease,
    encode_checkpoint_key, encode_entry_key, encode_entry_successor, encode_floor_key,
    encode_leases_key, encode_state_key,
};
use crate::apply::ApplyResult;
use crate::change::Change;
use crate::keys::encode_deletion_key;
use crate::protocol::{Receipt, Rejection};
use crate::rows::BucketState;

const MAX_ENTRIES_PER_TRIM: usize = 1024;

/// Lives for one log entry.
#[derive(Default)]
pub struct FeedWriter {
    /// Spares consecutive changes of a bucket without a feed the lookup of its state.
    unrecorded_bucket_id: Option<BucketId>,
}

impl FeedWriter {
    pub fn record_change(
        &mut self,
        transaction: &mut Transaction,
        time: LogTime,
        change: Change,
    ) -> io::Result<()> {
        let bucket_id = change.object.bucket_id;
        if self.unrecorded_bucket_id == Some(bucket_id) {
            return Ok(());
        }
        let mut feed = Feed::load(transaction, time, bucket_id)?;
        if !feed.state.is_recording() {
            self.unrecorded_bucket_id = Some(bucket_id);
            return Ok(());
        }
        feed.append_entry(EntryContent::Change(ObjectChange {
            key: change.object.key.clone(),
            kind: change.kind,
            version_id: change.version_id,
            body: change.digest.map(|digest| BodySummary { size: digest.size, etag: digest.etag }),
            origin: change.origin,
            affects_current: change.affects_current,
            timestamps: change.timestamps,
        }));
        feed.store_state();
        Ok(())
    }

    pub fn apply_command(
        &mut self,
        transaction: &mut Transaction,
        time: LogTime,
        command: Command,
    ) -> ApplyResult<Receipt> {
        self.unrecorded_bucket_id = None;
        let mut feed = Feed::load(transaction, time, command.bucket_id)?;
        let mut receipt = Receipt::Done;
        match command.action {
            Action::SetConsumers { revision, consumer_ids } => {
                feed.set_consumers(revision, &consumer_ids)?;
            }
            Action::InstallConsumers { revision, consumer_ids } => {
                if revision > feed.state.revision
                    && feed.state.cursors.is_empty()
                    && !consumer_ids.is_empty()
                {
                    feed.raise_head()?;
                }
                feed.set_consumers(revision, &consumer_ids)?;
            }
            Action::EnableTimestamps => feed.enable_timestamps()?,
            Action::RenewWatch { retention_ms } => feed.renew_watch(retention_ms)?,
            Action::Watch { retention_ms } => feed.extend_watch(retention_ms),
            Action::SaveCheckpoint { cursor, expected_token, checkpoint } => {
                feed.save_checkpoint(cursor, expected_token, &checkpoint, Vec::new())?;
            }
            Action::SaveWithDeadLetters { cursor, expected_token, checkpoint, changes } => {
                feed.save_checkpoint(cursor, expected_token, &checkpoint, changes)?;
            }
            Action::ChangeDeadLetters { consumer_id, changes } => {
                feed.find_cursor(consumer_id)?;
                feed.get_queue(consumer_id).apply_changes(feed.transaction, changes)?;
            }
            Action::ChangeDeferredWork { consumer_id, changes } => {
                feed.find_cursor(consumer_id)?;
                let queue = feed.get_queue(consumer_id).get_deferred_queue();
                queue.apply_changes(feed.transaction, changes)?;
            }
            Action::RecordErasedKeys { keys } => feed.store_erased_keys(keys)?,
            Action::RetainErasedKeys { keys } => {
                feed.store_erased_keys(keys)?;
                feed.transaction.put(encode_retention_key(feed.bucket_id), &());
                feed.remove_unused_records()?;
            }
            Action::EraseEntries { sequences } => feed.erase_entries(&sequences)?,
            Action::EraseDeadLetters { consumer_id, ids } => {
                feed.erase_dead_letters(consumer_id, ids)?
            }
            Action::AppendRequests { consumer_id, requests } => {
                feed.find_cursor(consumer_id)?;
                for request in requests {
                    feed.append_entry(EntryContent::Request { consumer_id, request });
                }
            }
            Action::Trim { retention_ms } => {
                receipt = feed.trim_entries(retention_ms, Sequence(0))?
            }
            Action::Discard { through } => receipt = feed.trim_entries(u64::MAX, through)?,
        }
        feed.store_state();
        Ok(receipt)
    }
}

struct Feed<'a, 'store> {
    transaction: &'a mut Transaction<'store>,
    time: LogTime,
    bucket_id: BucketId,
    state: FeedState,
}

impl<'a, 'store> Feed<'a, 'store> {
    fn load(
        transaction: &'a mut Transaction<'store>,
        time: LogTime,
        bucket_id: BucketId,
    ) -> io::Result<Self> {
        let state = transaction.get_cached(&encode_state_key(bucket_id))?.unwrap_or_default();
        Ok(Self { transaction, time, bucket_id, state })
    }

    fn store_state(self) {
        self.transaction.put(encode_state_key(self.bucket_id), &self.state);
    }

    fn advance_head(&mut self) -> Sequence {
        let time_bits = self.time.unix_time_ms << SEQUENCE_COUNTER_BITS;
        self.state.head = Sequence(time_bits.max(self.state.head.0 + 1));
        self.state.head
    }

    /// Makes the later sequences exceed all earlier ones of the shard, whatever the clocks did.
    fn raise_head(&mut self) -> io::Result<()> {
        let head = &mut self.state.head;
        self.transaction.scan(STATE_PREFIX, CHECKPOINT_PREFIX, &mut |_, value| {
            *head = codec::decode::<FeedState>(value)?.head.max(*head);
            Ok(ScanStep::Next)
        })
    }

    fn append_entry(&mut self, content: EntryContent) {
        let LogTime { elapsed_ms, unix_time_ms, .. } = self.time;
        let entry = Entry { sequence: self.advance_head(), elapsed_ms, unix_time_ms, content };
        self.transaction.put(encode_entry_key(self.bucket_id, entry.sequence), &entry);
    }

    /// Precedes the addition of a reader. A cursor from before a pause in recording gets a gap.
    fn start_recording(&mut self) {
        if !self.state.is_recording() {
            self.state.complete_after = self.advance_head();
        }
    }

    fn set_consumers(&mut self, revision: u64, consumer_ids: &[ConsumerId]) -> io::Result<()> {
        if revision <= self.state.revision {
            return Ok(());
        }
        self.state.revision = revision;
        for &consumer_id in consumer_ids {
            if self.find_cursor(consumer_id).is_err() {
                self.start_recording();
                self.state.cursors.push(Cursor { consumer_id, position: self.state.head });
            }
        }
        let is_removed = |cursor: &mut Cursor| !consumer_ids.contains(&cursor.consumer_id);
        for cursor in Vec::from_iter(self.state.cursors.extract_if(.., is_removed)) {
            self.transaction.delete(encode_checkpoint_key(self.bucket_id, cursor.consumer_id));
            let queue = self.get_queue(cursor.consumer_id);
            queue.remove_all(self.transaction)?;
            queue.get_deferred_queue().remove_all(self.transaction)?;
        }
        self.remove_unused_records()
    }

    fn store_erased_keys(&mut self, keys: Vec<ErasedKey>) -> io::Result<()> {
        keys.into_iter().try_for_each(|key| key.store(self.transaction, self.bucket_id))
    }

    /// Removes what a deleted bucket has kept for its consumers, once it has none.
    fn remove_unused_records(&mut self) -> io::Result<()> {
        if self.state.cursors.is_empty()
            && self.transaction.get::<()>(&encode_retention_key(self.bucket_id))?.is_some()
            && self.transaction.get(&encode_deletion_key(self.bucket_id))?
                == Some(BucketState::Deleted)
        {
            self.transaction.delete_range(encode_record_range(self.bucket_id));
        }
        Ok(())
    }

    fn enable_timestamps(&mut self) -> io::Result<()> {
        let row_key = encode_floor_key(self.bucket_id);
        if self.transaction.get::<u64>(&row_key)?.is_none() {
            self.transaction.put(row_key, &0_u64);
        }
        Ok(())
    }

    fn get_queue(&self, consumer_id: ConsumerId) -> DeadLetterQueue {
        DeadLetterQueue { bucket_id: self.bucket_id, consumer_id }
    }

    fn extend_watch(&mut self, retention_ms: u64) {
        self.start_recording();
        let expires_elapsed_ms = self.time.elapsed_ms.saturating_add(retention_ms);
        if self.state.watch.is_none_or(|lease| lease.expires_elapsed_ms < expires_elapsed_ms) {
            self.state.watch = Some(WatchLease { expires_elapsed_ms, retention_ms });
        }
    }

    fn renew_watch(&mut self, retention_ms: u64) -> io::Result<()> {
        self.start_recording();
        let now_ms = self.time.elapsed_ms;
        let renewed =
            WatchLease { expires_elapsed_ms: now_ms.saturating_add(retention_ms), retention_ms };
        let mut leases = self.take_leases()?.unwrap_or_else(|| Vec::from_iter(self.state.watch));
        // The renewed lease covers those with a shorter retention, so the longest stays the first.
        leases.retain(|x| x.retention_ms > retention_ms && x.expires_elapsed_ms > now_ms);
        leases.push(renewed);
        let expires_elapsed_ms = leases.iter().fold(0, |max, x| x.expires_elapsed_ms.max(max));
        self.state.watch = Some(WatchLease { expires_elapsed_ms, ..leases[0] });
        if leases.len() > 1 {
            self.transaction.put(encode_leases_key(self.bucket_id), &leases);
        }
        Ok(())
    }

    fn take_leases(&mut self) -> io::Result<Option<Vec<WatchLease>>> {
        let row_key = encode_leases_key(self.bucket_id);
        Ok(self.transaction.get(&row_key)?.inspect(|_| self.transaction.delete(row_key)))
    }

    fn find_cursor(&mut self, consumer_id: ConsumerId) -> Result<&mut Cursor, Rejection> {
        let mut cursors = self.state.cursors.iter_mut();
        cursors.find(|cursor| cursor.consumer_id == consumer_id).ok_or(Rejection::Conflict)
    }

    fn save_checkpoint(
        &mut self,
        cursor: Cursor,
        expected_token: u64,
        checkpoint: &Checkpoint,
        changes: Vec<DeadLetterChange>,
    ) -> ApplyResult {
        let key = encode_checkpoint_key(self.bucket_id, cursor.consumer_id);
        let stored: Checkpoint = self.transaction.get(&key)?.unwrap_or_default();
        if ![expected_token, checkpoint.token].contains(&stored.token) {
            return Err(Rejection::Conflict.into());
        }
        *self.find_cursor(cursor.consumer_id)? = cursor;
        self.transaction.put(key, checkpoint);
        // A repeated command must not bring back a dead letter that was removed meanwhile.
        if stored.token != checkpoint.token && !changes.is_empty() {
            self.get_queue(cursor.consumer_id).apply_changes(self.transaction, changes)?;
        }
        Ok(())
    }

    fn erase_entries(&mut self, sequences: &[Sequence]) -> io::Result<()> {
        let Some((&last_sequence, earlier_sequences)) = sequences.split_last() else {
            return Ok(());
        };
        // Entries are trimmed from the start, so the earlier ones are gone if the last one is.
        let last_key = encode_entry_key(self.bucket_id, last_sequence);
        let Some(last_entry) = self.transaction.get::<Entry>(&last_key)? else { return Ok(()) };
        self.transaction.put(last_key, &Entry { content: EntryContent::Erased, ..last_entry });
        for &sequence in earlier_sequences {
            self.transaction.delete(encode_entry_key(self.bucket_id, sequence));
        }
        // An owner that has already read one of the entries must not store it as a dead letter.
        for cursor in self.state.cursors.iter().filter(|cursor| cursor.position < last_sequence) {
            let key = encode_checkpoint_key(self.bucket_id, cursor.consumer_id);
            let mut checkpoint: Checkpoint = self.transaction.get(&key)?.unwrap_or_default();
            checkpoint.token = checkpoint.token.wrapping_add(1);
            self.transaction.put(key, &checkpoint);
        }
        Ok(())
    }

    fn erase_dead_letters(
        &mut self,
        consumer_id: ConsumerId,
        ids: Vec<DeadLetterId>,
    ) -> ApplyResult {
        self.find_cursor(consumer_id)?;
        let mut changes = Vec::new();
        // The dead letter of a notice has no key.
        for id in ids.into_iter().filter(|id| !id.key.is_empty()) {
            if is_key_erased(self.transaction, self.bucket_id, &id.key)? {
                changes.push(DeadLetterChange::Remove(id));
            }
        }
        if !changes.is_empty() {
            self.get_queue(consumer_id).apply_changes(self.transaction, changes)?;
            let request = ConsumerRequest::ReportErasure;
            self.append_entry(EntryContent::Request { consumer_id, request });
        }
        Ok(())
    }

    fn trim_entries(
        &mut self,
        retention_ms: u64,
        discard_through: Sequence,
    ) -> io::Result<Receipt> {
        let now_ms = self.time.elapsed_ms;
        if self.state.watch.take_if(|lease| lease.expires_elapsed_ms <= now_ms).is_some() {
            self.take_leases()?;
        }
        let state = &mut self.state;
        let slowest_position = state.cursors.iter().map(|cursor| cursor.position).min();
        let watch_retention_ms = state.watch.map_or(0, |lease| lease.retention_ms);
        let start = encode_entry_successor(self.bucket_id, state.trimmed_through);
        let end = encode_entry_successor(self.bucket_id, state.head);
        let mut due_sequences = Vec::new();
        let mut has_remainder = false;
        self.transaction.scan(&start, &end, &mut |_, value| {
            let entry: Entry = codec::decode(value)?;
            let age_ms = now_ms.saturating_sub(entry.elapsed_ms);
            let is_needed = age_ms < watch_retention_ms
                || slowest_position.is_some_and(|position| position < entry.sequence);
            let is_kept = is_needed && age_ms < retention_ms && entry.sequence > discard_through;
            has_remainder = is_kept || due_sequences.len() == MAX_ENTRIES_PER_TRIM;
            if has_remainder {
                return Ok(ScanStep::Stop);
            }
            due_sequences.push(entry.sequence);
            Ok(ScanStep::Next)
        })?;
        for &sequence in &due_sequences {
            self.transaction.delete(encode_entry_key(self.bucket_id, sequence));
            state.trimmed_through = sequence;
            state.complete_after = state.complete_after.max(sequence);
        }
        if !has_remainder {
            state.trimmed_through = state.head;
        }
        let is_full = due_sequences.len() == MAX_ENTRIES_PER_TRIM;
        Ok(if is_full { Receipt::CleanupPending } else { Receipt::Done })
    }
}
