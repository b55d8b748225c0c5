//! One group's Raft state machine, and the effects that it asks for.
//!
//! Invariant: a message that depends on a log write leaves only after that write, and every
//! earlier one, is synced.

use std::collections::VecDeque;
use std::io;

use groupstore_commit_log::Position;
use groupstore_rpc::Responder;
use groupstore_types::NodeId;
use raft::eraftpb::{Entry, Message, MessageType};
use raft::{Config, RawNode, Ready, StateRole};
use tokio::time::Instant;

use crate::apply::ApplyJob;
use crate::driver::{Context, Event, GroupEvent};
use crate::keyspace::GroupMeta;
use crate::proposals::{Call, ProposalQueue, fail_calls};
use crate::protocol::{GroupError, Operation, ReplicaStatus};
use crate::reads::ReadQueue;
use crate::replica_log::ReplicaLog;
use crate::shared_log::encode_record;
use crate::snapshot::SnapshotChunk;
use crate::throttle::ThrottleState;
use crate::wire::EntryId;
use crate::{RaftGroupId, ReplicaThrottle};

const HEARTBEAT_TICKS: usize = 2;
const ELECTION_TICKS: usize = 12;
const MAX_MESSAGE_BYTES: u64 = 1 << 20;
const MAX_IN_FLIGHT_MESSAGES: usize = 64;
/// A follower with this many bytes of unapplied entries ignores further ones.
const MAX_CACHED_BYTES: usize = 16 << 20;

/// A `Ready` whose log record is being synced.
struct PendingWrite {
    /// The number of the last `Ready` that waits for this write.
    ready_number: u64,
    entry_ids: Vec<EntryId>,
    messages: Vec<Message>,
    term: u64,
    is_synced: bool,
    throttled_until: Option<Instant>,
}

enum IncomingSnapshot {
    None,
    Staging {
        transfer_id: [u8; 16],
        next_sequence: u64,
    },
    /// Raft accepted the snapshot. No `Ready` is processed until the store has made it durable.
    Installing,
}

pub struct Replica {
    group_id: RaftGroupId,
    node: RawNode<ReplicaLog>,
    proposals: ProposalQueue,
    reads: ReadQueue,
    /// The term in which this replica leads.
    leader_term: Option<u64>,
    durable_term: u64,
    pending_writes: VecDeque<PendingWrite>,
    election_timeout_ticks: usize,
    incoming_snapshot: IncomingSnapshot,
    is_fetching: bool,
    throttle: Option<ThrottleState>,
}

