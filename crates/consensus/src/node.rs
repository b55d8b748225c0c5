//! Starts a consensus node, and admits requests to its driver.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use groupstore_commit_log::Disk;
use groupstore_rpc::{Client, Method, Request, Responder, Router};
use groupstore_runtime::Environment;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::apply::ApplyPool;
use crate::driver::{Context, Driver, Event, EventSender, GroupEvent, TICK_INTERVAL};
use crate::keyspace::{GroupMeta, load_address_book};
use crate::memory::{GroupQuota, MemoryPool};
use crate::proposals::Call;
use crate::protocol::{
    CreateReplicas, DeclareIntact, DestroyReplica, Execute, FindLeader, ForceMembership, GetStatus,
    GroupError, NodeStatus, Peer,
};
use crate::queries::QueryRunner;
use crate::recovery::{ExportService, ImportRows, InitialState, ReadExport};
use crate::replica::Replica;
use crate::shared_log::SharedLog;
use crate::snapshot::{ChunkId, SnapshotChunk, SnapshotSender};
use crate::store::Store;
use crate::transport::{Deliver, Transport};
use crate::{MAX_GROUP_COUNT, RaftGroupId, ReplicaThrottle, StateMachineSelector};

const HAND_OFF_TIMEOUT: Duration = Duration::from_secs(2);
/// What a call is charged besides its input.
const CALL_OVERHEAD_BYTES: usize = 256;

#[derive(Debug, Clone, Copy)]
pub struct NodeOptions {
    /// At most 2 GiB.
    pub max_log_file_bytes: u64,
    /// A follower that lags by more than this many sealed log files needs a snapshot.
    pub retained_log_file_count: u64,
    /// An upper bound. Workers start as the backlog grows.
    pub apply_worker_count: usize,
    /// The capacity of each of the node's [`Self::POOL_COUNT`] memory pools.
    pub pool_bytes: usize,
}

impl NodeOptions {
    /// Commands, queries, cached log entries, their log records, their store writes, unsent
    /// messages, and the file offsets of older entries.
    pub const POOL_COUNT: usize = 7;
}

