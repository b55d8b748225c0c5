//! Index nodes, some storage nodes, and a client that performs the steps of a PUT separately.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use groupstore_archive::{Archiver, serve_until_restored};
use groupstore_blob::{BlobClient, ClusterKeys};
use groupstore_commit_log::Disk;
use groupstore_consensus::protocol::Peer;
use groupstore_consensus::store::MemoryStore;
use groupstore_consensus::{ConsensusNode, NodeOptions, NodeResources, StorePasses};
use groupstore_controller::catalog::Credential;
use groupstore_controller::{
    ClusterMap, ClusterSettings, ControllerClient, ControllerService, MapChange, NodeDescriptor,
    Role, ServiceOptions, initialize_cluster, select_state_machine,
};
use groupstore_index::IndexClient;
use groupstore_index::protocol::{Command, Mutation, Outcome};
use groupstore_index::rows::{Content, ObjectValue, RequestIdentity};
use groupstore_maintenance::fsck::{FsckReport, run_fsck};
use groupstore_maintenance::{
    MaintenanceIndex, MaintenanceOptions, MaintenanceStatus, PassTracker, fetch_status,
    request_pass,
};
use groupstore_rpc::{Client, ClusterSecret, Router};
use groupstore_runtime::Environment;
use groupstore_simulation::disk::{DiskCondition, SimulatedDisk};
use groupstore_simulation::network::{Fabric, SimulatedNetwork};
use groupstore_simulation::process::{Process, SimulatedSystem, check_for_panic};
use groupstore_simulation::random::Random;
use groupstore_storage::protocol::ReadFragment;
use groupstore_storage::{ScanMode, VolumeOptions};
use groupstore_storage_node::start_storage_node;
use groupstore_types::{BlobId, BucketId, Chunk, ChunkOwner, DiskId, NodeId, ObjectKey, RequestId};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

const STEP: Duration = Duration::from_millis(1);
/// In simulated time.
const TIMEOUT: Duration = Duration::from_secs(120);
const INDEX_ADDRESSES: [&str; 3] = ["index", "index-1", "index-2"];
pub const MAX_STORAGE_NODE_COUNT: usize = 8;
pub const FIRST_INDEX_HOST_INDEX: usize = MAX_STORAGE_NODE_COUNT;
const CLIENT_HOST_INDEX: usize = FIRST_INDEX_HOST_INDEX + INDEX_ADDRESSES.len();

/// Every test must pass at every seed. `SEED_OFFSET=N cargo test` tries others.
fn read_seed_offset() -> u64 {
    std::env::var("SEED_OFFSET").map_or(0, |text| text.parse().expect("SEED_OFFSET is a number"))
}

pub fn start_deadline() -> Instant {
    Instant::now() + Duration::from_secs(5)
}

/// A body whose fragments are synced.
#[derive(Clone)]
pub struct Body {
    pub owner: ChunkOwner,
    pub chunk: Chunk,
    pub bytes: Vec<u8>,
}

impl Body {
    pub fn has_fragment_on(&self, disk_id: DiskId) -> bool {
        self.chunk.locations.iter().any(|location| location.disk_id == disk_id)
    }

    pub fn to_content(&self) -> Content {
        Content::Inline { blob_id: self.owner.blob_id, chunk: self.chunk.clone() }
    }
}

/// What an index node keeps across restarts.
#[derive(Clone)]
struct IndexDirectory {
    peer: Peer,
    log_disk: SimulatedDisk,
    store: Arc<MemoryStore>,
}

struct IndexHost {
    directory: IndexDirectory,
    process: Option<Process>,
}

