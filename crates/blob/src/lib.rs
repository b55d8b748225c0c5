//! Stores a chunk as fragments on distinct failure domains, and reads it back verified.
//!
//! Group files are not replicas of one another. The writer chooses the disks for each chunk, so
//! any healthy disk can stand in for a failed one, and adding a node moves no data.

mod placement;
mod read;
mod write;

use std::sync::Arc;

use arc_swap::ArcSwap;
use groupstore_controller::MapWatch;
use groupstore_rpc::{Client, RpcError};
use groupstore_storage::protocol::StorageError;
use placement::Topology;

#[derive(Debug, thiserror::Error)]
pub enum BlobError {
    #[error("fewer than fragment_count={fragment_count} failure domains accept writes")]
    TooFewDomains { fragment_count: usize },
    #[error("cannot store a fragment before the deadline: {0}")]
    WriteFailed(FragmentError),
    #[error("too few fragments are readable: {0}")]
    ReadFailed(FragmentError),
}

#[derive(Debug, thiserror::Error)]
pub enum FragmentError {
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

#[derive(Clone)]
pub struct BlobClient {
    client: Client,
    topology: Arc<ArcSwap<Topology>>,
}

impl BlobClient {
    /// Follows `maps` in a background task.
    pub fn start(client: Client, mut maps: MapWatch) -> Self {
        let topology =
            Arc::new(ArcSwap::from_pointee(Topology::new(&maps.borrow_and_update(), None)));
        let shared = topology.clone();
        tokio::spawn(async move {
            while maps.changed().await.is_ok() {
                shared.store(Arc::new(Topology::new(
                    &maps.borrow_and_update(),
                    Some(&shared.load()),
                )));
            }
        });
        Self { client, topology }
    }
}