impl Default for NodeOptions {
    fn default() -> Self {
        Self {
            max_log_file_bytes: 128 << 20,
            retained_log_file_count: 8,
            apply_worker_count: 16,
            pool_bytes: 64 << 20,
        }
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
    exports: Arc<ExportService>,
    events: EventSender,
    /// Indexed by group ID and `Operation::is_write`.
    queue_quotas: Vec<[Arc<GroupQuota>; 2]>,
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
            shared_log: recovered.shared_log,
            transport: Transport::new(
                client.clone(),
                local,
                load_address_book(&*store)?,
                options.pool_bytes,
            ),
            apply_pool: ApplyPool::new(
                &environment,
                &store,
                select_state_machine,
                &events,
                options.apply_worker_count,
            ),
            snapshot_sender: Arc::new(SnapshotSender::new(client, store.clone())),
            queries: QueryRunner::new(&store, select_state_machine),
            log_memory: MemoryPool::new(options.pool_bytes),
            max_released_bytes: 0,
            disk_delay: Duration::ZERO,
            leader_count: 0,
            is_stopping: false,
        };
        let driver = Driver::new(
            context,
            recovered.groups,
            recovered.file_ids,
            options.retained_log_file_count,
        )?;
        let exports = ExportService::start(environment.clone(), store);
        let pools = std::array::from_fn(|_| MemoryPool::new(options.pool_bytes));
        let create_quotas = |_| pools.each_ref().map(MemoryPool::create_quota);
        let queue_quotas = (0..MAX_GROUP_COUNT).map(create_quotas).collect();
        let node =
            Self { environment, exports, events, queue_quotas, creation_lock: Mutex::default() };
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
        router.add_async_handler(self, |node, request: Request<ImportRows>| async move {
            node.import_rows(request.message).await
        });
        router.add_async_handler(self, |node, request: Request<DestroyReplica>| async move {
            node.ask_driver(|driver, sender| driver.destroy_replica(request.message, sender))
                .await
                .is_some()
        });
        router.add_async_handler(
            &self.exports,
            |exports, request: Request<ReadExport>| async move {
                exports.read_page(request.message).await.map_err(|error| error.to_string())
            },
        );
        self.add_driver_handler(router, |driver, GetStatus| driver.get_status());
        self.add_driver_handler(router, |driver, FindLeader { group_id }| {
            driver.find_leader(group_id)
        });
        self.add_driver_handler(router, |driver, DeclareIntact { group_id }| {
            driver.select_replicas(group_id).for_each(Replica::declare_intact)
        });
        self.add_driver_handler(router, |driver, ForceMembership { group_id, voters }| {
            driver
                .replicas
                .get_mut(&group_id)
                .is_some_and(|replica| replica.force_membership(voters))
        });
    }

    fn add_driver_handler<M: Method>(
        &self,
        router: &mut Router,
        handler: fn(&mut Driver, M) -> M::Response,
    ) {
        let events = self.events.clone();
        router.add_handler(move |request: Request<M>, responder| {
            events.send(Event::from_task(move |driver| {
                responder.respond(&handler(driver, request.message))
            }));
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
        let Some(quotas) = self.queue_quotas.get(usize::from(group_id.0)) else {
            return responder.respond(&Err(GroupError::NotLeader));
        };
        let quota = &quotas[usize::from(operation.is_write())];
        let Some(memory) = quota.try_reserve(input.len() + CALL_OVERHEAD_BYTES) else {
            return responder.respond(&Err(GroupError::QueueFull));
        };
        let call = Call {
            operation,
            // The original keeps the connection's whole read buffer allocated.
            input: Bytes::copy_from_slice(&input),
            received_at: Instant::now(),
            deadline,
            responder,
            _memory: memory,
        };
        self.events.send(Event::Call(group_id, call));
    }

    /// Returns `None` if `task` drops the sender, or the node has failed.
    async fn ask_driver<T: Send + 'static>(
        &self,
        task: impl FnOnce(&mut Driver, oneshot::Sender<T>) + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        self.events.send(Event::from_task(|driver| task(driver, sender)));
        receiver.await.ok()
    }

    /// Never returns if the node has failed.
    async fn run_on_driver<T: Send + 'static>(
        &self,
        task: impl FnOnce(&mut Driver) -> T + Send + 'static,
    ) -> T {
        match self.ask_driver(|driver, sender| drop(sender.send(task(driver)))).await {
            Some(output) => output,
            None => std::future::pending().await,
        }
    }

    /// Never returns if the node has failed.
    pub async fn get_status(&self) -> NodeStatus {
        self.run_on_driver(|driver| driver.get_status()).await
    }

    /// Never returns if the node has failed.
    pub async fn create_replicas(&self, request: CreateReplicas) {
        // A concurrent request would skip the groups of this one before they are durable.
        let _creation = self.creation_lock.lock().await;
        request.peers.into_iter().for_each(|peer| self.update_peer(peer));
        let create_replica = |(group_id, voters)| {
            self.import_rows(ImportRows {
                group_id,
                chunk_id: ChunkId::generate(&self.environment),
                rows: Vec::new(),
                initial_state: Some(InitialState { voters, elapsed_ms: 0 }),
            })
        };
        join_all(request.groups.into_iter().map(create_replica)).await;
        self.run_on_driver(|_| ()).await;
    }

    async fn import_rows(&self, request: ImportRows) -> bool {
        self.ask_driver(|driver, sender| driver.import_rows(request, sender)).await.is_some()
    }

    /// Prepares for a shutdown: transfers every leadership that another node can take, and never
    /// campaigns again. Returns within two seconds.
    pub async fn hand_off_leadership(&self) {
        let request_hand_off = |driver: &mut Driver| {
            driver.context.is_stopping = true;
            driver.replicas.values().any(Replica::has_transferable_leadership)
        };
        let hand_off = async {
            while self.run_on_driver(request_hand_off).await {
                sleep(TICK_INTERVAL).await;
            }
            // Lets the redirections of the last requests reach their clients.
            sleep(2 * TICK_INTERVAL).await;
        };
        if timeout(HAND_OFF_TIMEOUT, hand_off).await.is_err() {
            tracing::warn!(timeout = ?HAND_OFF_TIMEOUT, "some leaderships were not transferred");
        }
    }

    pub fn update_peer(&self, peer: Peer) {
        self.events.send(Event::from_task(|driver| driver.context.update_peer(peer)));
    }

    /// Throttles one replica, or all of them if `group_id` is `None`.
    pub fn set_throttle(&self, group_id: Option<RaftGroupId>, settings: ReplicaThrottle) {
        self.events.send(Event::from_task(move |driver| {
            driver.select_replicas(group_id).for_each(|replica| replica.set_throttle(settings))
        }));
    }
}
