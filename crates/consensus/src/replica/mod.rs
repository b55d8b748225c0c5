//! One group's Raft state machine, and the effects that it asks for.

mod applying;
mod balance;
mod calls;
mod elections;
mod handover;
mod leadership;
mod membership;
mod messages;
mod rejoining;
mod snapshots;
mod status;
mod steady;
mod writes;

use std::collections::{BTreeMap, VecDeque};
use std::io;

use groupstore_runtime::warn_rate_limited;
use groupstore_types::NodeId;
use raft::eraftpb::Message;
use raft::{Config, RawNode};
use slog::Drain;
use tokio::time::Instant;

use self::applying::WriteSetState;
use self::elections::{ELECTION_TICKS, ElectionTimer, HEARTBEAT_TICKS};
use self::handover::Handover;
use self::rejoining::Barrier;
use self::steady::SteadyState;
use self::writes::PendingWrite;
use crate::RaftGroupId;
use crate::context::Context;
use crate::events::{Event, RaftGroupEvent};
use crate::health::HealthTracker;
use crate::proposals::ProposalQueue;
use crate::reads::ReadQueue;
use crate::rejoin::Rejoin;
use crate::rejoin::handover::Custodian;
use crate::replica_log::ReplicaLog;
use crate::snapshot::ChunkId;
use crate::throttle::ThrottleState;
use crate::wire::{EntryId, Membership};

const MAX_MESSAGE_BYTES: u64 = 256 << 10;
const MAX_IN_FLIGHT_MESSAGES: usize = 32;

/// Measures how long an entry waits for its apply.
struct ApplyProbe {
    index: u64,
    submitted_by: Instant,
}

pub struct Replica {
    pub group_id: RaftGroupId,
    node: RawNode<ReplicaLog>,
    proposals: ProposalQueue,
    reads: ReadQueue,
    /// The term in which this replica leads.
    leader_term: Option<u64>,
    election_timer: ElectionTimer,
    /// The votes that arrived before this candidate had synced its own.
    early_votes: BTreeMap<NodeId, Message>,
    steady: SteadyState,
    health: HealthTracker,
    /// `None` once the log has reached the floor.
    rejoin: Option<Rejoin>,
    /// By rejoining peer.
    barriers: BTreeMap<NodeId, Barrier>,
    handover: Option<Handover>,
    custodian: Custodian,
    durable_term: u64,
    /// The last index of the log as of the latest synced write.
    durable_index: u64,
    /// The membership that this replica would know as committed after a power loss.
    durable_membership: Membership,
    pending_writes: VecDeque<PendingWrite>,
    /// The last committed entry that was checked for a membership.
    scanned_index: u64,
    /// The last entry that was given to the apply worker.
    submitted_index: u64,
    write_sets: WriteSetState,
    apply_probe: ApplyProbe,
    next_snapshot_chunk: Option<ChunkId>,
    snapshot_chunk_time: Instant,
    /// Raft accepted a snapshot. No `Ready` is processed until the store has made it durable.
    is_installing_snapshot: bool,
    is_fetching: bool,
    throttle: Option<ThrottleState>,
}

/// `raft` describes every vote at the info level, which is shown only with debug logging.
fn create_raft_logger(group_id: RaftGroupId) -> slog::Logger {
    let is_shown = |record: &slog::Record| {
        record.level().is_at_least(slog::Level::Warning) || tracing::enabled!(tracing::Level::DEBUG)
    };
    let drain = tracing_slog::TracingSlogDrain.filter(is_shown).ignore_res();
    slog::Logger::root(drain, slog::o!("group_id" => group_id.0))
}

