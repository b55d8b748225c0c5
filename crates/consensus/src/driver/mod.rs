//! The event loop that owns all replicas of a node.

mod condition;
mod handle;
mod lifecycle;
mod pacing;
mod truncation;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

pub use condition::NodeCondition;
pub use handle::DriverHandle;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::MissedTickBehavior;
pub use truncation::LogFiles;

use self::handle::DriverTask;
use self::lifecycle::Transition;
use self::pacing::CommandPacer;
use crate::clock::ClusterClock;
use crate::context::Context;
use crate::events::{Event, GroupEvent};
use crate::health::TransferReason;
use crate::proposals::Call;
use crate::protocol::{GroupError, LeaderAnswer, NodeStatus, Operation};
use crate::replica::Replica;
use crate::replica_log::ReplicaLog;
use crate::transport::MessageBatch;
use crate::{RaftGroupId, TICK_INTERVAL};

/// A node gives away one leadership in this many ticks, so each decision sees the last one's result.
const BALANCE_INTERVAL_TICKS: u64 = 8;
const MAX_EVENTS_PER_ITERATION: usize = 4096;

pub struct Driver {
    pub context: Context,
    pub replicas: BTreeMap<RaftGroupId, Replica>,
    /// The groups whose replica is being created or destroyed.
    transitions: BTreeMap<RaftGroupId, Transition>,
    /// The groups that had an event in this iteration.
    active_groups: BTreeSet<RaftGroupId>,
    pub log_files: LogFiles,
    pub condition: NodeCondition,
    disk_timeout: Duration,
    clock: ClusterClock,
    tick_count: u64,
    pacer: CommandPacer,
}

impl Driver {
    pub fn new(
        context: Context,
        logs: BTreeMap<RaftGroupId, ReplicaLog>,
        log_files: LogFiles,
        disk_timeout: Duration,
    ) -> io::Result<Self> {
        let open_replica = |(group_id, log)| Ok((group_id, Replica::new(&context, group_id, log)?));
        Ok(Self {
            replicas: logs.into_iter().map(open_replica).collect::<io::Result<_>>()?,
            context,
            transitions: BTreeMap::new(),
            active_groups: BTreeSet::new(),
            log_files,
            condition: NodeCondition::default(),
            disk_timeout,
            clock: ClusterClock::default(),
            tick_count: 0,
            pacer: CommandPacer::default(),
        })
    }

    /// Runs until the log or the store fails.
    pub async fn run(
        mut self,
        mut receiver: UnboundedReceiver<Event>,
        mut tasks: UnboundedReceiver<DriverTask>,
    ) -> io::Error {
        let mut ticker = tokio::time::interval(TICK_INTERVAL);
        // A node that was paused or starved of CPU must not conclude that its leaders are gone.
        ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut events = Vec::new();
        loop {
            let mut task = None;
            let is_tick = tokio::select! {
                biased;
                _ = ticker.tick() => true,
                Some(next) = tasks.recv() => {
                    task = Some(next);
                    false
                }
                _ = receiver.recv_many(&mut events, MAX_EVENTS_PER_ITERATION) => false,
            };
            if task.is_some() {
                events.extend((0..receiver.len()).map_while(|_| receiver.try_recv().ok()));
            }
            if let Err(error) = self.run_iteration(is_tick, &mut events, task) {
                return error;
            }
        }
    }

    fn run_iteration(
        &mut self,
        is_tick: bool,
        events: &mut Vec<Event>,
        task: Option<DriverTask>,
    ) -> io::Result<()> {
        if is_tick {
            self.tick();
        }
        events.drain(..).try_for_each(|event| self.handle_event(event))?;
        if let Some(task) = task {
            task(self);
        }
        for (group_id, call) in self.pacer.take_due_calls(&self.context.events) {
            self.route_call(group_id, call);
        }
        self.update_clock();
        while let Some(group_id) = self.active_groups.pop_first() {
            if let Some(replica) = self.replicas.get_mut(&group_id) {
                replica.advance(&mut self.context)?;
            }
        }
        self.context.transport.send_frames();
        self.context.apply_pool.dispatch_jobs(is_tick);
        self.context.queries.dispatch_queries(&self.context.environment, &self.context.events);
        for (group_id, request) in std::mem::take(&mut self.context.transport.snapshot_requests) {
            self.context.start_snapshot_transfer(group_id, request);
        }
        Ok(())
    }

