//! Stores a chunk as fragments on distinct failure domains, and reads it back verified.
//!
//! Group files are not replicas of one another. The writer chooses the disks for each chunk, so
//! any healthy disk can stand in for a failed one, and adding a node moves no data.

mod cache;
mod erasure;
mod health;
mod hedging;
mod placement;
mod read;
mod relocate;
mod requests;
mod topology;
mod write;

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use cache::ChunkCache;
use groupstore_controller::MapWatch;
use groupstore_rpc::{Client, RpcError};
use groupstore_storage::AppendError;
use groupstore_storage::protocol::StorageError;
use groupstore_types::{Chunk, ChunkOwner, Layout};
use hedging::HedgePolicy;
use placement::SeedSource;
use topology::Topology;

/// Above the 20 ms that two consecutive syncs of 10 ms take.
const MIN_APPEND_HEDGE_DELAY: Duration = Duration::from_millis(30);
const MIN_READ_HEDGE_DELAY: Duration = Duration::from_millis(15);

type PerFragment<T> = smallvec::SmallVec<[T; 6]>;

#[derive(Debug, thiserror::Error)]
pub enum BlobError {
    #[error("fewer than fragment_count={fragment_count} failure domains accept writes")]
    TooFewDomains { fragment_count: usize },
    #[error("cannot store a fragment before the deadline: {0}")]
    WriteFailed(FragmentError),
    #[error("too few fragments are readable: {0}")]
    ReadFailed(FragmentError),
    #[error("fragments are missing or corrupt; repeat the index lookup, as they may have moved")]
    FragmentsMissing,
}

impl BlobError {
    pub fn is_overload(&self) -> bool {
        matches!(self, Self::WriteFailed(error) | Self::ReadFailed(error) if error.is_overload())
    }
}

#[derive(Debug, thiserror::Error)]
pub enum FragmentError {
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the fragment's disk is not in the cluster map")]
    DiskNotInMap,
}

impl FragmentError {
    /// Whether a queue was full or too slow, which says nothing about the disk's health.
    fn is_overload(&self) -> bool {
        matches!(
            self,
            Self::Rpc(RpcError::QueueFull { .. } | RpcError::Timeout { .. })
                | Self::Storage(
                    StorageError::Overloaded
                        | StorageError::Append(
                            AppendError::QueueFull { .. } | AppendError::Expired
                        )
                )
        )
    }

    /// Whether the disk's next request is likely to fail too.
    fn is_disk_failure(&self) -> bool {
        !self.is_overload() && !self.is_damage()
    }

    fn is_damage(&self) -> bool {
        matches!(self, Self::Storage(StorageError::Missing(_) | StorageError::Corrupt(_)))
    }
}

/// A read found this fragment missing or corrupt. The chunk may merely have been moved or deleted.
#[derive(Debug, Clone)]
pub struct DamageReport {
    pub owner: ChunkOwner,
    pub chunk: Chunk,
    pub fragment_index: u8,
}

#[derive(Clone)]
pub struct BlobClient {
    client: Client,
    topology: Arc<ArcSwap<Topology>>,
    seeds: Arc<SeedSource>,
    append_hedging: Arc<HedgePolicy>,
    read_hedging: Arc<HedgePolicy>,
    cache: Option<Arc<ChunkCache>>,
    damage_handler: Option<Arc<dyn Fn(DamageReport) + Send + Sync>>,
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
        Self {
            seeds: Arc::default(),
            client,
            topology,
            append_hedging: Arc::new(HedgePolicy::new("append_hedge", MIN_APPEND_HEDGE_DELAY)),
            read_hedging: Arc::new(HedgePolicy::new("read_hedge", MIN_READ_HEDGE_DELAY)),
            cache: None,
            damage_handler: None,
        }
    }

    /// The layout that a new chunk of `chunk_length` bytes would get.
    pub fn choose_layout(&self, chunk_length: usize) -> Layout {
        self.topology.load().choose_layout(chunk_length)
    }

    /// Makes reads of whole chunks use a cache, which holds at most `get_capacity()` bytes.
    pub fn with_chunk_cache(
        self,
        get_capacity: impl Fn() -> usize + Send + Sync + 'static,
    ) -> Self {
        Self { cache: Some(ChunkCache::start(Box::new(get_capacity))), ..self }
    }

    /// Makes reads call `handler`, which must not block.
    pub fn with_damage_handler(
        self,
        handler: impl Fn(DamageReport) + Send + Sync + 'static,
    ) -> Self {
        Self { damage_handler: Some(Arc::new(handler)), ..self }
    }
}
