//! Keeps the write IDs of the tasks that an erasure has removed, without their keys' names.
//!
//! Each is fenced without its name. The key's next task takes the ID over, so that it does not
//! write before that.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use groupstore_index::feed::KeyDigest;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Replicator;
use super::recheck::MAX_REQUEST_AGE_MS;

/// Bounds the checkpoint. An erasure adds at most one window of tasks beyond it.
const MAX_WRITE_COUNT: usize = 4096;
const RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_FENCES: usize = 16;

#[derive(Default, Serialize, Deserialize)]
pub struct ErasedWrites(BTreeMap<[u8; 16], ErasedWrite>);

#[derive(Serialize, Deserialize)]
struct ErasedWrite {
    write_id: u64,
    /// No site accepts the write after this time.
    expires_unix_ms: u64,
    #[serde(skip)]
    is_fenced: bool,
}

impl ErasedWrites {
    pub fn add_write(&mut self, digest: KeyDigest, write_id: u64, now_unix_ms: u64) {
        let expires_unix_ms = now_unix_ms + MAX_REQUEST_AGE_MS;
        self.0.insert(digest.0, ErasedWrite { write_id, expires_unix_ms, is_fenced: false });
    }

    /// Calls `compute_digest` only if there is any write.
    pub fn take_write_id(&mut self, compute_digest: impl FnOnce() -> KeyDigest) -> Option<u64> {
        let digest = (!self.0.is_empty()).then(compute_digest)?;
        Some(self.0.remove(&digest.0)?.write_id)
    }

    pub fn list_unfenced_ids(&self) -> impl Iterator<Item = u64> {
        self.0.values().filter(|write| !write.is_fenced).map(|write| write.write_id)
    }

    pub fn remove_expired(&mut self, now_unix_ms: u64) {
        self.0.retain(|_, write| now_unix_ms < write.expires_unix_ms);
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= MAX_WRITE_COUNT
    }
}

impl Replicator {
    pub(super) async fn fence_erased_writes(&mut self) {
        if let Some(result) = self.fences.try_join_next() {
            let fenced_ids = result.expect("a panic aborts the process");
            for write in self.state.erased_writes.0.values_mut() {
                write.is_fenced |= fenced_ids.contains(&write.write_id);
            }
            if self.state.erased_writes.list_unfenced_ids().next().is_none() {
                // A write may have arrived after the erasure's sweep, and before its fence.
                self.request_sweep(false).await;
            }
        }
        let write_ids = self.state.erased_writes.list_unfenced_ids().take(MAX_CONCURRENT_FENCES);
        let write_ids = Vec::from_iter(write_ids);
        if write_ids.is_empty() || !self.fences.is_empty() {
            return;
        }
        let replication = self.replication.clone();
        self.fences.spawn(async move {
            let replication = &replication;
            let fence = |write_id| async move {
                let _permit = replication.limiter.acquire_permit(true).await;
                replication.get_target_site_id().await.ok()?;
                replication.site.fence_unnamed_write(write_id).await.ok().map(|()| write_id)
            };
            let results = join_all(write_ids.into_iter().map(fence)).await;
            if results.contains(&None) {
                sleep(RETRY_DELAY).await;
            }
            results.into_iter().flatten().collect()
        });
    }
}