/// The simulated processes. Storage node `i` has host index `i`, and node and directory ID `i + 1`.
pub struct Hosts {
    pub options: MaintenanceOptions,
    /// The simulated time after which the test counts as hung.
    pub timeout: Mutex<Duration>,
    shard_count: u16,
    pub disks: Vec<SimulatedDisk>,
    storage_processes: Mutex<Vec<Option<Process>>>,
    /// The errors with which storage nodes failed to start.
    pub start_errors: Arc<Mutex<Vec<String>>>,
    index_hosts: Mutex<Vec<IndexHost>>,
    /// Runs the client's tasks.
    main_process: Mutex<Process>,
    pub fabric: Arc<Mutex<Fabric>>,
    system: Arc<SimulatedSystem>,
    secret: Mutex<Option<ClusterSecret>>,
    shutdown_signals: [Arc<Notify>; MAX_STORAGE_NODE_COUNT],
}

async fn serve_requests(client: Client, address: &str, router: Router) -> anyhow::Result<()> {
    let listener = client.environment().network.listen(address).await?;
    router.serve(listener, client.environment().clone(), client.secret().clone()).await;
    Ok(())
}

async fn run_index_node(
    controller: ControllerClient,
    directory: IndexDirectory,
) -> anyhow::Result<()> {
    let client = controller.rpc_client().clone();
    let IndexDirectory { peer, log_disk, store } = directory;
    let Peer { node_id, address } = peer.clone();
    let resources = NodeResources {
        client: client.clone(),
        local: peer,
        log_disk: Arc::new(log_disk),
        store: store.clone(),
        select_state_machine,
    };
    let options = NodeOptions { records_log_times: true, ..NodeOptions::default() };
    let (consensus, _) = ConsensusNode::start(resources, options).await?;
    let mut router = Router::default();
    consensus.add_handlers(&mut router);
    let archiver =
        Archiver::start(controller.clone(), consensus.clone(), store.clone(), None, &mut router)?;
    let groups = controller.raft_group_client().clone();
    let hooks = vec![archiver.create_pass_hook()];
    StorePasses::start(node_id, consensus.clone(), store, groups, hooks, &mut router)?;
    let down_timeout = Duration::from_secs(1);
    let options = ServiceOptions { down_timeout, repair_delay: TIMEOUT, replace_delay: TIMEOUT };
    let descriptor = NodeDescriptor::new(Role::Index, &address, &address);
    let service = ControllerService::new(controller, consensus, node_id, descriptor, options);
    service.add_handlers(&mut router);
    tokio::spawn(service.run());
    serve_requests(client, &address, router).await
}

impl Hosts {
    fn new(seed: u64, options: MaintenanceOptions) -> Self {
        let random = Random::new(seed + read_seed_offset());
        let mut fabric = Fabric::default();
        fabric.host_names =
            (0..MAX_STORAGE_NODE_COUNT).map(|index| format!("storage-{index}")).collect();
        fabric.host_names.extend(INDEX_ADDRESSES.into_iter().chain(["client"]).map(String::from));
        Self {
            options,
            shard_count: 2,
            disks: (0..MAX_STORAGE_NODE_COUNT)
                .map(|_| SimulatedDisk::new(random.clone()))
                .collect(),
            storage_processes: Mutex::new((0..MAX_STORAGE_NODE_COUNT).map(|_| None).collect()),
            start_errors: Arc::default(),
            index_hosts: Mutex::default(),
            timeout: Mutex::new(TIMEOUT),
            main_process: Mutex::new(Process::start(std::future::pending())),
            secret: Mutex::default(),
            shutdown_signals: Default::default(),
            fabric: Arc::new(Mutex::new(fabric)),
            system: Arc::new(SimulatedSystem { random, unix_time_ms: (1 << 40).into() }),
        }
    }

    fn create_controller_client(&self, host_index: usize) -> ControllerClient {
        let fabric = self.fabric.clone();
        let random = self.system.random.clone();
        let network = Arc::new(SimulatedNetwork { fabric, host_index, random });
        let environment = Environment { network, system: self.system.clone() };
        let secret =
            self.secret.lock().get_or_insert_with(|| ClusterSecret::generate(&environment)).clone();
        let addresses =
            Vec::from_iter(self.list_index_peers().into_iter().map(|peer| peer.address));
        ControllerClient::new(Client::new(environment, secret), &addresses)
    }

