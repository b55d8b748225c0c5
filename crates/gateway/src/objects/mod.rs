//! Object operations over the storage nodes and the index.

mod get;
mod hashing;
mod put;

use std::sync::Arc;
use std::time::Duration;

use groupstore_blob::BlobClient;
use groupstore_controller::{ControllerClient, MapWatch};
use groupstore_index::IndexClient;
use groupstore_index::protocol::{Command, Outcome};
use groupstore_runtime::{Environment, observe_stage};
use groupstore_types::ShardId;
use hashing::Md5Batcher;
pub use put::{BodyGuard, StoredBody};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::GatewayError;
#[allow(unused_imports)]
pub use crate::operations::*;

/// The time that the cluster has for one request, or for one chunk of a large body.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1800);
const MAX_BUFFERED_BODY_BYTES: usize = 1 << 30;

pub fn start_deadline() -> Instant {
    Instant::now() + REQUEST_TIMEOUT
}

/// The success type of [`Outcome`].
type CommandResponse = <Outcome as IntoIterator>::Item;

pub struct ObjectStore {
    environment: Environment,
    blobs: BlobClient,
    index: IndexClient,
    md5_batcher: Md5Batcher,
    body_budget: Arc<Semaphore>,
}

impl ObjectStore {
    pub fn start(controller: &ControllerClient, maps: MapWatch) -> Arc<Self> {
        let client = controller.rpc_client();
        let index = controller.create_index_client(&maps.borrow());
        Arc::new(Self {
            environment: client.environment().clone(),
            blobs: BlobClient::start(client.clone(), maps),
            index,
            md5_batcher: Md5Batcher::new(client.environment().clone()),
            body_budget: Arc::new(Semaphore::new(MAX_BUFFERED_BODY_BYTES)),
        })
    }

    pub fn environment(&self) -> &Environment {
        &self.environment
    }

    pub fn index(&self) -> &IndexClient {
        &self.index
    }

    /// Returns once `command` is committed on a durable quorum and applied.
    pub async fn commit_command(
        &self,
        shard_id: ShardId,
        command: &Command,
        deadline: Instant,
    ) -> Result<CommandResponse, GatewayError> {
        let start = Instant::now();
        let outcome = self.index.run_command(shard_id, command, deadline).await;
        observe_stage!("gateway_index_commit", start);
        Ok(outcome??)
    }
}
