//! Object operations over the storage nodes and the index.

mod get;
mod put;

use std::sync::Arc;
use std::time::Duration;

use groupstore_blob::BlobClient;
use groupstore_controller::{ControllerClient, MapWatch};
use groupstore_index::IndexClient;
use groupstore_index::protocol::{Command, ListPage, ListQuery, Mutation};
use groupstore_index::rows::RequestIdentity;
use groupstore_runtime::{Environment, observe_stage};
use groupstore_types::{ObjectKey, RequestId, ShardId, codec};
pub use put::PutRequest;
use serde::Serialize;
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::GatewayError;

/// The time that the cluster has for one request, or for one chunk of a large body.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1800);
const MAX_BUFFERED_BODY_BYTES: usize = 1 << 30;

pub fn start_deadline() -> Instant {
    Instant::now() + REQUEST_TIMEOUT
}

/// The first `N` bytes of the SHA-256 of the encoding of `value`.
pub fn compute_digest<const N: usize>(value: &impl Serialize) -> [u8; N] {
    *Sha256::digest(codec::encode(value)).first_chunk().expect("N is at most 32")
}

pub struct ObjectStore {
    environment: Environment,
    blobs: BlobClient,
    index: IndexClient,
    body_budget: Semaphore,
}

impl ObjectStore {
    pub fn start(controller: &ControllerClient, maps: MapWatch) -> Arc<Self> {
        let client = controller.rpc_client();
        let index = controller.create_index_client(&maps.borrow());
        Arc::new(Self {
            environment: client.environment().clone(),
            blobs: BlobClient::start(client.clone(), maps),
            index,
            body_budget: Semaphore::new(MAX_BUFFERED_BODY_BYTES),
        })
    }

    pub fn environment(&self) -> &Environment {
        &self.environment
    }

    pub async fn delete_object(
        &self,
        object: ObjectKey,
        request_id: RequestId,
    ) -> Result<(), GatewayError> {
        let request = RequestIdentity { id: request_id, fingerprint: compute_digest(&"delete") };
        let shard_id = self.index.find_shard(&object);
        self.commit_command(
            shard_id,
            &Command::Mutate { object, request, mutation: Mutation::Delete },
            start_deadline(),
        )
        .await
    }

    pub async fn list_objects(&self, query: ListQuery) -> Result<ListPage, GatewayError> {
        Ok(self.index.list_objects(query, start_deadline()).await?)
    }

    async fn commit_command(
        &self,
        shard_id: ShardId,
        command: &Command,
        deadline: Instant,
    ) -> Result<(), GatewayError> {
        let start = Instant::now();
        let outcome = self.index.run_command(shard_id, command, deadline).await;
        observe_stage!("gateway_index_commit", start);
        Ok(outcome??)
    }
}