    /// Gives the processes that start later a new secret, and returns a client that has it.
    pub fn prepare_restore(&self) -> Client {
        let create_client =
            || self.create_controller_client(CLIENT_HOST_INDEX).rpc_client().clone();
        self.run(async {
            let old_client = create_client();
            let mut secret = old_client.secret().clone();
            secret.prepare_restore(old_client.environment());
            *self.secret.lock() = Some(secret);
            create_client()
        })
    }

    pub fn get_random(&self) -> &Random {
        &self.system.random
    }

    pub fn list_index_peers(&self) -> Vec<Peer> {
        self.index_hosts.lock().iter().map(|host| host.directory.peer.clone()).collect()
    }

    /// Replaces the index nodes, if there are any, with `node_count` empty ones.
    pub fn start_empty_index(&self, node_count: usize) {
        let create_host = |address: &&str| {
            let node_id = NodeId(self.system.random.draw_number(100..1 << 48));
            let directory = IndexDirectory {
                peer: Peer { node_id, address: address.to_string() },
                log_disk: SimulatedDisk::new(self.system.random.clone()),
                store: Arc::default(),
            };
            IndexHost { directory, process: None }
        };
        *self.index_hosts.lock() = INDEX_ADDRESSES[..node_count].iter().map(create_host).collect();
        (0..node_count).for_each(|index| self.start_index_node(index));
    }

    pub fn start_index_node(&self, index: usize) {
        let controller = self.create_controller_client(FIRST_INDEX_HOST_INDEX + index);
        let host = &mut self.index_hosts.lock()[index];
        host.process = Some(Process::start(run_index_node(controller, host.directory.clone())));
    }

    pub fn get_index_store(&self, index: usize) -> Arc<MemoryStore> {
        self.index_hosts.lock()[index].directory.store.clone()
    }

    pub fn stop_index_node(&self, index: usize) {
        self.index_hosts.lock()[index].process = None;
    }

    /// Replaces the index nodes with one empty node, and initializes a cluster on it.
    pub fn create_index(&self, max_data_count: u8) {
        self.start_empty_index(1);
        self.run(self.initialize_cluster(max_data_count)).unwrap();
    }

    async fn initialize_cluster(&self, max_data_count: u8) -> anyhow::Result<()> {
        let client = self.create_controller_client(CLIENT_HOST_INDEX).rpc_client().clone();
        let addresses =
            Vec::from_iter(self.list_index_peers().into_iter().map(|peer| peer.address));
        let settings = ClusterSettings {
            region: "test".into(),
            shard_count: self.shard_count,
            index_replica_count: addresses.len() as u8,
            parity_count: 2,
            max_data_count,
            min_erasure_coded_bytes: 1,
            shard: Default::default(),
        };
        let credential = Credential::generate(client.environment());
        Ok(initialize_cluster(&client, &addresses, settings, credential).await?)
    }

    pub fn start_node(&self, index: usize) {
        let controller = self.create_controller_client(index);
        let options = self.options;
        let id = index as u64 + 1;
        let name = format!("storage-{index}");
        let disks = vec![(id, Arc::new(self.disks[index].clone()) as Arc<dyn Disk>)];
        let shutdown_signal = self.shutdown_signals[index].clone();
        let start_errors = self.start_errors.clone();
        self.storage_processes.lock()[index] = Some(Process::start(async move {
            if controller.rpc_client().secret().is_restore_pending {
                let listener = controller.rpc_client().environment().network.listen(&name).await?;
                serve_until_restored(&controller, &disks, &*listener).await;
            }
            let node = NodeDescriptor::new(Role::Storage, &name, &name);
            let mut router = Router::default();
            let sizes = VolumeOptions { max_group_bytes: 128 << 10, ..Default::default() };
            let node = start_storage_node(
                &controller,
                NodeId(id),
                node,
                disks,
                sizes,
                options,
                &mut router,
            )
            .await;
            let Ok(node) = node.map_err(|error| start_errors.lock().push(error.to_string())) else {
                return std::future::pending().await;
            };
            tokio::spawn(async move {
                shutdown_signal.notified().await;
                node.shut_down().await;
            });
            serve_requests(controller.rpc_client().clone(), &name, router).await
        }));
    }

