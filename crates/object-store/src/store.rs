//! The clients, pools and gates that all requests of a gateway share.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use groupstore_blob::{BlobClient, ClusterKeys, DamageReport};
use groupstore_consensus::ExecuteError;
use groupstore_consensus::store::SpaceLevel;
use groupstore_controller::{ControllerClient, MapWatch};
use groupstore_index::protocol::{Command, Receipt};
use groupstore_index::{IndexClient, get_raft_group_id};
use groupstore_runtime::Environment;
use groupstore_types::{BucketId, ObjectKey, ShardId};
use tokio::time::Instant;

use crate::admission::{Admission, ClusterLatencies};
use crate::stages::RequestStage;
use crate::thresholds::CONTINUATION_TIMEOUT;
use crate::transfer::{BodyMemory, DownloadRegistry, LossMonitor, Md5Batcher, ProgressClock};
use crate::{
    AdmissionRequest, GatewayError, KeyLimit, RefusalReason, RequestClass, RequestContext,
    RequestSize,
};

#[derive(Debug, Clone)]
pub struct StoreOptions {
    /// The memory for the bodies of all uploads and downloads, and for their fragments.
    pub body_memory_bytes: usize,
    /// The length of the longest chunk.
    pub chunk_length: u32,
    pub key_limits: Vec<KeyLimit>,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self { body_memory_bytes: 1 << 30, chunk_length: 4 << 20, key_limits: Vec::new() }
    }
}

pub struct ObjectStore {
    environment: Environment,
    index: IndexClient,
    pub(crate) admission: Admission,
    pub(crate) blobs: BlobClient,
    pub(crate) md5_batcher: Md5Batcher,
    pub(crate) memory: BodyMemory,
    pub(crate) write_progress: ProgressClock,
    pub(crate) read_progress: ProgressClock,
    pub(crate) download_registry: DownloadRegistry,
    /// For each shard, whether its latest command got no answer.
    pub(crate) is_shard_failing: Box<[AtomicBool]>,
    pub(crate) losses: LossMonitor,
    pub(crate) chunk_length: u32,
}

impl ObjectStore {
    /// Reads call `damage_handler`, which must not block, for each missing or corrupt fragment.
    pub fn start(
        controller: &ControllerClient,
        maps: MapWatch,
        options: StoreOptions,
        damage_handler: impl Fn(DamageReport) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let client = controller.rpc_client();
        let memory = BodyMemory::new(options.body_memory_bytes);
        let environment = client.environment().clone();
        let index = controller.create_index_client(&maps.borrow());
        let shard_count = index.list_shards().count();
        let blobs = BlobClient::start(client.clone(), maps)
            .with_key_source(ClusterKeys::start(controller.clone(), index.clone()))
            .with_chunk_cache(memory.lend_free_memory())
            .with_damage_handler(damage_handler);
        let get_cluster_latencies = Arc::new({
            let blobs = blobs.clone();
            let groups = index.groups().clone();
            move || ClusterLatencies {
                storage_sync: blobs.get_sync_latency(),
                index_sync: groups.get_sync_latency(),
                round_trip: groups.rpc_client().get_round_trip_time(),
            }
        });
        Arc::new(Self {
            blobs,
            md5_batcher: Md5Batcher::new(environment.clone()),
            admission: Admission::new(shard_count, &options.key_limits, get_cluster_latencies),
            environment,
            index,
            memory,
            write_progress: ProgressClock::default(),
            read_progress: ProgressClock::default(),
            download_registry: DownloadRegistry::default(),
            is_shard_failing: (0..shard_count).map(|_| false.into()).collect(),
            losses: LossMonitor::default(),
            chunk_length: options.chunk_length,
        })
    }

    pub fn environment(&self) -> &Environment {
        &self.environment
    }

    pub fn index(&self) -> &IndexClient {
        &self.index
    }

    /// Admits or refuses a request. Call it once, after authentication and before reading the body.
    pub async fn admit_request(
        &self,
        context: &RequestContext,
        mut request: AdmissionRequest<'_>,
    ) -> Result<(), GatewayError> {
        if let RequestSize::Bytes(length) = &mut request.size {
            *length = (*length).min(self.chunk_length as usize);
        }
        let shard_id = request.object_key.map(|key| self.find_key_shard(key));
        context.update_stage_times(|times| times.shard_id = shard_id);
        // The shard would refuse the upload's command, but only after its body was stored.
        let is_full =
            |id| self.index.groups().get_space_level(get_raft_group_id(id)) > SpaceLevel::Normal;
        if request.class == RequestClass::Upload && shard_id.is_some_and(is_full) {
            return Err(RefusalReason::ShardBusy.into());
        }
        Ok(self.admission.admit_request(context, request, shard_id).await?)
    }

    /// The shard does not depend on the bucket.
    pub(crate) fn find_key_shard(&self, key: &str) -> ShardId {
        self.index.find_shard(&ObjectKey { bucket_id: BucketId(0), key: key.into() })
    }

    /// A command that had little of its request's time left after `start` says nothing about its shard.
    pub(crate) fn record_shard_result(&self, shard_id: ShardId, has_failed: bool, start: Instant) {
        if !has_failed || start.elapsed() >= CONTINUATION_TIMEOUT {
            self.is_shard_failing[usize::from(shard_id.0)].store(has_failed, Relaxed);
        }
    }

    /// Returns once `command` is committed on a durable quorum and applied.
    pub async fn commit_command(
        &self,
        context: &RequestContext,
        shard_id: ShardId,
        command: &Command,
        deadline: Instant,
    ) -> Result<Receipt, GatewayError> {
        let start = Instant::now();
        let outcome = self.index.run_command(shard_id, command, deadline).await;
        context.record_stage(RequestStage::Commit, start);
        let has_failed = matches!(
            outcome,
            Err(ExecuteError::Unavailable { .. } | ExecuteError::OutcomeUnknown { .. })
        );
        self.record_shard_result(shard_id, has_failed, start);
        if has_failed {
            context.record_shard_failure();
        }
        Ok(outcome??)
    }
}
