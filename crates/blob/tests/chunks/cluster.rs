//! In-memory storage nodes behind the real RPC layer, on virtual time with seeded randomness.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use groupstore_blob::{BlobClient, BlobError, KeySource};
use groupstore_controller::{ClusterMap, ClusterSettings, DiskEntry, NodeDescriptor, Role};
use groupstore_rpc::{Client, ClusterSecret, Method, Request, Responder, Router};
use groupstore_runtime::{Environment, Listener, Network, Stream, System};
use groupstore_storage::protocol::{
    AppendFragment, AppendReceipt, Background, ReadFragment, StorageError,
};
use groupstore_tls::{InternalNetwork, InternalTlsMode};
use groupstore_types::{
    DataKey, DataKeyId, DiskId, GroupId, Location, NodeId, ObjectKey, compute_crc,
};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

struct TestHost {
    refuses_until: Mutex<Instant>,
    random: Mutex<StdRng>,
    /// Everything that crosses the network, if it is recorded.
    traffic: Option<Arc<Mutex<Vec<u8>>>>,
    listeners: Mutex<BTreeMap<String, mpsc::UnboundedSender<DuplexStream>>>,
}

struct TestListener(String, tokio::sync::Mutex<mpsc::UnboundedReceiver<DuplexStream>>);

impl System for TestHost {
    fn get_unix_time_ms(&self) -> u64 {
        0
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        self.random.lock().fill_bytes(bytes);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }
}

async fn record_bytes(
    mut reader: ReadHalf<DuplexStream>,
    mut writer: WriteHalf<DuplexStream>,
    traffic: Arc<Mutex<Vec<u8>>>,
) {
    let mut buffer = vec![0; 1 << 20];
    while let Ok(length @ 1..) = reader.read(&mut buffer).await {
        traffic.lock().extend_from_slice(&buffer[..length]);
        writer.write_all(&buffer[..length]).await.unwrap();
    }
}

#[async_trait]
impl Network for TestHost {
    async fn resolve_address(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        if Instant::now() < *self.refuses_until.lock() {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        let (client, mut server) = tokio::io::duplex(1 << 20);
        if let Some(traffic) = &self.traffic {
            let (relay, relayed_server) = tokio::io::duplex(1 << 20);
            let (request_reader, response_writer) = tokio::io::split(server);
            let (response_reader, request_writer) = tokio::io::split(relay);
            tokio::spawn(record_bytes(request_reader, request_writer, traffic.clone()));
            tokio::spawn(record_bytes(response_reader, response_writer, traffic.clone()));
            server = relayed_server;
        }
        self.listeners.lock()[address].send(server).unwrap();
        Ok(Box::new(client))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.listeners.lock().insert(address.into(), sender);
        Ok(Box::new(TestListener(address.into(), receiver.into())))
    }
}

#[async_trait]
impl Listener for TestListener {
    async fn accept(&self) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(self.1.lock().await.recv().await.unwrap()))
    }

    fn get_local_address(&self) -> io::Result<String> {
        Ok(self.0.clone())
    }
}

/// Has one key, whose secret is filled with this byte.
pub struct TestKeys(pub u8);

#[async_trait]
impl KeySource for TestKeys {
    async fn get_write_key(&self, _: &ObjectKey, _: Instant) -> Result<DataKey, BlobError> {
        Ok(DataKey { id: DataKeyId([1; 4]), secret: [self.0; 32] })
    }

    async fn find_key(
        &self,
        object: &ObjectKey,
        _: DataKeyId,
        deadline: Instant,
    ) -> Result<DataKey, BlobError> {
        self.get_write_key(object, deadline).await
    }
}

#[derive(Default)]
pub struct TestNode {
    pub latency_ms: u64,
    pub writable_bytes: u64,
    /// Only reported in receipts.
    pub sync_latency_us: u64,
    /// The answer to every request.
    pub error: Option<StorageError>,
    /// Indexed by a location's offset. A read answers with the CRC of whatever this holds.
    pub fragments: Vec<Bytes>,
    pub sent_byte_count: usize,
}

type Outcome<T> = Result<(T, Bytes), StorageError>;

impl TestNode {
    fn append_fragment(
        &mut self,
        message: AppendFragment,
        payload: Bytes,
    ) -> Outcome<AppendReceipt> {
        assert_eq!(compute_crc(&payload), message.payload_crc);
        let offset = self.fragments.len() as u64;
        self.fragments.push(Bytes::copy_from_slice(&payload));
        let location = Location { disk_id: message.disk_id, group_id: GroupId::default(), offset };
        let writable_bytes = self.writable_bytes;
        let sync_latency_us = self.sync_latency_us;
        Ok((AppendReceipt { location, writable_bytes, sync_latency_us }, Bytes::new()))
    }

    fn read_fragment(&mut self, message: ReadFragment, _: Bytes) -> Outcome<u32> {
        let bytes = self.fragments.get(message.location.offset as usize);
        let bytes = bytes.ok_or(StorageError::Missing(message.location))?;
        self.sent_byte_count += message.get_payload_range().len();
        Ok((compute_crc(bytes), bytes.slice(message.get_payload_range())))
    }
}