    /// Leaves the process running, as it is just before its exit.
    pub fn shut_down_node(&self, index: usize) {
        self.shutdown_signals[index].notify_one();
        self.advance_time(200);
    }

    /// Ends the process. Its disk keeps the unsynced writes.
    pub fn stop_node(&self, index: usize) {
        self.storage_processes.lock()[index] = None;
    }

    pub fn cut_power(&self, index: usize) {
        self.stop_node(index);
        self.disks[index].lose_power();
    }

    /// Keeps the node from running while `action` does.
    pub fn pause_node(&self, index: usize, action: impl FnOnce()) {
        let process = self.storage_processes.lock()[index].take();
        action();
        self.storage_processes.lock()[index] = process;
    }

    pub fn set_capacity(&self, index: usize, capacity_bytes: u64) {
        let capacity_bytes = Some(capacity_bytes);
        self.disks[index].set_condition(DiskCondition { capacity_bytes, ..Default::default() });
    }

    /// Advances simulated time until `future` is ready.
    pub fn run<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        let handle = self.main_process.lock().runtime.handle().clone();
        loop {
            let guard = handle.enter();
            if let Some(output) = future.as_mut().now_or_never() {
                return output;
            }
            drop(guard);
            let now = self.fabric.lock().now + STEP;
            let timeout = *self.timeout.lock();
            assert!(now < timeout, "the test exceeded {timeout:?} of simulated time");
            Fabric::deliver_packets(&self.fabric, now);
            self.system.unix_time_ms.fetch_add(1, Ordering::Relaxed);
            self.main_process.lock().run_for(STEP);
            for process in self.index_hosts.lock().iter_mut().flat_map(|host| &mut host.process) {
                process.run_for(STEP).transpose().unwrap();
            }
            for process in self.storage_processes.lock().iter_mut().flatten() {
                process.run_for(STEP).transpose().unwrap();
            }
            check_for_panic().unwrap();
        }
    }

    /// Moves every wall clock forward, but no timer.
    pub fn step_clocks(&self, duration: Duration) {
        self.system.unix_time_ms.fetch_add(duration.as_millis() as u64, Ordering::Relaxed);
    }

    pub fn advance_time(&self, duration_ms: u64) {
        self.run(async { sleep(Duration::from_millis(duration_ms)).await });
    }
}

pub struct Cluster {
    pub hosts: Hosts,
    pub controller: ControllerClient,
    pub index: IndexClient,
    pub blobs: BlobClient,
    /// The end of each body's first fragment as disks store it, which may be ciphertext.
    stored_suffixes: Mutex<BTreeMap<BlobId, [u8; 8]>>,
}

pub fn create_options() -> MaintenanceOptions {
    let poll_interval = Duration::from_millis(50);
    let fence_delay = Duration::from_millis(200);
    MaintenanceOptions { poll_interval, fence_delay, ..Default::default() }
}

impl Cluster {
    /// Stores three copies of each body.
    pub fn start_replicated(seed: u64, node_count: usize) -> Self {
        Self::start(seed, node_count, 1, create_options())
    }

    pub fn start(
        seed: u64,
        node_count: usize,
        max_data_count: u8,
        options: MaintenanceOptions,
    ) -> Self {
        Self::start_with_index_nodes(seed, 1, node_count, max_data_count, options)
    }

