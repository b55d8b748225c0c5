//! Starts a consensus node, and admits requests to its driver.

mod call_filters;
mod log_upkeep;
mod process_file;
mod rebuild;
mod store_passes;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use groupstore_commit_log::Disk;
use groupstore_rpc::{Client, Method, Request, Responder, Router};
use groupstore_types::NodeId;
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

pub use self::call_filters::CallFilter;
use self::call_filters::CallFilters;
pub use self::store_passes::{HookStatus, PassHook, StorePasses};
use crate::apply::ApplyPool;
use crate::change_log::ChangeLog;
use crate::context::Context;
pub use crate::driver::NodeCondition;
use crate::driver::{Driver, DriverHandle, LogFiles, add_watch_handler};
use crate::events::{Event, EventSender, RaftGroupEvent};
use crate::inbox::CallInbox;
use crate::keyspace::{RaftGroupMeta, load_address_book};
use crate::log_disk::LogDisk;
use crate::log_times::LogTimes;
use crate::memory::{MemoryPool, ReplicaQuota};
use crate::peers::Peers;
use crate::proposals::Call;
use crate::protocol::{
    CreateReplicas, DeclareIntact, DestroyReplica, Execute, FindLeader, ForceMembership,
    GetEntryTerm, GetStatus, NodeStatus, Operation, Peer, RaftGroupError, ReportUnreachable,
};
use crate::queries::QueryRunner;
use crate::recovery::{ExportService, ImportRows, InitialState, ReadExport};
use crate::replica::Replica;
use crate::shared_log::SharedLog;
use crate::snapshot::{ChunkId, SnapshotChunk, SnapshotSender};
use crate::space::SpaceBudget;
use crate::store::Store;
use crate::transport::{Deliver, Transport};
use crate::{
    MAX_RAFT_GROUP_COUNT, RaftGroupId, ReplicaThrottle, StateMachineSelector, TICK_INTERVAL,
};

const HAND_OFF_TIMEOUT: Duration = Duration::from_secs(2);
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(5);
const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// What a call is charged besides its input.
const CALL_OVERHEAD_BYTES: usize = 256;

#[derive(Debug, Clone, Copy)]
pub struct NodeOptions {
    /// At most 2 GiB. Files are shorter on a disk that holds fewer than 64 of them.
    pub max_log_file_bytes: u64,
    /// The number of sealed log files that are kept although no follower lags.
    pub retained_log_file_count: u64,
    /// The log is kept for this long for a node that is down, as far as its disk allows.
    pub max_absence: Duration,
    /// A log record is removed between one and two of these periods after it was written, at most.
    pub max_log_age: Duration,
    /// A node whose oldest I/O is this old reports a hung disk.
    pub disk_timeout: Duration,
    /// An upper bound for the leaders' workers, and for the followers'. Workers start as the backlog grows.
    pub apply_worker_count: usize,
    /// The capacity of each of the node's [`Self::POOL_COUNT`] memory pools, except the next one.
    pub pool_bytes: usize,
    /// The capacity of the pool of unsent messages, which the node's peers share equally.
    pub max_unsent_bytes: usize,
    /// The capacity of the [`ChangeLog`].
    pub max_change_log_bytes: usize,
    /// Whether the replicas that exist at the start record [`LogTimes`], until the caller stops that.
    pub records_log_times: bool,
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
            max_absence: Duration::from_secs(600),
            max_log_age: Duration::from_secs(3600),
            disk_timeout: Duration::from_secs(30),
            apply_worker_count: 16,
            pool_bytes: 64 << 20,
            max_unsent_bytes: 64 << 20,
            max_change_log_bytes: 32 << 20,
            records_log_times: false,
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

struct QueueQuotas {
    commands: Arc<ReplicaQuota>,
    queries: Arc<ReplicaQuota>,
}

pub struct ConsensusNode {
    client: Client,
    node_id: NodeId,
    driver: DriverHandle,
    shared_log: SharedLog,
    /// Set while a damaged node checks whether its Raft groups keep a majority without it, and
    /// after they do.
    is_leaving: AtomicBool,
    exports: Arc<ExportService>,
    change_log: Arc<ChangeLog>,
    log_times: Arc<LogTimes>,
    events: EventSender,
    inbox: Arc<CallInbox>,
    /// Indexed by Raft group ID.
    queue_quotas: Vec<QueueQuotas>,
    /// Merged queries that wait for a degraded group must not fill another group's queue.
    merged_query_quota: Arc<ReplicaQuota>,
    creation_lock: Mutex<()>,
    call_filters: CallFilters,
}

impl ConsensusNode {
    /// Recovers the node's replicas and starts its driver. The returned task ends only when the
    /// log or the store fails, and the process must then exit.
    pub async fn start(
        resources: NodeResources,
        options: NodeOptions,
    ) -> io::Result<(Arc<Self>, JoinHandle<io::Error>)> {
        Self::start_with_reported_voters(resources, options, BTreeMap::new()).await
    }

