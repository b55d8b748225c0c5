//! Turns each `Ready` into messages, log writes and applies.
//!
//! Invariant: a message that depends on a log write leaves only after that write, and every
//! earlier one, is synced.

use std::io;

use groupstore_commit_log::Position;
use groupstore_types::NodeId;
use raft::eraftpb::{Entry, EntryType, Message, MessageType};
use raft::{ProgressState, Ready, StateRole};
use tokio::time::Instant;

use super::Replica;
use crate::ReplicaThrottle;
use crate::context::Context;
use crate::events::{Event, RaftGroupEvent};
use crate::messages::RaftGroupMessage;
use crate::shared_log::encode_record;
use crate::throttle::ThrottleState;
use crate::wire::{EntryId, Membership};

/// Further messages that wait for one write are dropped, and Raft retransmits them.
const MAX_HELD_MESSAGES: usize = 256;

/// A log record that is being synced.
pub struct PendingWrite {
    pub started_at: Instant,
    /// The number of the last `Ready` that waits for this write, or 0.
    ready_number: u64,
    entry_ids: Vec<EntryId>,
    messages: Vec<Message>,
    term: u64,
    commit_index: u64,
    last_index: u64,
    is_synced: bool,
    throttled_until: Option<Instant>,
}

impl Replica {
    pub(super) fn process_ready(
        &mut self,
        context: &mut Context,
        mut ready: Ready,
    ) -> io::Result<()> {
        if let Some(hard_state) = ready.hs() {
            let old = &self.log().hard_state;
            let keeps_vote = [raft::INVALID_ID, hard_state.vote].contains(&old.vote);
            assert!(
                hard_state.commit >= old.commit
                    && (hard_state.term > old.term || hard_state.term == old.term && keeps_vote),
                "{:?} went back from {old:?} to {hard_state:?}",
                self.group_id
            );
            self.log_mut().hard_state = hard_state.clone();
        }
        for entry in ready.entries() {
            assert!(
                entry.index > self.scanned_index,
                "{:?} replaces index={}, which is not above commit_index={}",
                self.group_id,
                entry.index,
                self.scanned_index
            );
            // Only barriers, memberships and a leader's first entry have no commands.
            if entry.data.is_empty() && !self.is_first_entry_of_leader(entry) {
                self.custodian.discard_floors();
            }
            self.log_mut().append_entry(entry.clone());
        }
        let memberships = self.scan_committed_entries();
        // A candidate applies its backlog during the election, and no write set would come.
        if self.node.raft.state != StateRole::Follower
            || !memberships.is_empty()
            || self.log().exceeds_memory_quota()
        {
            self.submit_entries(context, self.scanned_index);
        }
        // A restarted replica that forgot a committed removal would wait for the removed node.
        if ready.must_sync() || !memberships.is_empty() {
            self.start_write(context, ready.take_entries());
        }
        for message in ready.take_messages() {
            self.send_message(context, message, false);
        }
        for message in ready.take_persisted_messages() {
            // A heartbeat response promises only the term, so a slow disk does not delay it.
            let depends_on_log = message.msg_type != MessageType::MsgHeartbeatResponse;
            self.send_message(context, message, depends_on_log);
        }
        let ready_number = ready.number();
        self.node.advance_append_async(ready);
        match self.pending_writes.back_mut() {
            Some(write) => write.ready_number = ready_number,
            None => self.node.on_persist_ready(ready_number),
        }
        memberships.into_iter().try_for_each(|membership| self.activate_membership(membership))
    }

    /// A leader appends this entry as it is elected, so it is never a barrier.
    fn is_first_entry_of_leader(&self, entry: &Entry) -> bool {
        let previous_term = self.node.raft.raft_log.term(entry.index - 1);
        entry.entry_type == EntryType::EntryNormal
            && previous_term.is_ok_and(|term| (1..entry.term).contains(&term))
    }

    /// Replaces the throttle, also for the writes that the previous one still delays.
    pub fn set_throttle(&mut self, settings: ReplicaThrottle) {
        self.throttle = ThrottleState::new(settings);
        self.pending_writes.iter_mut().for_each(|write| write.throttled_until = None);
    }

    /// Returns the newly committed memberships. `Ready` would offer an entry only after the local
    /// sync, but a committed entry is durable on a quorum, so a slow local disk need not delay it.
    fn scan_committed_entries(&mut self) -> Vec<Membership> {
        let commit_index = self.node.raft.raft_log.committed;
        let scanned_index = std::mem::replace(&mut self.scanned_index, commit_index);
        let entries = self.log().list_entries_after(scanned_index);
        entries
            .take_while(|entry| entry.index <= commit_index)
            .filter_map(Membership::from_entry)
            .collect()
    }

    fn send_message(&mut self, context: &mut Context, message: Message, depends_on_log: bool) {
        // A candidate syncs its own vote while its voters sync theirs, and counts their votes only
        // after that. The request must describe only synced entries.
        let is_early_vote_request = message.msg_type == MessageType::MsgRequestVote
            && self.pending_writes.iter().all(|write| write.entry_ids.is_empty());
        let must_wait = depends_on_log || message.term > self.durable_term;
        match self.pending_writes.back_mut() {
            Some(write) if must_wait && !is_early_vote_request => {
                if write.messages.len() < MAX_HELD_MESSAGES {
                    write.messages.push(message);
                }
            }
            _ => {
                let recipient_id = NodeId(message.to);
                let term = message.term;
                let is_heartbeat = message.msg_type == MessageType::MsgHeartbeat;
                self.queue_durable_message(context, message);
                if is_heartbeat {
                    let epoch = context.transport.heartbeat.epoch;
                    let leading = RaftGroupMessage::Leading { term, epoch };
                    context.transport.queue_message(self.group_id, recipient_id, leading);
                }
            }
        }
    }