impl Replica {
    pub fn new(context: &Context, group_id: RaftGroupId, log: ReplicaLog) -> io::Result<Self> {
        let config = Config {
            id: context.node_id.0,
            election_tick: ELECTION_TICKS,
            heartbeat_tick: HEARTBEAT_TICKS,
            applied: log.applied.index,
            max_size_per_msg: MAX_MESSAGE_BYTES,
            max_inflight_msgs: MAX_IN_FLIGHT_MESSAGES,
            check_quorum: true,
            pre_vote: true,
            skip_bcast_commit: true,
            ..Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Ok(Self {
            group_id,
            durable_term: log.hard_state.term,
            node: RawNode::new(&config, log, &logger).map_err(io::Error::other)?,
            proposals: ProposalQueue::new(),
            reads: ReadQueue::new(context.environment.generate_bytes()),
            leader_term: None,
            pending_writes: VecDeque::new(),
            election_timeout_ticks: ELECTION_TICKS,
            incoming_snapshot: IncomingSnapshot::None,
            is_fetching: false,
            throttle: None,
        })
    }

    pub fn log(&self) -> &ReplicaLog {
        self.node.store()
    }

    pub fn log_mut(&mut self) -> &mut ReplicaLog {
        self.node.mut_store()
    }

    pub fn set_throttle(&mut self, settings: ReplicaThrottle) {
        self.throttle = ThrottleState::new(settings);
    }

    pub fn get_status(&self) -> ReplicaStatus {
        let raft = &self.node.raft;
        ReplicaStatus {
            group_id: self.group_id,
            leader_id: self.get_leader_id(),
            voters: self.log().membership.voters.iter().copied().map(NodeId).collect(),
            term: raft.term,
            first_index: raft.raft_log.first_index(),
            last_index: raft.raft_log.last_index(),
            commit_index: raft.raft_log.committed,
            applied_index: self.log().applied.index,
        }
    }

    fn get_leader_id(&self) -> Option<NodeId> {
        let leader_id = self.node.raft.leader_id;
        (leader_id != raft::INVALID_ID).then_some(NodeId(leader_id))
    }

    fn create_redirect(&self) -> GroupError {
        GroupError::NotLeader { leader_id: self.get_leader_id() }
    }

    pub fn tick(&mut self, context: &Context) {
        if self.node.raft.election_elapsed == 0 {
            // One voter per group times out first, which spreads the leaders over the nodes.
            let voters = &self.log().membership.voters;
            let first_candidate = voters.iter().cycle().nth(self.group_id.0.into());
            let random_range = ELECTION_TICKS as u64 + 3..2 * ELECTION_TICKS as u64;
            self.election_timeout_ticks = if first_candidate == Some(&context.node_id.0) {
                ELECTION_TICKS
            } else {
                context.environment.generate_in_range(random_range) as usize
            };
        }
        // Replaces the value that `raft` draws from an unseeded generator.
        self.node.raft.set_randomized_election_timeout(self.election_timeout_ticks);
        self.node.tick();
        self.observe_leadership();
        self.proposals.expire_calls(Instant::now());
    }

    pub fn step_message(&mut self, mut message: Message) {
        let has_apply_backlog = self.node.raft.raft_log.committed > self.log().applied.index;
        if self.log().cached_bytes() > MAX_CACHED_BYTES && has_apply_backlog {
            message.entries.clear();
        }
        if let Err(error) = self.node.step(message) {
            tracing::debug!(group_id = self.group_id.0, %error, "ignored a Raft message");
        }
        self.observe_leadership();
    }

    fn observe_leadership(&mut self) {
        let raft = &self.node.raft;
        let leader_term = (raft.state == StateRole::Leader).then_some(raft.term);
        if std::mem::replace(&mut self.leader_term, leader_term) != leader_term {
            tracing::info!(group_id = self.group_id.0, term = raft.term, role = ?raft.state, "role changed");
            let redirect = self.create_redirect();
            self.proposals.reset(&redirect);
            self.reads.reset(&redirect);
        }
    }

    pub fn accept_call(&mut self, operation: Operation, call: Call) {
        match operation {
            _ if self.leader_term.is_none() => call.complete(Err(self.create_redirect())),
            Operation::Command => self.proposals.push(call),
            Operation::Query => self.reads.push(call),
        }
    }

    pub fn handle_event(&mut self, context: &Context, event: GroupEvent) {
        match event {
            GroupEvent::Synced(position) => self.complete_write(position),
            GroupEvent::ThrottleElapsed => {}
            GroupEvent::Applied(applied) => {
                self.log_mut().applied = applied;
                self.log_mut().evict_applied_entries();
            }
            GroupEvent::EntriesFetched(entries, fetch_context) => {
                self.is_fetching = false;
                self.log_mut().fetched = entries;
                self.node.on_entries_fetched(fetch_context);
                self.log_mut().fetched = Vec::new();
            }
            GroupEvent::SnapshotChunk(chunk, responder) => {
                self.receive_snapshot_chunk(context, chunk, responder)
            }
            GroupEvent::SnapshotInstalled(GroupMeta { applied, membership, .. }) => {
                tracing::info!(group_id = self.group_id.0, ?applied, "installed a snapshot");
                self.incoming_snapshot = IncomingSnapshot::None;
                let log = self.log_mut();
                log.reset(applied);
                log.applied = applied;
                log.membership = membership;
            }
            GroupEvent::SnapshotSent(recipient_id, status) => {
                self.node.report_snapshot(recipient_id, status)
            }
        }
    }

    fn receive_snapshot_chunk(
        &mut self,
        context: &Context,
        chunk: Box<SnapshotChunk>,
        responder: Responder<SnapshotChunk>,
    ) {
        let is_next = chunk.sequence == 0
            || matches!(self.incoming_snapshot, IncomingSnapshot::Staging { transfer_id, next_sequence }
                if (transfer_id, next_sequence) == (chunk.transfer_id, chunk.sequence));
        let is_current =
            chunk.recipient_id == context.node_id.0 && chunk.term >= self.node.raft.term;
        if !is_next || !is_current || self.node.snap().is_some() {
            return responder.respond(&false);
        }
        self.incoming_snapshot = IncomingSnapshot::Staging {
            transfer_id: chunk.transfer_id,
            next_sequence: chunk.sequence + 1,
        };
        let completion = chunk.to_raft_message().zip(chunk.meta.clone());
        context.apply_pool.submit_job(self.group_id, ApplyJob::StageSnapshot(chunk, responder));
        if let Some((message, meta)) = completion {
            self.step_message(message);
            if self.node.snap().is_some() {
                self.incoming_snapshot = IncomingSnapshot::Installing;
                context.apply_pool.submit_job(self.group_id, ApplyJob::InstallSnapshot(meta));
            }
        }
    }

    /// Starts every effect that the preceding events made possible.
    pub fn advance(&mut self, context: &mut Context) {
        self.release_synced_writes(context);
        if matches!(self.incoming_snapshot, IncomingSnapshot::Installing) {
            return;
        }
        let applied_index = self.log().applied.index;
        if applied_index <= self.node.raft.raft_log.persisted {
            self.node.advance_apply_to(applied_index);
        }
        loop {
            self.submit_calls(context);
            if !self.node.has_ready() {
                break;
            }
            let ready = self.node.ready();
            self.process_ready(context, ready);
        }
        while let Some(calls) = self.reads.take_runnable(applied_index) {
            context.start_queries(self.group_id, calls);
        }
        if let Some(request) = self.log().fetch_request.take()
            && !std::mem::replace(&mut self.is_fetching, true)
        {
            context.start_fetch(self.group_id, request);
        }
    }

    fn submit_calls(&mut self, context: &Context) {
        let Some(term) = self.leader_term else { return };
        while let Some((data, calls)) =
            self.proposals.take_batch(|| context.environment.system.get_unix_time_ms())
        {
            match self.node.propose(Vec::new(), data) {
                Ok(()) => {
                    let index = self.node.raft.raft_log.last_index();
                    self.proposals.record_proposal(EntryId { index, term }, calls);
                }
                Err(_) => fail_calls(calls, &GroupError::NotLeader { leader_id: None }),
            }
        }
        // `raft` silently drops a ReadIndex request before the term's first commit.
        if self.node.raft.commit_to_current_term()
            && let Some(read_context) = self.reads.start_round()
        {
            self.node.read_index(read_context);
        }
    }

    fn process_ready(&mut self, context: &mut Context, mut ready: Ready) {
        for message in ready.take_messages() {
            context.transport.queue_message(self.group_id, message);
        }
        ready.read_states().iter().for_each(|state| self.reads.confirm_round(state));
        if !ready.committed_entries().is_empty() {
            let attach_calls = |entry: Entry| {
                let calls = self.proposals.take_committed(EntryId::from(&entry));
                (entry, calls)
            };
            let entries = ready.take_committed_entries().into_iter().map(attach_calls).collect();
            context.apply_pool.submit_job(self.group_id, ApplyJob::Entries(entries));
        }
        if let Some(hard_state) = ready.hs() {
            self.log_mut().hard_state = hard_state.clone();
        }
        if ready.must_sync() {
            self.start_write(context, ready.number(), ready.take_entries());
        }

        for message in ready.take_persisted_messages() {
            // A heartbeat response promises only the term, so reads need not wait for a sync.
            let is_independent = message.msg_type == MessageType::MsgHeartbeatResponse
                && message.term <= self.durable_term;
            match self.pending_writes.back_mut() {
                Some(write) if !is_independent => write.messages.push(message),
                _ => context.transport.queue_message(self.group_id, message),
            }
        }
        let ready_number = ready.number();
        self.node.advance_append_async(ready);
        match self.pending_writes.back_mut() {
            Some(write) => write.ready_number = ready_number,
            None => self.node.on_persist_ready(ready_number),
        }
    }

    fn start_write(&mut self, context: &Context, ready_number: u64, entries: Vec<Entry>) {
        let group_id = self.group_id;
        entries.iter().for_each(|entry| self.log_mut().append_entry(entry.clone()));
        let throttled_until =
            self.throttle.as_mut().map(|throttle| throttle.schedule_write(&entries));
        if let Some(time) = throttled_until {
            context.events.spawn_critical(async move {
                tokio::time::sleep_until(time).await;
                Ok(Some(Event::Group(group_id, GroupEvent::ThrottleElapsed)))
            });
        }
        self.pending_writes.push_back(PendingWrite {
            ready_number,
            entry_ids: entries.iter().map(EntryId::from).collect(),
            messages: Vec::new(),
            term: self.log().hard_state.term,
            is_synced: false,
            throttled_until,
        });
        let events = context.events.clone();
        context.shared_log.writer.append(
            encode_record(group_id, self.log(), entries),
            None,
            move |result| {
                events.send(match result {
                    Ok(position) => Event::Group(group_id, GroupEvent::Synced(position)),
                    Err(error) => Event::Failed(io::Error::other(error)),
                });
            },
        );
    }

    /// Syncs complete in append order, so this one belongs to the oldest unsynced write.
    fn complete_write(&mut self, position: Position) {
        let write = self
            .pending_writes
            .iter_mut()
            .find(|write| !write.is_synced)
            .expect("every sync has a pending write");
        write.is_synced = true;
        write.entry_ids.iter().for_each(|id| self.node.mut_store().set_position(*id, position));
    }

    fn release_synced_writes(&mut self, context: &mut Context) {
        let is_complete = |write: &mut PendingWrite| {
            write.is_synced && write.throttled_until.is_none_or(|time| time <= Instant::now())
        };
        while let Some(write) = self.pending_writes.pop_front_if(is_complete) {
            self.durable_term = write.term;
            self.node.on_persist_ready(write.ready_number);
            for message in write.messages {
                context.transport.queue_message(self.group_id, message);
            }
        }
    }
}