fn add_node_handler<T: Send + 'static, M: Method<Response = Result<T, StorageError>>>(
    router: &mut Router,
    node: &Arc<Mutex<TestNode>>,
    handle: fn(&mut TestNode, M, Bytes) -> Outcome<T>,
) {
    let node = node.clone();
    router.add_handler(move |request: Request<M>, responder: Responder<M>| {
        let mut node = node.lock();
        if let Some(error) = node.error.clone() {
            return responder.respond(&Err(error));
        }
        let outcome = handle(&mut node, request.message, request.payload);
        let delay = tokio::time::sleep(Duration::from_millis(node.latency_ms));
        tokio::spawn(async move {
            delay.await;
            match outcome {
                Ok((response, bytes)) => {
                    responder.respond_with_payload(&Ok(response), bytes.into())
                }
                Err(error) => responder.respond(&Err(error)),
            }
        });
    });
}

/// Node `i` has the disk `DiskId(i)`.
pub struct TestCluster {
    pub blobs: BlobClient,
    /// Has no key source, like the client of a storage node.
    pub repair_blobs: BlobClient,
    pub nodes: Vec<Arc<Mutex<TestNode>>>,
    maps: watch::Sender<Arc<ClusterMap>>,
    client: Client,
    host: Arc<TestHost>,
}

impl TestCluster {
    pub async fn start(node_count: usize) -> Self {
        Self::start_nodes(node_count, false).await
    }

    /// Also records the traffic.
    pub async fn start_with_tls(node_count: usize) -> Self {
        Self::start_nodes(node_count, true).await
    }

    async fn start_nodes(node_count: usize, has_tls: bool) -> Self {
        let random = Mutex::new(StdRng::seed_from_u64(1));
        let host = Arc::new(TestHost {
            refuses_until: Instant::now().into(),
            random,
            traffic: has_tls.then(Arc::default),
            listeners: Mutex::default(),
        });
        let mut environment = Environment { network: host.clone(), system: host.clone() };
        if has_tls {
            let network = InternalNetwork::new(host.clone(), InternalTlsMode::Always, &[1; 32]);
            environment.network = Arc::new(network.unwrap());
        }
        let client = Client::new(environment.clone(), ClusterSecret::generate(&environment));
        let (maps, receiver) = watch::channel(Arc::new(ClusterMap::new(ClusterSettings {
            region: String::new(),
            shard_count: 1,
            index_replica_count: 1,
            parity_count: 2,
            max_data_count: 4,
            min_erasure_coded_bytes: 100,
            shard: Default::default(),
        })));
        let repair_blobs = BlobClient::start(client.clone(), receiver);
        let blobs = repair_blobs.clone().with_key_source(Arc::new(TestKeys(1)));
        let mut cluster = Self { blobs, repair_blobs, nodes: Vec::new(), maps, client, host };
        for _ in 0..node_count {
            cluster.add_node().await;
        }
        cluster.update_map(|_| ()).await;
        cluster
    }

    pub async fn add_node(&mut self) {
        let node = TestNode { latency_ms: 10, writable_bytes: 1 << 30, ..TestNode::default() };
        let node = Arc::new(Mutex::new(node));
        let mut router = Router::default();
        add_node_handler(&mut router, &node, TestNode::append_fragment);
        add_node_handler(&mut router, &node, TestNode::read_fragment);
        add_node_handler(&mut router, &node, |node, Background(message), payload| {
            node.append_fragment(message, payload)
        });
        add_node_handler(&mut router, &node, |node, Background(message), payload| {
            node.read_fragment(message, payload)
        });
        let environment = self.client.environment();
        let name = self.nodes.len().to_string();
        let listener = environment.network.listen(&name).await.unwrap();
        tokio::spawn(router.serve(listener, environment.clone(), self.client.secret().clone()));
        let node_id = NodeId(environment.generate_in_range(1..u64::MAX));
        self.maps.send_modify(|map| {
            let map = Arc::make_mut(map);
            map.nodes.insert(node_id, NodeDescriptor::new(Role::Storage, &name, &name).into());
            map.disks.insert(DiskId(self.nodes.len() as u32), DiskEntry::new(node_id.0, node_id));
        });
        self.nodes.push(node);
    }

    /// Returns once the client has the new map.
    pub async fn update_map(&self, update: impl FnOnce(&mut ClusterMap)) {
        self.maps.send_modify(|map| update(Arc::make_mut(map)));
        tokio::time::sleep(Duration::from_millis(1)).await;
    }

    pub fn count_transmissions(&self, bytes: &[u8]) -> usize {
        let traffic = self.host.traffic.as_ref().expect("the cluster has TLS").lock();
        traffic.windows(bytes.len()).filter(|window| *window == bytes).count()
    }

    pub fn refuse_connections(&self, duration: Duration) {
        *self.host.refuses_until.lock() = Instant::now() + duration;
    }

    pub fn lock_node(&self, location: Location) -> parking_lot::MutexGuard<'_, TestNode> {
        self.nodes[location.disk_id.0 as usize].lock()
    }

    /// Empties the nodes, and returns how many appends each had received.
    pub fn take_append_counts(&self) -> Vec<usize> {
        self.nodes.iter().map(|node| std::mem::take(&mut node.lock().fragments).len()).collect()
    }
}
