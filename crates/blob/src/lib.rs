//! Seals a chunk, stores it as fragments on distinct failure domains, and reads it back verified.
//!
//! Group files are not replicas of one another. The writer chooses the disks for each chunk, so
//! any healthy disk can stand in for a failed one, and adding a node moves no data.

mod cache;
mod cipher;
mod damage;
mod decode;
mod erasure;
mod error;
mod fetch;
mod health;
mod hedging;
mod keys;
mod placement;
mod read;
mod relocate;
mod requests;
mod runs;
mod seal;
mod topology;
mod write;

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use cache::ChunkCache;
pub use damage::{ReportDamage, create_damage_handler};
pub use error::{BlobError, BlobErrorKind, FragmentError};
use groupstore_controller::MapWatch;
use groupstore_rpc::Client;
use groupstore_runtime::RunningMedian;
use groupstore_types::{Chunk, ChunkOwner, Layout};
use hedging::HedgePolicy;
pub use keys::{ClusterKeys, KeySource};
pub use read::{ChunkData, ReadOptions};
pub use seal::SealedChunk;
use topology::Topology;
pub use write::{SlowestAppend, WrittenChunk};

/// Above the 20 ms that two consecutive syncs of 10 ms take.
const MIN_APPEND_HEDGE_DELAY: Duration = Duration::from_millis(30);
const MIN_READ_HEDGE_DELAY: Duration = Duration::from_millis(15);

type PerFragment<T> = smallvec::SmallVec<[T; 6]>;

/// A read found this fragment missing, corrupt or wrong. The chunk may merely have been moved or
/// deleted.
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
    append_hedging: Arc<HedgePolicy>,
    read_hedging: Arc<HedgePolicy>,
    sync_latency: Arc<RunningMedian>,
    keys: Option<Arc<dyn KeySource>>,
    cache: Option<Arc<ChunkCache>>,
    damage_handler: Option<Arc<dyn Fn(DamageReport) + Send + Sync>>,
}

impl BlobClient {
    /// Follows `maps` in a background task. Panics if this CPU computes wrong parity or CRCs.
    pub fn start(client: Client, mut maps: MapWatch) -> Self {
        erasure::verify_kernels();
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
            client,
            topology,
            append_hedging: Arc::new(HedgePolicy::new("append_hedge", MIN_APPEND_HEDGE_DELAY)),
            read_hedging: Arc::new(HedgePolicy::new("read_hedge", MIN_READ_HEDGE_DELAY)),
            sync_latency: Arc::default(),
            keys: None,
            cache: None,
            damage_handler: None,
        }
    }

    /// The layout that a new chunk of `chunk_length` bytes would get.
    pub fn choose_layout(&self, chunk_length: usize) -> Layout {
        self.topology.load().choose_layout(chunk_length)
    }

    /// The median duration of the syncs that covered recent foreground appends, without any time
    /// in queues. Zero before the first one.
    pub fn get_sync_latency(&self) -> Duration {
        self.sync_latency.get()
    }

    /// Needed to seal and open chunks, but not to verify, repair or move them.
    pub fn with_key_source(self, keys: Arc<dyn KeySource>) -> Self {
        Self { keys: Some(keys), ..self }
    }

    fn get_key_source(&self) -> Result<&dyn KeySource, BlobError> {
        let create_error = || BlobError::KeyUnavailable("this process has no key source".into());
        self.keys.as_deref().ok_or_else(create_error)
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
