//! Keeps the bytes of a running download from being reclaimed after their object is deleted.
//!
//! The chunks of a deleted blob stay for the download grace. By then the cleanup worker has learned
//! from each gateway which blobs it still reads, and it skips those. An inline chunk has no grace, so a
//! download that cannot read it at once has it moved to a blob. Erasure overrides all of this.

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
use tokio::time::Instant;

use crate::{ObjectStore, create_deadline};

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

    /// For a download of `content` that takes several reads. Returns `None` if `content` is empty.
    pub(super) fn register_download(
        self: &Arc<Self>,
        object: &ObjectKey,
        content: &Content,
    ) -> Option<DownloadRegistration> {
        let blob_id = content.find_first_blob_id()?;
        let mut blobs = self.download_registry.0.lock();
        let readers =
            blobs.entry(blob_id).or_insert(BlobReaders { count: 0, start: Instant::now() });
        readers.count += 1;
        drop(blobs);
        // Only its object's ETag verifies a chunk without a seal, so that stays in the same row.
        let is_sealed = matches!(content, Content::Inline { chunk, .. } if chunk.seal.is_some());
        if is_sealed && content.find_movable_blob_id().is_some() {
            self.start_inline_move(object.clone(), blob_id);
        }
        Some(DownloadRegistration { store: self.clone(), blob_id })
    }

    /// The download does not wait for this, and needs it only if its object is deleted.
    fn start_inline_move(&self, object: ObjectKey, blob_id: BlobId) {
        let index = self.index().clone();
        tokio::spawn(async move {
            let shard_id = index.find_shard(&object);
            let command = Command::MoveInlineChunk { object, blob_id };
            if let Err(error) = index.run_command(shard_id, &command, create_deadline()).await {
                warn_rate_limited!(%error, "a slow download ends early if its object is deleted");
            }
        });
    }
}
