//! Popular chunks, kept in memory for a few seconds (`journal/chunk-cache.md`).
//!
//! Invariant: an entry is never stale. A blob ID names one immutable body, and a reader learns it
//! from a linearizable index lookup. A chunk is admitted by its second read, so uploads that are read
//! back once and scans evict nothing.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use groupstore_runtime::metrics::{IntCounter, get_event_counter};
use groupstore_types::{BlobId, ChunkOwner};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub const MAX_CACHED_CHUNK_LENGTH: usize = 1 << 20;
/// With [`SWEEP_INTERVAL`], this is below the shortest erasure period.
const ENTRY_LIFETIME: Duration = Duration::from_secs(5);
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// Covers an entry's nodes in the map and in the expiry queue.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// A second read counts if it follows within this many misses.
const MAX_CANDIDATE_COUNT: NonZeroUsize = NonZeroUsize::new(512).unwrap();

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct ChunkKey {
    blob_id: BlobId,
    chunk_index: u32,
}

impl From<&ChunkOwner> for ChunkKey {
    fn from(owner: &ChunkOwner) -> Self {
        Self { blob_id: owner.blob_id, chunk_index: owner.chunk_index }
    }
}

struct Expiry {
    expires_at: Instant,
    key: ChunkKey,
}

/// Returns how many bytes the cache may hold now.
pub type CapacityFn = Box<dyn Fn() -> usize + Send + Sync>;

pub struct ChunkCache {
    get_capacity: CapacityFn,
    state: Mutex<State>,
    hit_count: IntCounter,
    miss_count: IntCounter,
}

struct State {
    entries: LruCache<ChunkKey, Bytes>,
    byte_count: usize,
    /// One element per admission, oldest first.
    expiries: VecDeque<Expiry>,
    /// The chunks that were read once.
    candidates: LruCache<ChunkKey, ()>,
}

impl State {
    fn shrink_to(&mut self, capacity_bytes: usize) {
        while self.byte_count > capacity_bytes
            && let Some((&oldest_key, _)) = self.entries.peek_lru()
        {
            self.remove_entry(&oldest_key);
        }
    }

    fn remove_entry(&mut self, key: &ChunkKey) {
        if let Some(bytes) = self.entries.pop(key) {
            self.byte_count -= bytes.len() + ENTRY_OVERHEAD_BYTES;
        }
    }
}

impl ChunkCache {
    /// Removes expired and excess entries in a background task.
    pub fn start(get_capacity: CapacityFn) -> Arc<Self> {
        let cache = Arc::new(Self {
            get_capacity,
            state: Mutex::new(State {
                entries: LruCache::unbounded(),
                byte_count: 0,
                expiries: VecDeque::new(),
                candidates: LruCache::new(MAX_CANDIDATE_COUNT),
            }),
            hit_count: get_event_counter("chunk_cache_hit"),
            miss_count: get_event_counter("chunk_cache_miss"),
        });
        let weak_cache = Arc::downgrade(&cache);
        tokio::spawn(async move {
            loop {
                sleep(SWEEP_INTERVAL).await;
                let Some(cache) = weak_cache.upgrade() else { return };
                cache.sweep_entries();
            }
        });
        cache
    }

    fn sweep_entries(&self) {
        let now = Instant::now();
        let mut state = self.state.lock();
        while let Some(Expiry { key, .. }) =
            state.expiries.pop_front_if(|oldest| oldest.expires_at <= now)
        {
            state.remove_entry(&key);
        }
        state.shrink_to((self.get_capacity)());
    }

    pub fn find_chunk(&self, owner: &ChunkOwner) -> Option<Bytes> {
        let bytes = self.state.lock().entries.get(&owner.into()).cloned();
        if bytes.is_some() { &self.hit_count } else { &self.miss_count }.inc();
        bytes
    }

    /// Records a verified read of the whole chunk from the storage nodes.
    pub fn record_read(&self, owner: &ChunkOwner, data: &[u8]) {
        let key = ChunkKey::from(owner);
        if self.state.lock().candidates.put(key, ()).is_none() {
            return;
        }
        let bytes = Bytes::copy_from_slice(data);
        let mut state = self.state.lock();
        if state.entries.contains(&key) {
            return;
        }
        state.byte_count += bytes.len() + ENTRY_OVERHEAD_BYTES;
        state.entries.put(key, bytes);
        state.expiries.push_back(Expiry { expires_at: Instant::now() + ENTRY_LIFETIME, key });
        state.shrink_to((self.get_capacity)());
    }
}