    fn tick(&mut self) {
        self.tick_count += 1;
        self.pacer.tick();
        self.update_condition();
        self.context.queries.expire_queries(tokio::time::Instant::now());
        self.context.leader_count = self.replicas.values().filter_map(Replica::leader_term).count();
        self.context.max_released_bytes =
            self.context.log_memory.capacity_bytes() / 4 / self.replicas.len().max(1);
        self.replicas.values_mut().for_each(|replica| replica.tick(&mut self.context));
        self.active_groups.extend(self.replicas.keys());
        if self.tick_count.is_multiple_of(BALANCE_INTERVAL_TICKS) {
            let reason = TransferReason::Balance { leader_count: self.context.leader_count };
            self.replicas.values_mut().any(|replica| replica.transfer_leadership(reason));
        }
        self.start_log_truncation();
    }

    fn handle_event(&mut self, event: Event) -> io::Result<()> {
        match event {
            Event::Call(group_id, call) => match call.operation {
                Operation::Command => self.pacer.push(group_id, call),
                _ => self.route_call(group_id, call),
            },
            Event::Messages(batch) => self.receive_messages(batch),
            Event::Group(group_id, event) => {
                if let GroupEvent::Synced(position) = event {
                    self.log_files.record_sync(position);
                }
                self.active_groups.insert(group_id);
                if let Some(replica) = self.replicas.get_mut(&group_id) {
                    replica.handle_event(&mut self.context, event);
                }
            }
            Event::ReplicaCreated(group_id, meta, confirmation) => {
                self.start_replica(group_id, &meta)?;
                self.finish_transition(group_id, confirmation);
            }
            Event::TransitionEnded(group_id, confirmation) => {
                self.finish_transition(group_id, confirmation)
            }
            Event::QueriesFinished(start_time) => self.context.queries.finish_thread(start_time),
            Event::StoreFlushed { end_file_id } => self.finish_log_truncation(end_file_id),
            Event::StoreDamaged(error) => self.record_corruption(error),
            Event::LogDamaged { file_id } => self.discard_damaged_file(file_id),
            Event::LogSealed { open_file_id } => {
                self.log_files.open_id = self.log_files.open_id.max(open_file_id)
            }
            Event::Wake => {}
            Event::Failed(error) => return Err(error),
        }
        Ok(())
    }

    fn route_call(&mut self, group_id: RaftGroupId, call: Call) {
        self.active_groups.insert(group_id);
        match self.replicas.get_mut(&group_id) {
            Some(replica) => replica.accept_call(&mut self.context, call),
            None => call.complete(Err(GroupError::NotLeader)),
        }
    }

    fn receive_messages(&mut self, batch: MessageBatch) {
        // A wiped node has a new ID at its old address.
        if batch.recipient_id != self.context.node_id {
            return;
        }
        self.clock.record_reading(batch.sender.node_id, batch.unix_time_ms);
        for (group_id, message) in batch.messages {
            if let Some(replica) = self.replicas.get_mut(&group_id) {
                replica.receive_message(&mut self.context, batch.sender.node_id, message);
                self.active_groups.insert(group_id);
            } else if message.is_heartbeat() {
                self.create_empty_replica(group_id);
            }
        }
        self.context.update_peer(batch.sender);
        for peer in batch.known_peers {
            if !self.context.transport.addresses.contains_key(&peer.node_id) {
                self.context.update_peer(peer);
            }
        }
    }

    pub fn get_status(&self) -> NodeStatus {
        let replicas = self.replicas.values().map(Replica::get_status).collect();
        let unix_time_ms = self.context.environment.system.get_unix_time_ms();
        NodeStatus { node_id: self.context.node_id, unix_time_ms, replicas }
    }

    pub fn find_leader(&self, group_id: RaftGroupId) -> Option<LeaderAnswer> {
        let replica = self.replicas.get(&group_id)?;
        Some(match replica.leader_term() {
            Some(term) => LeaderAnswer::Leading { term },
            None => {
                let address = self.context.transport.addresses.get(&replica.get_leader_id()?)?;
                LeaderAnswer::Following { leader_address: address.clone() }
            }
        })
    }

    /// The replica of `group_id`, or all replicas if it is `None`.
    pub fn select_replicas(
        &mut self,
        group_id: Option<RaftGroupId>,
    ) -> impl Iterator<Item = &mut Replica> {
        let selected = self
            .replicas
            .iter_mut()
            .filter(move |(id, _)| group_id.is_none_or(|target| target == **id));
        selected.map(|(_, replica)| replica)
    }
}