impl Replica {
    pub fn new(context: &Context, group_id: RaftGroupId, log: ReplicaLog) -> io::Result<Self> {
        let config = Config {
            id: context.node_id.0,
            election_tick: ELECTION_TICKS,
            // `ElectionTimer` chooses the timeout.
            max_election_tick: usize::MAX,
            heartbeat_tick: HEARTBEAT_TICKS,
            applied: log.applied.index,
            max_size_per_msg: MAX_MESSAGE_BYTES,
            max_inflight_msgs: MAX_IN_FLIGHT_MESSAGES,
            check_quorum: true,
            pre_vote: true,
            skip_bcast_commit: true,
            ..Config::default()
        };
        let logger = create_raft_logger(group_id);
        let nonce = context.environment.generate_bytes();
        let memberships = log.list_memberships().commit_up_to(log.hard_state.commit);
        Ok(Self {
            group_id,
            scanned_index: log.applied.index,
            submitted_index: log.applied.index,
            write_sets: WriteSetState::new(context.log_memory.create_quota()),
            durable_term: log.hard_state.term,
            durable_index: log.get_last_index(),
            durable_membership: memberships.committed.clone(),
            rejoin: Some(Rejoin::new(context.node_id, nonce, memberships)),
            node: RawNode::new(&config, log, &logger).map_err(io::Error::other)?,
            proposals: ProposalQueue::new(),
            reads: ReadQueue::new(context.environment.generate_bytes()),
            leader_term: None,
            election_timer: ElectionTimer::default(),
            early_votes: BTreeMap::new(),
            steady: SteadyState::default(),
            health: HealthTracker::default(),
            barriers: BTreeMap::new(),
            handover: None,
            custodian: Custodian::default(),
            pending_writes: VecDeque::new(),
            apply_probe: ApplyProbe { index: 0, submitted_by: Instant::now() },
            next_snapshot_chunk: None,
            snapshot_chunk_time: Instant::now(),
            is_installing_snapshot: false,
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

    /// Whether an effect other than an apply will still report back.
    pub fn has_running_effects(&self) -> bool {
        !self.pending_writes.is_empty() || self.is_fetching || self.node.snap().is_some()
    }

    fn get_last_entry(&self) -> EntryId {
        let log = &self.node.raft.raft_log;
        EntryId { term: log.last_term(), index: log.last_index() }
    }

    /// Must follow the processing of every `Ready`.
    fn assert_invariants(&self) {
        let indexes = [
            self.log().released_index,
            self.log().applied.index,
            self.submitted_index,
            self.scanned_index,
            self.node.raft.raft_log.committed,
            self.log().get_last_index(),
        ];
        assert!(
            indexes.is_sorted(),
            "{:?} has [released, applied, submitted, scanned, committed, last]={indexes:?}",
            self.group_id
        );
        assert!(
            self.leader_term.is_none() || !(self.is_rejoining() || self.is_silent()),
            "{:?} leads in leader_term={:?}, but is rejoining or has handed over its floor",
            self.group_id,
            self.leader_term
        );
    }

    /// Returns whether [`Self::advance`] must follow.
    pub fn tick(&mut self, context: &mut Context, now: Instant) -> bool {
        self.health.tick(self.measure_delay(now).max(context.disk_delay).max(context.link_delay));
        self.tick_applying(context);
        if self.log().applied.index >= self.apply_probe.index {
            self.apply_probe = ApplyProbe { index: self.submitted_index, submitted_by: now };
        }
        self.proposals.expire_calls(now);
        self.reads.expire_calls(now);
        let overdue_round = self.reads.find_overdue_round();
        if let Some(round) = overdue_round {
            self.repeat_read_probes(context, round);
        }
        if self.tick_steady_state(context) && overdue_round.is_none() {
            self.skip_raft_tick(context);
            return !self.node.raft.msgs.is_empty();
        }
        self.tick_rejoin(context);
        self.tick_leadership(context);
        true
    }

    pub fn handle_event(&mut self, context: &mut Context, event: RaftGroupEvent) {
        match event {
            RaftGroupEvent::Synced(position) => self.complete_write(position),
            RaftGroupEvent::ThrottleElapsed => {}
            RaftGroupEvent::EntriesFetched(request, result) => {
                self.is_fetching = false;
                match result {
                    // The log was truncated meanwhile, and the file may have been removed.
                    _ if request.first_index <= self.log().base().index => {}
                    Ok(entries) => self.log_mut().fetched = entries,
                    Err(error) => {
                        let file_id = request.positions[0].file_id;
                        warn_rate_limited!(file_id, %error, "discarding an unreadable log file");
                        return context.events.send(Event::LogDamaged { file_id });
                    }
                }
                self.node.on_entries_fetched(request.context);
                self.log_mut().fetched = Vec::new();
            }
            RaftGroupEvent::SnapshotChunk(chunk, responder) => {
                self.receive_snapshot_chunk(context, *chunk, responder)
            }
            RaftGroupEvent::SnapshotInstalled(meta) => self.finish_snapshot_installation(*meta),
            RaftGroupEvent::SnapshotSent(recipient_id, status) => {
                self.node.report_snapshot(recipient_id, status)
            }
        }
    }
}
