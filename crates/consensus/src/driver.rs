//! The event loop that owns all replicas of a node.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use groupstore_commit_log::Position;
use groupstore_rpc::Responder;
use groupstore_runtime::Environment;
use groupstore_types::NodeId;
use raft::eraftpb::{Entry, Message};
use raft::{GetEntriesContext, SnapshotStatus};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::sync::oneshot;
use tokio::time::MissedTickBehavior;

use crate::apply::ApplyPool;
use crate::keyspace::{GroupMeta, encode_peer};
use crate::proposals::Call;
use crate::protocol::{GroupError, NodeStatus, Operation, Peer};
use crate::reads::run_queries;
use crate::replica::Replica;
use crate::replica_log::{FetchRequest, ReplicaLog};
use crate::shared_log::{SharedLog, encode_record, reconcile_with_store};
use crate::snapshot::{SnapshotChunk, SnapshotSender};
use crate::store::{Mutation, Store};
use crate::transport::{MessageBatch, Transport};
use crate::wire::EntryId;
use crate::{RaftGroupId, ReplicaThrottle, StateMachineSelector};

const TICK_INTERVAL: Duration = Duration::from_millis(25);
const MAX_EVENTS_PER_ITERATION: usize = 4096;

pub enum Event {
    Call(RaftGroupId, Operation, Call),
    Messages(MessageBatch),
    Group(RaftGroupId, GroupEvent),
    ReplicaCreated(RaftGroupId, GroupMeta),
    UpdatePeer(Peer),
    /// Applies to every group if the ID is `None`.
    SetThrottle(Option<RaftGroupId>, ReplicaThrottle),
    GetStatus(oneshot::Sender<NodeStatus>),
    /// Everything in log files below this ID is applied and flushed.
    StoreFlushed {
        end_file_id: u64,
    },
    /// The log or the store failed. The node must stop without acknowledging anything more.
    Failed(io::Error),
}

pub enum GroupEvent {
    Synced(Position),
    ThrottleElapsed,
    Applied(EntryId),
    EntriesFetched(Vec<Entry>, GetEntriesContext),
    SnapshotChunk(Box<SnapshotChunk>, Responder<SnapshotChunk>),
    SnapshotInstalled(GroupMeta),
    SnapshotSent(u64, SnapshotStatus),
}

/// The channel needs no bound of its own: calls hold queue permits, and every other event
/// answers a bounded number of effects or in-flight messages.
#[derive(Clone)]
pub struct EventSender(pub UnboundedSender<Event>);

impl EventSender {
    /// After the driver has stopped, the event is dropped, which fails any caller in it.
    pub fn send(&self, event: Event) {
        drop(self.0.send(event));
    }

    /// Runs `work` in a new task and delivers its event. An error stops the node.
    pub fn spawn_critical(
        &self,
        work: impl Future<Output = io::Result<Option<Event>>> + Send + 'static,
    ) {
        let events = self.clone();
        tokio::spawn(async move {
            if let Some(event) = work.await.unwrap_or_else(|error| Some(Event::Failed(error))) {
                events.send(event);
            }
        });
    }
}

/// The node's resources, through which replicas start their effects.
pub struct Context {
    pub environment: Environment,
    pub node_id: NodeId,
    pub events: EventSender,
    pub store: Arc<dyn Store>,
    pub select_state_machine: StateMachineSelector,
    pub shared_log: SharedLog,
    pub transport: Transport,
    pub apply_pool: ApplyPool,
    pub snapshot_sender: Arc<SnapshotSender>,
}

impl Context {
    pub fn start_queries(&self, group_id: RaftGroupId, calls: Vec<Call>) {
        let (store, state_machine) = (self.store.clone(), (self.select_state_machine)(group_id));
        let run = move || run_queries(&*store, group_id, state_machine, calls);
        self.environment.system.spawn_blocking(Box::new(run));
    }

    pub fn start_fetch(&self, group_id: RaftGroupId, request: FetchRequest) {
        let shared_log = self.shared_log.clone();
        self.events.spawn_critical(async move {
            let entries = shared_log.fetch_entries(request.first_index, &request.positions).await?;
            Ok(Some(Event::Group(group_id, GroupEvent::EntriesFetched(entries, request.context))))
        });
    }

    fn start_snapshot_transfer(&self, group_id: RaftGroupId, request: Message) {
        let sender = self.snapshot_sender.clone();
        let address =
            self.transport.addresses.get(&NodeId(request.to)).cloned().unwrap_or_default();
        self.events.spawn_critical(async move {
            let status = match sender.send_snapshot(group_id, &request, &address).await {
                Ok(()) => SnapshotStatus::Finish,
                Err(error) => {
                    tracing::warn!(group_id = group_id.0, address, %error, "snapshot transfer failed");
                    SnapshotStatus::Failure
                }
            };
            Ok(Some(Event::Group(group_id, GroupEvent::SnapshotSent(request.to, status))))
        });
    }

    fn update_peer(&mut self, peer: Peer) {
        if self.transport.addresses.get(&peer.node_id) == Some(&peer.address) {
            return;
        }
        self.transport.addresses.insert(peer.node_id, peer.address.clone());
        let (environment, store) = (self.environment.clone(), self.store.clone());
        self.events.spawn_critical(async move {
            write_durably(&environment, store, vec![encode_peer(&peer)]).await?;
            Ok(None)
        });
    }
}