    /// Each index node has a replica of every Raft group.
    pub fn start_with_index_nodes(
        seed: u64,
        index_node_count: usize,
        node_count: usize,
        max_data_count: u8,
        options: MaintenanceOptions,
    ) -> Self {
        Self::start_on_hosts(
            Hosts::new(seed, options),
            index_node_count,
            node_count,
            max_data_count,
        )
    }

    /// Has three storage nodes, and stores three copies of each body.
    pub fn start_with_shards(seed: u64, shard_count: u16) -> Self {
        Self::start_sharded(seed, 1, 3, shard_count)
    }

    pub fn start_sharded(
        seed: u64,
        index_node_count: usize,
        node_count: usize,
        shard_count: u16,
    ) -> Self {
        let mut hosts = Hosts::new(seed, create_options());
        hosts.shard_count = shard_count;
        Self::start_on_hosts(hosts, index_node_count, node_count, 1)
    }

    fn start_on_hosts(
        hosts: Hosts,
        index_node_count: usize,
        node_count: usize,
        max_data_count: u8,
    ) -> Self {
        hosts.start_empty_index(index_node_count);
        hosts.run(hosts.initialize_cluster(max_data_count)).unwrap();
        (0..node_count).for_each(|index| hosts.start_node(index));
        hosts.advance_time(500);
        Self::connect(hosts)
    }

    /// Creates new clients, as a gateway does that starts after a recovery.
    pub fn connect(hosts: Hosts) -> Self {
        let (controller, index, blobs) = hosts.run(async {
            let controller = hosts.create_controller_client(CLIENT_HOST_INDEX);
            let map = controller.fetch_map(start_deadline()).await.unwrap();
            let index = controller.create_index_client(&map);
            let blobs =
                BlobClient::start(controller.rpc_client().clone(), controller.watch_map(map))
                    .with_key_source(ClusterKeys::start(controller.clone(), index.clone()));
            (controller, index, blobs)
        });
        Self { hosts, controller, index, blobs, stored_suffixes: Mutex::default() }
    }

    pub fn wait_until(&self, mut condition: impl FnMut() -> bool) {
        while !condition() {
            self.hosts.advance_time(50);
        }
    }

    pub fn fetch_map(&self) -> ClusterMap {
        self.hosts.run(async { self.controller.fetch_map(start_deadline()).await }).unwrap()
    }

    pub fn find_disk_id(&self, node_index: usize) -> DiskId {
        self.fetch_map().find_disk(node_index as u64 + 1).unwrap().0
    }

    pub fn change_map(&self, changes: &[MapChange]) {
        self.wait_until(|| {
            let map = self.fetch_map();
            let update =
                async { self.controller.update_map(&map, changes.into(), start_deadline()).await };
            self.hosts.run(update).is_ok()
        });
    }

    /// Syncs random bodies under new keys, without committing them. The first and about half of
    /// the others are sealed, and the rest are as formats 1 and 2 left them.
    pub fn write_bodies(&self, count: usize, length: usize) -> Vec<Body> {
        let environment = self.controller.rpc_client().environment();
        self.hosts.run(join_all((0..count).map(|index| async move {
            let key = environment.generate_in_range(0..u64::MAX).to_string();
            let object = ObjectKey { bucket_id: BucketId(1), key };
            let owner = ChunkOwner {
                object,
                blob_id: BlobId(environment.generate_bytes()),
                chunk_index: 0,
            };
            let mut bytes = vec![0; length];
            environment.system.fill_random(&mut bytes);
            let payload = bytes.clone().into();
            let deadline = start_deadline();
            let chunk = if index == 0 || bytes[1].is_multiple_of(2) {
                let sealed = self.blobs.seal_chunk(&owner, &payload, None, deadline).await.unwrap();
                self.blobs.write_sealed_chunk(&owner, sealed, deadline).await.unwrap().chunk
            } else {
                self.blobs.write_unsealed_chunk(&owner, payload, deadline).await.unwrap()
            };
            let stored_suffix = self.read_stored_suffix(&owner, &chunk).await;
            self.stored_suffixes.lock().insert(owner.blob_id, stored_suffix);
            Body { chunk, owner, bytes }
        })))
    }

