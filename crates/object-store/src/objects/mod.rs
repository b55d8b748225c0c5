//! Object operations over the storage nodes and the index.

mod admission;
mod deadline;
mod get;
mod hashing;
mod memory;
mod put;
mod receive;

use std::sync::Arc;
use std::time::Duration;

use admission::Admission;
pub use deadline::{exclude_from_timeout, get_deadline, share_timeout, share_timeout_since};
use groupstore_blob::BlobClient;
use groupstore_controller::{ControllerClient, MapWatch};
use groupstore_index::IndexClient;
use groupstore_index::protocol::{Command, Receipt};
use groupstore_maintenance::create_damage_handler;
use groupstore_runtime::{Environment, observe_stage};
use groupstore_types::{BucketId, ObjectKey, ShardId};
pub use groupstore_types::{ReadBody, StreamReader, read_body};
use hashing::Md5Batcher;
pub use memory::{MAX_SHORT_BODY_SIZE, MAX_UNRESERVED_LENGTH, MemoryPool, Reservation};
use memory::{MemoryPools, lend_free_memory};
pub use put::{BodyGuard, StoredBody};
pub use receive::ProgressMonitor;
use tokio::time::{Instant, sleep_until};

use crate::GatewayError;

#[derive(Debug, Clone, Copy)]
pub struct StoreOptions {
    /// The memory for the bodies of all uploads and downloads.
    pub body_memory_bytes: usize,
    /// The PUT latency that admission control holds during an overload.
    pub target_latency: Duration,
    pub chunk_length: u32,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            body_memory_bytes: 1 << 30,
            target_latency: Duration::from_millis(70),
            chunk_length: 4 << 20,
        }
    }
}

pub struct ObjectStore {
    environment: Environment,
    blobs: BlobClient,
    index: IndexClient,
    md5_batcher: Md5Batcher,
    admission: Arc<Admission>,
    upload_memory: MemoryPools,
    download_memory: MemoryPools,
    /// For the bodies that are buffered as a whole.
    pub buffer_memory: MemoryPool,
    chunk_length: u32,
}

impl ObjectStore {
    pub fn start(
        controller: &ControllerClient,
        maps: MapWatch,
        options: StoreOptions,
    ) -> Arc<Self> {
        let sixteenth = options.body_memory_bytes / 16;
        let upload_memory = MemoryPools::new(5 * sixteenth, 4 * sixteenth);
        let download_memory = MemoryPools::new(2 * sixteenth, 3 * sixteenth);
        let get_cache_capacity =
            lend_free_memory([&upload_memory, &download_memory], 4 * sixteenth);
        let client = controller.rpc_client();
        let index = controller.create_index_client(&maps.borrow());
        Arc::new(Self {
            environment: client.environment().clone(),
            blobs: BlobClient::start(client.clone(), maps.clone())
                .with_chunk_cache(get_cache_capacity)
                .with_damage_handler(create_damage_handler(client.clone(), maps)),
            md5_batcher: Md5Batcher::new(client.environment().clone()),
            admission: Admission::new(options.target_latency, index.list_shards().count()),
            index,
            upload_memory,
            download_memory,
            buffer_memory: MemoryPool::new(2 * sixteenth),
            chunk_length: options.chunk_length,
        })
    }

    pub fn environment(&self) -> &Environment {
        &self.environment
    }

    pub fn index(&self) -> &IndexClient {
        &self.index
    }

    /// Whether admission control refuses a new body for a key. Calls `decode_key` only at the limit.
    pub fn should_refuse_put(&self, decode_key: impl FnOnce() -> String) -> bool {
        // The shard does not depend on the bucket.
        let create_object = || ObjectKey { bucket_id: BucketId(0), key: decode_key() };
        self.admission.should_refuse(|| self.index.find_shard(&create_object()))
    }

    /// Delays a refusal until `end`. Admission control counts its client meanwhile.
    pub async fn hold_refusal(&self, end: Instant) {
        let _held = self.admission.track_refusal();
        sleep_until(end).await;
    }

    /// Whether a stalled download of `size` bytes holds memory that others need.
    pub fn should_evict_download(&self, size: u64) -> bool {
        self.download_memory.select_pool(size).is_nearly_full()
    }

    /// Returns once `command` is committed on a durable quorum and applied.
    pub async fn commit_command(
        &self,
        shard_id: ShardId,
        command: &Command,
        deadline: Instant,
    ) -> Result<Receipt, GatewayError> {
        let start = Instant::now();
        let outcome = self.index.run_command(shard_id, command, deadline).await;
        observe_stage!("gateway_index_commit", start);
        Ok(outcome??)
    }
}
