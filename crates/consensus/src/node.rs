//! Starts a consensus node, and admits requests to its driver.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use groupstore_commit_log::Disk;
use groupstore_rpc::{Client, Request, Responder, Router};
use groupstore_runtime::Environment;
use tokio::sync::{Mutex, Semaphore, mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::apply::ApplyPool;
use crate::driver::{Context, Driver, Event, EventSender, GroupEvent, write_durably};
use crate::keyspace::{GroupMeta, encode_peer, load_address_book};
use crate::proposals::Call;
use crate::protocol::{CreateReplicas, Execute, GetStatus, GroupError, NodeStatus, Peer};
use crate::replica::Replica;
use crate::shared_log::SharedLog;
use crate::snapshot::{SnapshotChunk, SnapshotSender};
use crate::store::Store;
use crate::transport::{Deliver, Transport};
use crate::wire::{EntryId, Membership};
use crate::{MAX_GROUP_COUNT, RaftGroupId, ReplicaThrottle, StateMachineSelector};

/// The bound on one group's unanswered commands, and separately on its unanswered queries.
const MAX_QUEUED_BYTES: usize = 8 << 20;
/// What a call is charged besides its input.
const CALL_OVERHEAD_BYTES: u32 = 256;

#[derive(Debug, Clone, Copy)]
pub struct NodeOptions {
    pub max_log_file_bytes: u64,
    /// A follower that lags by more than this many sealed log files needs a snapshot.
    pub retained_log_file_count: u64,
    pub apply_worker_count: usize,
}

impl Default for NodeOptions {
    fn default() -> Self {
        Self { max_log_file_bytes: 128 << 20, retained_log_file_count: 8, apply_worker_count: 4 }
    }
}

pub struct NodeResources {
    pub client: Client,
    /// This node's identity and advertised address.
    pub local: Peer,
    pub log_disk: Arc<dyn Disk>,
    pub store: Arc<dyn Store>,
    pub select_state_machine: StateMachineSelector,
}

pub struct ConsensusNode {
    environment: Environment,
    store: Arc<dyn Store>,
    events: EventSender,
    /// Indexed by group ID and operation.
    queue_budgets: Vec<[Arc<Semaphore>; 2]>,
    creation_lock: Mutex<()>,
}

impl ConsensusNode {
    /// Recovers the node's replicas and starts its driver. The returned task ends only when the
    /// log or the store fails, and the process must then exit.
    pub async fn start(
        resources: NodeResources,
        options: NodeOptions,
    ) -> io::Result<(Arc<Self>, JoinHandle<io::Error>)> {
        let NodeResources { client, local, log_disk, store, select_state_machine } = resources;
        let environment = client.environment().clone();
        let metas = GroupMeta::load_all(&*store)?;
        let recovered = SharedLog::recover(log_disk, &metas, options.max_log_file_bytes).await?;

        let (sender, receiver) = mpsc::unbounded_channel();
        let events = EventSender(sender);
        let context = Context {
            environment: environment.clone(),
            node_id: local.node_id,
            events: events.clone(),
            store: store.clone(),
            select_state_machine,
            shared_log: recovered.shared_log,
            transport: Transport::new(client.clone(), local, load_address_book(&*store)?),
            apply_pool: ApplyPool::start(
                &environment,
                store.clone(),
                select_state_machine,
                events.clone(),
                options.apply_worker_count,
            ),
            snapshot_sender: Arc::new(SnapshotSender::new(client, store.clone())),
        };
        let open_replica = |(group_id, log)| Ok((group_id, Replica::new(&context, group_id, log)?));
        let driver = Driver {
            replicas: recovered.groups.into_iter().map(open_replica).collect::<io::Result<_>>()?,
            context,
            active_groups: BTreeSet::new(),
            log_file_ids: recovered.file_ids,
            retained_log_file_count: options.retained_log_file_count,
        };
        let create_budget = |_| Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
        let queue_budgets =
            (0..MAX_GROUP_COUNT).map(|_| std::array::from_fn(create_budget)).collect();
        let node =
            Self { environment, store, events, queue_budgets, creation_lock: Mutex::default() };
        Ok((Arc::new(node), tokio::spawn(driver.run(receiver))))
    }

    pub fn add_handlers(self: &Arc<Self>, router: &mut Router) {
        let node = self.clone();
        router.add_handler(move |request, responder| node.admit_call(request, responder));
        self.add_delivery_handler::<true>(router);
        self.add_delivery_handler::<false>(router);
        let events = self.events.clone();
        router.add_handler(move |Request::<SnapshotChunk> { message, .. }, responder| {
            events.send(Event::Group(
                message.group_id,
                GroupEvent::SnapshotChunk(Box::new(message), responder),
            ));
        });
        router.add_async_handler(self, |node, request: Request<CreateReplicas>| async move {
            node.create_replicas(request.message).await;
        });
        router.add_async_handler(self, |node, _: Request<GetStatus>| async move {
            node.get_status().await
        });
    }

    fn add_delivery_handler<const IS_DATA: bool>(&self, router: &mut Router) {
        let events = self.events.clone();
        router.add_handler(move |request: Request<Deliver<IS_DATA>>, _| {
            events.send(Event::Messages(request.message.0))
        });
    }

    fn admit_call(&self, request: Request<Execute>, responder: Responder<Execute>) {
        let Request { message: Execute { group_id, operation }, payload: input, deadline } =
            request;
        let Some(budgets) = self.queue_budgets.get(usize::from(group_id.0)) else {
            return responder.respond(&Err(GroupError::NotLeader { leader_id: None }));
        };
        let cost = input.len() as u32 + CALL_OVERHEAD_BYTES;
        let Ok(permit) = budgets[operation as usize].clone().try_acquire_many_owned(cost) else {
            return responder.respond(&Err(GroupError::QueueFull));
        };
        let call =
            Call { input, received_at: Instant::now(), deadline, responder, _queue_permit: permit };
        self.events.send(Event::Call(group_id, operation, call));
    }

    /// Never returns if the node has failed.
    pub async fn get_status(&self) -> NodeStatus {
        let (sender, receiver) = oneshot::channel();
        self.events.send(Event::GetStatus(sender));
        match receiver.await {
            Ok(status) => status,
            Err(_) => std::future::pending().await,
        }
    }

    /// Never returns if the node has failed.
    pub async fn create_replicas(&self, request: CreateReplicas) {
        let _creation = self.creation_lock.lock().await;
        let existing = self.get_status().await.replicas;
        let mut mutations: Vec<_> = request.peers.iter().map(encode_peer).collect();
        let mut events: Vec<_> = request.peers.into_iter().map(Event::UpdatePeer).collect();
        for (group_id, voters) in request.groups {
            if existing.iter().all(|replica| replica.group_id != group_id) {
                let voters = voters.iter().map(|node_id| node_id.0).collect();
                // The initial membership is in no log entry. Starting after index 1 makes a
                // replica that is added later receive it in a snapshot.
                let meta = GroupMeta {
                    applied: EntryId { index: 1, term: 1 },
                    membership: Membership { voters, learners: Vec::new() },
                    ..GroupMeta::default()
                };
                mutations.push(meta.to_mutation(group_id));
                events.push(Event::ReplicaCreated(group_id, meta));
            }
        }
        match write_durably(&self.environment, self.store.clone(), mutations).await {
            Ok(()) => events.into_iter().for_each(|event| self.events.send(event)),
            Err(error) => self.events.send(Event::Failed(error)),
        }
        self.get_status().await;
    }

    pub fn update_peer(&self, peer: Peer) {
        self.events.send(Event::UpdatePeer(peer));
    }

    /// Throttles one replica, or all of them if `group_id` is `None`.
    pub fn set_throttle(&self, group_id: Option<RaftGroupId>, settings: ReplicaThrottle) {
        self.events.send(Event::SetThrottle(group_id, settings));
    }
}
