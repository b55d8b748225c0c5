//! Keeps the bytes of a running download from being reclaimed after their object is deleted.
//!
//! The chunks of a deleted blob stay for the download grace. By then the cleanup worker has learned
//! from each gateway which blobs it still reads, and it skips those. An object of one chunk has no grace
//! until a download asks for it. Erasure overrides all of this.
//!
//! Invariant: a response starts only once all its bytes are in memory, or have the grace.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use groupstore_index::protocol::Command;
use groupstore_index::rows::Content;
use groupstore_rpc::{Lane, Method, Request, Router};
use groupstore_runtime::warn_rate_limited;
use groupstore_types::{BlobId, ObjectKey};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::ObjectStore;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the first blob of each object that the gateway has been reading for at least `min_duration`.
#[derive(Serialize, Deserialize)]
pub struct ListDownloads {
    pub min_duration: Duration,
}

impl Method for ListDownloads {
    const ID: u16 = 0x0701;
    const LANE: Lane = Lane::Background;
    type Response = Vec<BlobId>;
}

struct BlobReaders {
    count: usize,
    /// Since when `count` has been above 0.
    start: Instant,
    /// Whether the index has confirmed [`Command::ProtectChunk`].
    is_protected: bool,
}

#[derive(Default)]
pub struct DownloadRegistry(Mutex<BTreeMap<BlobId, BlobReaders>>);

/// Lists a download until it is dropped.
pub struct DownloadRegistration {
    store: Arc<ObjectStore>,
    blob_id: BlobId,
}

impl Drop for DownloadRegistration {
    fn drop(&mut self) {
        let mut blobs = self.store.download_registry.0.lock();
        let readers = blobs.get_mut(&self.blob_id).expect("each registration is counted");
        readers.count -= 1;
        if readers.count == 0 {
            blobs.remove(&self.blob_id);
        }
    }
}

impl ObjectStore {
    /// Returns the RPC methods of a gateway.
    pub fn create_router(self: &Arc<Self>) -> Router {
        let mut router = Router::default();
        router.add_async_handler(
            self,
            async |store: Arc<Self>, request: Request<ListDownloads>| {
                let blobs = store.download_registry.0.lock();
                let is_old =
                    |readers: &BlobReaders| readers.start.elapsed() >= request.message.min_duration;
                blobs.iter().filter(|(_, readers)| is_old(readers)).map(|(id, _)| *id).collect()
            },
        );
        router
    }

    /// Resolves once no download runs that began at least `min_duration` before this call.
    pub async fn wait_for_downloads(&self, min_duration: Duration) {
        let call_time = Instant::now();
        let is_old = |readers: &BlobReaders| readers.start + min_duration <= call_time;
        while self.download_registry.0.lock().values().any(is_old) {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// For a download of `content` that takes several reads. Returns `None` if `content` does not get
    /// the download grace by `deadline`. It then has at most one chunk.
    pub(super) async fn register_download(
        self: &Arc<Self>,
        object: &ObjectKey,
        content: &Content,
        deadline: Instant,
    ) -> Option<DownloadRegistration> {
        let blob_id = content.find_first_blob_id()?;
        let is_protected = {
            let mut blobs = self.download_registry.0.lock();
            let readers = BlobReaders { count: 0, start: Instant::now(), is_protected: false };
            let readers = blobs.entry(blob_id).or_insert(readers);
            readers.count += 1;
            readers.is_protected
        };
        let registration = DownloadRegistration { store: self.clone(), blob_id };
        if !is_protected && content.find_single_chunk_blob_id().is_some() {
            let shard_id = self.index().find_shard(object);
            let command = Command::ProtectChunk { object: object.clone(), blob_id };
            let outcome = self.index().run_command(shard_id, &command, deadline).await;
            let outcome = outcome.inspect_err(
                |error| warn_rate_limited!(%error, "cannot give a chunk the download grace"),
            );
            outcome.ok()?.ok()?;
            self.download_registry.0.lock().get_mut(&blob_id)?.is_protected = true;
        }
        Some(registration)
    }
}