    /// Like [`Self::start`]. A replica that is the only voter according to its disk also waits for
    /// the answers of its group's `reported_voters`, which may have replaced it.
    pub async fn start_with_reported_voters(
        resources: NodeResources,
        options: NodeOptions,
        reported_voters: BTreeMap<RaftGroupId, Vec<Peer>>,
    ) -> io::Result<(Arc<Self>, JoinHandle<io::Error>)> {
        let NodeResources { client, local, log_disk, store, select_state_machine } = resources;
        let environment = client.environment().clone();
        let metas = RaftGroupMeta::load_all(&*store)?;
        let processes = process_file::load_process_table(&*log_disk).await;
        let log_disk = Arc::new(LogDisk(log_disk));
        let budget = SpaceBudget::new(log_disk.get_space().await?, options.max_log_file_bytes);
        let recovered = SharedLog::recover(log_disk.clone(), &metas, budget.log_file_bytes).await?;
        let node_id = local.node_id;

        let (sender, receiver) = mpsc::unbounded_channel();
        let events = EventSender(sender);
        let change_log = Arc::new(ChangeLog::new(options.max_change_log_bytes));
        let recorded_ids = metas.keys().copied().filter(|_| options.records_log_times);
        let log_times = Arc::new(LogTimes::new(recorded_ids));
        let context = Context {
            environment: environment.clone(),
            node_id,
            events: events.clone(),
            store: store.clone(),
            shared_log: recovered.shared_log.clone(),
            transport: Transport::new(
                client.clone(),
                local,
                load_address_book(&*store)?,
                processes,
                options.max_unsent_bytes,
            ),
            peers: Peers::default(),
            is_epoch_outdated: true,
            tick_count: 0,
            apply_pool: ApplyPool::new(
                &environment,
                &store,
                &change_log,
                &log_times,
                select_state_machine,
                &events,
                options.apply_worker_count,
            ),
            snapshot_sender: Arc::new(SnapshotSender::new(client.clone(), store.clone())),
            queries: QueryRunner::new(&store, select_state_machine),
            log_memory: MemoryPool::new(options.pool_bytes),
            max_released_bytes: 0,
            disk_delay: Duration::ZERO,
            link_delay: Duration::ZERO,
            budget,
            clock_correction_ms: 0,
            is_degraded: false,
            leader_count: 0,
            accepted_offers: BTreeMap::new(),
            is_stopping: false,
        };
        let log_files = LogFiles {
            first_id: *recovered.file_ids.start(),
            open_id: *recovered.file_ids.end(),
            last_offsets: recovered.last_offsets,
            retained_count: options.retained_log_file_count,
            discarded_id: 0,
            max_absence: options.max_absence,
            held_until: Instant::now(),
            flush_start: None,
        };
        let inbox = Arc::<CallInbox>::default();
        let mut driver =
            Driver::new(context, inbox.clone(), recovered.groups, log_files, options.disk_timeout)?;
        for (group_id, voters) in reported_voters {
            if let Some(replica) = driver.replicas.activate(group_id) {
                replica.require_answers(&mut driver.context, voters);
            }
        }
        let exports = ExportService::start(environment, store);
        let command_pool = MemoryPool::new(options.pool_bytes);
        let query_pool = MemoryPool::new(options.pool_bytes);
        let create_quotas = |_| QueueQuotas {
            commands: command_pool.create_quota(),
            queries: query_pool.create_quota(),
        };
        let queue_quotas = (0..MAX_RAFT_GROUP_COUNT).map(create_quotas).collect();
        let (task_sender, tasks) = mpsc::unbounded_channel();
        let node = Arc::new(Self {
            client,
            node_id,
            driver: DriverHandle(task_sender),
            shared_log: recovered.shared_log,
            is_leaving: AtomicBool::new(false),
            exports,
            change_log,
            log_times,
            events,
            inbox,
            queue_quotas,
            merged_query_quota: query_pool.create_quota(),
            creation_lock: Mutex::default(),
            call_filters: CallFilters::default(),
        });
        tokio::spawn(node.clone().save_process_tables(log_disk.0.clone()));
        tokio::spawn(node.clone().track_free_space(log_disk));
        tokio::spawn(node.clone().expire_log_files(options.max_log_age.max(options.max_absence)));
        tokio::spawn(node.clone().stop_when_damaged());
        Ok((node, tokio::spawn(driver.run(receiver, tasks))))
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
                RaftGroupEvent::SnapshotChunk(Box::new(message), responder),
            ));
        });
        router.add_async_handler(self, |node, request: Request<CreateReplicas>| async move {
            node.create_replicas(request.message).await;
        });
        router.add_async_handler(self, |node, request: Request<ImportRows>| async move {
            node.import_rows(request.message).await
        });
        router.add_async_handler(self, |node, request: Request<DestroyReplica>| async move {
            node.driver
                .request_answer(|driver, sender| driver.destroy_replica(request.message, sender))
                .await
                .is_some()
        });
        router.add_async_handler(self, |node, request: Request<ReadExport>| async move {
            node.exports.read_page(request.message).await.map_err(|error| {
                node.events.report_if_corrupt(&error);
                error.to_string()
            })
        });
        self.add_rebuild_handler(router);
        self.add_driver_handler(router, |driver, GetStatus| driver.get_status());
        self.add_driver_handler(router, |driver, GetEntryTerm { group_id, index }| {
            driver.replicas.activate(group_id)?.find_entry_term(index)
        });
        let driver = self.driver.clone();
        router.add_handler(move |request: Request<FindLeader>, responder| {
            driver.submit_task(|driver| driver.accept_leader_request(request.message, responder));
        });
        add_watch_handler(router);
        self.add_driver_handler(router, |driver, ReportUnreachable { node_ids }| {
            driver.context.transport.links.record_unreachable(node_ids)
        });
        self.add_driver_handler(router, |driver, DeclareIntact { group_id }| {
            driver.select_replicas(group_id).for_each(Replica::declare_intact)
        });
        self.add_driver_handler(router, |driver, ForceMembership { group_id, voters, command }| {
            let replica = driver.replicas.activate(group_id);
            replica
                .is_some_and(|replica| replica.force_membership(&driver.context, voters, command))
        });
    }

    fn add_driver_handler<M: Method>(
        &self,
        router: &mut Router,
        handler: fn(&mut Driver, M) -> M::Response,
    ) {
        let driver = self.driver.clone();
        router.add_handler(move |request: Request<M>, responder| {
            driver.submit_task(move |driver| responder.respond(&handler(driver, request.message)));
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
            return responder.respond(&Err(RaftGroupError::NotLeader));
        };
        if let Some(error) = self.call_filters.find_refusal(group_id, operation, &input) {
            return responder.respond(&Err(error));
        }
        let quota = match operation {
            Operation::MergedQuery => &self.merged_query_quota,
            _ if operation.is_write() => &quotas.commands,
            _ => &quotas.queries,
        };
        let Some(memory) = quota.try_reserve(input.len() + CALL_OVERHEAD_BYTES) else {
            return responder.respond(&Err(RaftGroupError::QueueFull));
        };
        let call = Call {
            operation,
            // The original keeps the connection's whole read buffer allocated.
            input: Bytes::copy_from_slice(&input),
            received_at: Instant::now(),
            deadline,
            responder,
            sync_duration_us: self.shared_log.writer.get_last_sync_duration().as_micros() as u32,
            _memory: memory,
        };
        if self.inbox.push_call(group_id, call) {
            self.events.send(Event::Wake);
        }
    }

    /// Never returns if the node has failed.
    pub async fn get_status(&self) -> NodeStatus {
        self.driver.run_task(|driver| driver.get_status()).await
    }

    /// Never returns if the node has failed.
    pub async fn get_condition(&self) -> NodeCondition {
        self.driver.run_task(|driver| driver.condition.clone()).await
    }

    /// Whether some replica has a [`WaitReason`](crate::protocol::WaitReason). Costs nothing per
    /// idle group. Never returns if the node has failed.
    pub async fn has_waiting_replica(&self) -> bool {
        let is_waiting = |replica: &Replica| replica.find_wait_reason().is_some();
        self.driver.run_task(move |driver| driver.replicas.list_awake().any(is_waiting)).await
    }

    /// Never returns if the node has failed.
    pub async fn create_replicas(&self, request: CreateReplicas) {
        // A concurrent request would skip the groups of this one before they are durable.
        let _creation = self.creation_lock.lock().await;
        request.peers.into_iter().for_each(|peer| self.update_peer(peer));
        let create_replica = |(group_id, voters)| {
            self.import_rows(ImportRows {
                group_id,
                chunk_id: ChunkId::generate(self.client.environment()),
                rows: Vec::new(),
                initial_state: Some(InitialState {
                    voters,
                    elapsed_ms: 0,
                    applied: InitialState::FIRST_ENTRY,
                }),
            })
        };
        join_all(request.groups.into_iter().map(create_replica)).await;
        self.driver.run_task(|_| ()).await;
    }

    async fn import_rows(&self, request: ImportRows) -> bool {
        self.driver
            .request_answer(|driver, sender| driver.import_rows(request, sender))
            .await
            .is_some()
    }

    /// Prepares for a shutdown, which must follow: transfers the leaderships, and leaves each
    /// replica's floor with a peer. Returns within seven seconds.
    pub async fn hand_off_leadership(&self) {
        self.transfer_leaderships().await;
        let continue_handovers = |driver: &mut Driver| {
            let replicas = driver.replicas.activate_all();
            replicas
                .map(|replica| usize::from(replica.continue_handover(&mut driver.context)))
                .sum::<usize>()
        };
        let hand_over = async {
            while self.driver.run_task(continue_handovers).await > 0 {
                sleep(HANDOVER_POLL_INTERVAL).await;
            }
        };
        timeout(HANDOVER_TIMEOUT, hand_over).await.ok();
        let is_incomplete = self.driver.request_answer(|driver, sender| {
            sender.send(driver.replicas.list_all().any(Replica::is_handover_incomplete)).ok();
        });
        if is_incomplete.await.unwrap_or(true) {
            tracing::warn!("after its restart, this node needs all other replicas of some shards");
        }
    }

    /// Transfers every leadership that another node can take, and never campaigns again.
    async fn transfer_leaderships(&self) {
        let request_hand_off = |driver: &mut Driver| {
            driver.context.is_epoch_outdated |=
                !std::mem::replace(&mut driver.context.is_stopping, true);
            driver.replicas.list_all().any(Replica::has_transferable_leadership)
        };
        let hand_off = async {
            while self.driver.run_task(request_hand_off).await {
                sleep(TICK_INTERVAL).await;
            }
            // Lets the redirections of the last requests reach their clients.
            sleep(2 * TICK_INTERVAL).await;
        };
        if timeout(HAND_OFF_TIMEOUT, hand_off).await.is_err() {
            tracing::warn!(timeout = ?HAND_OFF_TIMEOUT, "some leaderships were not transferred");
        }
    }

    pub fn change_log(&self) -> &ChangeLog {
        &self.change_log
    }

    pub fn log_times(&self) -> &LogTimes {
        &self.log_times
    }

    /// Refuses the commands and queries of the group that `filter` selects, or with `None` no longer.
    pub fn set_call_filter(&self, group_id: RaftGroupId, filter: Option<CallFilter>) {
        self.call_filters.set_filter(group_id, filter);
    }

    pub fn update_peer(&self, peer: Peer) {
        self.driver.submit_task(|driver| driver.context.update_peer(peer));
    }

    /// Throttles one replica, or all of them if `group_id` is `None`.
    pub fn set_throttle(&self, group_id: Option<RaftGroupId>, settings: ReplicaThrottle) {
        self.driver.submit_task(move |driver| {
            driver.select_replicas(group_id).for_each(|replica| replica.set_throttle(settings))
        });
    }
}