    async fn read_stored_suffix(&self, owner: &ChunkOwner, chunk: &Chunk) -> [u8; 8] {
        let map = self.controller.get_cached_map().unwrap();
        let address = &map.nodes[&map.disks[&chunk.locations[0].disk_id].node_id].address;
        let client = self.controller.rpc_client();
        let request = ReadFragment::new(owner, chunk, 0);
        let call =
            client.call_with_payload(address, &request, Default::default(), start_deadline());
        let (result, payload) = call.await.unwrap();
        result.unwrap();
        *payload.last_chunk().unwrap()
    }

    pub async fn run_command(&self, object: &ObjectKey, command: Command) -> Outcome {
        self.index
            .run_command(self.index.find_shard(object), &command, start_deadline())
            .await
            .unwrap()
    }

    pub async fn mutate_object(&self, body: &Body, mutation: Mutation) -> Outcome {
        let id = RequestId(self.controller.rpc_client().environment().generate_bytes());
        let request = RequestIdentity::new(id, [0; 8], false);
        let object = body.owner.object.clone();
        self.run_command(
            &body.owner.object,
            Command::Mutate { object, request, conditions: Vec::new(), mutation },
        )
        .await
    }

    pub async fn commit_body(&self, body: &Body) -> Outcome {
        let mut value = ObjectValue { content: body.to_content(), ..Default::default() };
        value.digest.size = body.bytes.len() as u64;
        self.mutate_object(body, Mutation::Put(Box::new(value))).await
    }

    pub fn put_objects(&self, count: usize, length: usize) -> Vec<Body> {
        let bodies = self.write_bodies(count, length);
        self.hosts
            .run(join_all(bodies.iter().map(|body| self.commit_body(body).map(Result::unwrap))));
        bodies
    }

    /// Returns the bodies of as many calls of `write` as it takes to place a fragment on `disk_id`.
    /// Placement sends a run of short chunks to the same disks, so one call may not.
    pub fn write_until_placed(&self, disk_id: DiskId, write: impl Fn() -> Vec<Body>) -> Vec<Body> {
        let mut bodies = Vec::<Body>::new();
        while !bodies.iter().any(|body| body.has_fragment_on(disk_id)) {
            bodies.extend(write());
        }
        bodies
    }