pub async fn write_durably(
    environment: &Environment,
    store: Arc<dyn Store>,
    mutations: Vec<Mutation>,
) -> io::Result<()> {
    environment.run_blocking(move || store.write(mutations).and_then(|()| store.flush())).await
}

pub struct Driver {
    pub context: Context,
    pub replicas: BTreeMap<RaftGroupId, Replica>,
    /// The groups that had an event in this iteration.
    pub active_groups: BTreeSet<RaftGroupId>,
    /// The log files whose removal has not started.
    pub log_file_ids: RangeInclusive<u64>,
    pub retained_log_file_count: u64,
}

impl Driver {
    /// Runs until the log or the store fails.
    pub async fn run(mut self, mut receiver: UnboundedReceiver<Event>) -> io::Error {
        let mut ticker = tokio::time::interval(TICK_INTERVAL);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut events = Vec::new();
        loop {
            tokio::select! {
                biased;
                _ = ticker.tick() => self.tick(),
                _ = receiver.recv_many(&mut events, MAX_EVENTS_PER_ITERATION) => {}
            }
            if let Err(error) = events.drain(..).try_for_each(|event| self.handle_event(event)) {
                return error;
            }
            while let Some(group_id) = self.active_groups.pop_first() {
                if let Some(replica) = self.replicas.get_mut(&group_id) {
                    replica.advance(&mut self.context);
                }
            }
            self.context.transport.send_frames();
            for (group_id, request) in std::mem::take(&mut self.context.transport.snapshot_requests)
            {
                self.context.start_snapshot_transfer(group_id, request);
            }
        }
    }

    fn tick(&mut self) {
        self.replicas.values_mut().for_each(|replica| replica.tick(&self.context));
        self.active_groups.extend(self.replicas.keys());
        self.start_log_truncation();
    }

    fn handle_event(&mut self, event: Event) -> io::Result<()> {
        match event {
            Event::Call(group_id, operation, call) => {
                self.active_groups.insert(group_id);
                match self.replicas.get_mut(&group_id) {
                    Some(replica) => replica.accept_call(operation, call),
                    None => call.complete(Err(GroupError::NotLeader { leader_id: None })),
                }
            }
            Event::Messages(batch) => self.step_messages(batch),
            Event::Group(group_id, event) => {
                if let GroupEvent::Synced(position) = event {
                    self.log_file_ids = *self.log_file_ids.start()..=position.file_id;
                }
                self.active_groups.insert(group_id);
                if let Some(replica) = self.replicas.get_mut(&group_id) {
                    replica.handle_event(&self.context, event);
                }
            }
            Event::ReplicaCreated(group_id, meta) => {
                let mut log = ReplicaLog::default();
                reconcile_with_store(group_id, &mut log, &meta)?;
                self.replicas.insert(group_id, Replica::new(&self.context, group_id, log)?);
            }
            Event::UpdatePeer(peer) => self.context.update_peer(peer),
            Event::SetThrottle(target, settings) => {
                for (group_id, replica) in &mut self.replicas {
                    if target.is_none_or(|target| target == *group_id) {
                        replica.set_throttle(settings);
                    }
                }
            }
            Event::GetStatus(sender) => {
                let replicas = self.replicas.values().map(Replica::get_status).collect();
                drop(sender.send(NodeStatus { node_id: self.context.node_id, replicas }));
            }
            Event::StoreFlushed { end_file_id } => self.finish_log_truncation(end_file_id),
            Event::Failed(error) => return Err(error),
        }
        Ok(())
    }

    fn step_messages(&mut self, MessageBatch { sender, recipient_id, messages }: MessageBatch) {
        // A wiped node has a new ID at its old address.
        if recipient_id != self.context.node_id {
            return;
        }
        for (group_id, message) in messages {
            if let Some(replica) = self.replicas.get_mut(&group_id)
                && let Some(message) = message.into_message(sender.node_id.0, recipient_id.0)
            {
                replica.step_message(message);
                self.active_groups.insert(group_id);
            }
        }
        self.context.update_peer(sender);
    }

    /// Flushes the store if there are log files beyond the retention whose entries are all applied.
    fn start_log_truncation(&mut self) {
        let (first_file_id, last_file_id) = self.log_file_ids.clone().into_inner();
        let unapplied_file_ids = self
            .replicas
            .values()
            .filter_map(|replica| replica.log().get_first_unapplied_file_id());
        let end_file_id = unapplied_file_ids
            .fold(last_file_id.saturating_sub(self.retained_log_file_count), u64::min);
        if end_file_id > first_file_id {
            self.log_file_ids = end_file_id..=last_file_id;
            let (environment, store) =
                (self.context.environment.clone(), self.context.store.clone());
            self.context.events.spawn_critical(async move {
                environment.run_blocking(move || store.flush()).await?;
                Ok(Some(Event::StoreFlushed { end_file_id }))
            });
        }
    }

    /// Restates every group's state in the current file, and then removes the old files.
    fn finish_log_truncation(&mut self, end_file_id: u64) {
        let shared_log = self.context.shared_log.clone();
        let mut checkpoints = Vec::new();
        for (group_id, replica) in &mut self.replicas {
            replica.log_mut().truncate_files_below(end_file_id);
            checkpoints.push(shared_log.writer.append_and_wait(encode_record(
                *group_id,
                replica.log(),
                Vec::new(),
            )));
        }
        self.context.events.spawn_critical(async move {
            futures::future::try_join_all(checkpoints).await.map_err(io::Error::other)?;
            shared_log.remove_files_below(end_file_id).await?;
            Ok(None)
        });
    }
}