    /// Panics if `message` promises a term or an entry that a power loss could take back.
    fn queue_durable_message(&self, context: &mut Context, message: Message) {
        let Self { group_id, durable_term, .. } = *self;
        // The log's base is in the store, which is flushed after a snapshot's installation.
        let durable_index = self.durable_index.max(self.log().base().index);
        let is_durable = match message.msg_type {
            MessageType::MsgRequestPreVote
            | MessageType::MsgRequestPreVoteResponse
            | MessageType::MsgRequestVote => true,
            // A later leader may have replaced the entries that an earlier term acknowledged.
            MessageType::MsgAppendResponse if message.term == durable_term => {
                message.reject || message.index <= durable_index
            }
            _ => message.term <= durable_term,
        };
        assert!(
            is_durable,
            "{group_id:?} sends {:?} with term={} and index={}, but has durable_term={durable_term} \
             and durable_index={durable_index}",
            message.msg_type, message.term, message.index
        );
        assert!(!self.lacks_floor(), "{group_id:?} sends {:?} while silent", message.msg_type);
        context.transport.queue_raft_message(group_id, message);
    }

    /// Writes the hard state and `entries`, which are a suffix of the log.
    fn start_write(&mut self, context: &mut Context, entries: Vec<Entry>) {
        let group_id = self.group_id;
        let throttled_until =
            self.throttle.as_mut().map(|throttle| throttle.schedule_write(&entries));
        if let Some(time) = throttled_until {
            context.events.spawn_critical(async move {
                tokio::time::sleep_until(time).await;
                Ok(Some(Event::Group(group_id, RaftGroupEvent::ThrottleElapsed)))
            });
        }
        self.pending_writes.push_back(PendingWrite {
            started_at: Instant::now(),
            ready_number: 0,
            entry_ids: entries.iter().map(EntryId::from).collect(),
            messages: Vec::new(),
            term: self.log().hard_state.term,
            commit_index: self.log().hard_state.commit,
            last_index: self.log().get_last_index(),
            is_synced: false,
            throttled_until,
        });
        let events = context.events.clone();
        let record = encode_record(group_id, self.log(), entries);
        context.shared_log.writer.append(record, None, move |result| {
            events.send(match result {
                Ok(position) => Event::Group(group_id, RaftGroupEvent::Synced(position)),
                Err(error) => Event::Failed(io::Error::other(error)),
            });
        });
    }

    /// Syncs complete in append order, so this one belongs to the oldest unsynced write.
    pub(super) fn complete_write(&mut self, position: Position) {
        let write = self
            .pending_writes
            .iter_mut()
            .find(|write| !write.is_synced)
            .expect("every sync has a pending write");
        write.is_synced = true;
        write.entry_ids.iter().for_each(|id| self.node.mut_store().set_position(*id, position));
    }

    pub(super) fn release_synced_writes(&mut self, context: &mut Context) {
        let is_complete = |write: &mut PendingWrite| {
            write.is_synced && write.throttled_until.is_none_or(|time| time <= Instant::now())
        };
        while let Some(write) = self.pending_writes.pop_front_if(is_complete) {
            self.durable_term = write.term;
            self.durable_index = write.last_index;
            self.record_durable_commit(write.commit_index);
            self.node.on_persist_ready(write.ready_number);
            for message in write.messages {
                self.queue_durable_message(context, message);
            }
        }
        if self.durable_term == self.node.raft.term {
            while let Some((_, vote)) = self.early_votes.pop_first() {
                self.step_message(vote);
            }
        }
    }

    pub fn find_oldest_unsynced_write(&self) -> Option<Instant> {
        self.pending_writes.iter().find(|write| !write.is_synced).map(|write| write.started_at)
    }

    /// Copies uncommitted entries out of the files below `file_id`, so that a group without a
    /// quorum does not keep the node from truncating its log.
    pub fn rewrite_uncommitted_entries(&mut self, context: &mut Context, file_id: u64) {
        if self.log().get_first_unreleased_file_id().is_some_and(|first| first < file_id)
            && self.log().released_index == self.node.raft.raft_log.committed
            && !self.has_running_effects()
        {
            let entries =
                self.log().list_entries_after(self.log().released_index).cloned().collect();
            self.start_write(context, entries);
        }
    }

    /// The oldest log file from which a responsive follower still needs an entry.
    pub fn find_first_unreplicated_file_id(&self) -> Option<u64> {
        self.leader_term?;
        let find_file_id = |(node_id, progress): (&u64, &raft::Progress)| {
            self.health.get_report(NodeId(*node_id))?;
            self.log().get_file_id(match progress.state {
                ProgressState::Probe => progress.next_idx,
                ProgressState::Replicate => progress.matched + 1,
                ProgressState::Snapshot => {
                    progress.pending_snapshot.max(self.log().base().index) + 1
                }
            })
        };
        self.node.raft.prs().iter().filter_map(find_file_id).min()
    }
}