    pub fn delete_objects<'a>(&self, bodies: impl IntoIterator<Item = &'a Body>) {
        let delete = |body| self.mutate_object(body, Mutation::Delete).map(Result::unwrap);
        self.hosts.run(join_all(bodies.into_iter().map(delete)));
    }

    /// Deletes the others, and returns the live and the deleted bodies.
    pub fn keep_every_nth(&self, bodies: &[Body], step: usize) -> (Vec<Body>, Vec<Body>) {
        let deleted: Vec<_> = bodies.chunks(step).flat_map(|run| run[1..].to_vec()).collect();
        self.delete_objects(&deleted);
        (bodies.iter().step_by(step).cloned().collect(), deleted)
    }

    pub async fn find_chunk(&self, owner: &ChunkOwner) -> Chunk {
        let index = MaintenanceIndex::for_operator(self.index.clone());
        index.find_chunk(owner).await.unwrap().expect("the chunk is referenced")
    }

    pub fn run_fsck(&self) -> FsckReport {
        let map = self.fetch_map();
        self.hosts.run(run_fsck(&self.controller, map, ScanMode::Payloads, |_| {})).unwrap()
    }

    /// Asserts that exactly `bodies` are stored, with full redundancy.
    pub fn assert_intact(&self, bodies: &[Body]) {
        let report = self.run_fsck();
        assert!(report.is_clean() && report.chunk_count == bodies.len() as u64, "{report:?}");
        self.assert_readable(bodies);
    }

    pub fn assert_readable(&self, bodies: &[Body]) {
        self.hosts.run(join_all(bodies.iter().map(|Body { owner, bytes, .. }| async move {
            let chunk = self.find_chunk(owner).await;
            let data = self
                .blobs
                .read_chunk(owner, &chunk, 0..bytes.len(), Default::default(), start_deadline())
                .await;
            assert!(data.unwrap().bytes == *bytes, "wrong bytes for {owner:?}");
        })));
    }

    fn read_synced_files(&self, disk: &SimulatedDisk) -> Vec<u8> {
        let disk = disk.take_snapshot();
        let mut contents = Vec::new();
        self.hosts.run(async {
            for name in disk.list_files().await.unwrap() {
                let file = disk.open_file(&name).await.unwrap();
                contents.extend_from_slice(&file.read_at(0, 1 << 30).await.unwrap());
            }
        });
        contents
    }

    /// Counts the `bodies` whose ends the synced contents of `disk` include.
    pub fn count_remains(&self, disk: &SimulatedDisk, bodies: &[Body]) -> usize {
        let mut suffixes: FxHashSet<[u8; 8]> =
            bodies.iter().map(|body| self.stored_suffixes.lock()[&body.owner.blob_id]).collect();
        self.read_synced_files(disk)
            .array_windows::<8>()
            .filter(|window| suffixes.remove(*window))
            .count()
    }

    /// Whether the synced contents of any disk include the key of any of `bodies`.
    pub fn has_keys(&self, bodies: &[Body]) -> bool {
        self.has_keys_on(&self.hosts.disks, bodies)
    }

    pub fn has_logged_keys(&self, bodies: &[Body]) -> bool {
        let get_log_disk = |host: &IndexHost| host.directory.log_disk.clone();
        let disks = Vec::from_iter(self.hosts.index_hosts.lock().iter().map(get_log_disk));
        self.has_keys_on(&disks, bodies)
    }

    fn has_keys_on(&self, disks: &[SimulatedDisk], bodies: &[Body]) -> bool {
        let keys = bodies.iter().map(|body| body.owner.object.key.as_bytes());
        let suffixes: FxHashSet<&[u8; 16]> = keys.filter_map(<[u8]>::last_chunk).collect();
        disks.iter().any(|disk| {
            self.read_synced_files(disk)
                .array_windows::<16>()
                .any(|window| suffixes.contains(window))
        })
    }

    /// The space that a node's groups and their record lists take.
    pub fn count_group_bytes(&self, node_index: usize) -> u64 {
        let disk = &self.hosts.disks[node_index];
        let mut byte_count = 0;
        self.hosts.run(async {
            for name in disk.list_files().await.unwrap() {
                if (name.contains(".group") || name.contains(".list"))
                    && let Ok(file) = disk.open_file(&name).await
                {
                    byte_count += file.get_allocated_bytes().await.unwrap();
                }
            }
        });
        byte_count
    }

    pub fn has_remains(&self, bodies: &[Body]) -> bool {
        self.hosts.disks.iter().any(|disk| self.count_remains(disk, bodies) > 0)
    }

    pub fn fetch_status(&self) -> MaintenanceStatus {
        let map = self.fetch_map();
        self.hosts.run(async { fetch_status(&self.controller, &map, start_deadline()).await })
    }

    pub fn request_tracked_pass(&self, mode: ScanMode) -> PassTracker {
        let map = self.fetch_map();
        self.hosts.run(request_pass(&self.controller, &map, mode)).unwrap()
    }

    pub fn request_pass(&self, mode: ScanMode) {
        self.request_tracked_pass(mode);
    }

    pub fn collect_all_groups(&self) {
        self.request_pass(ScanMode::Headers);
        self.wait_until(|| {
            self.fetch_status().disks.values().all(|disk| disk.requested_group_count == 0)
        });
    }
}
