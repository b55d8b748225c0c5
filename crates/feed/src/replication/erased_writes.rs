//! Keeps the write IDs of the tasks that an erasure has removed, without their keys' names.
//!
//! A fence needs the name. So the key's next task takes the ID over, and fences it before it writes.

use std::collections::BTreeMap;

use groupstore_index::feed::KeyDigest;
use serde::{Deserialize, Serialize};

use super::recheck::MAX_REQUEST_AGE_MS;

/// Bounds the checkpoint. An erasure adds at most one window of tasks beyond it.
const MAX_WRITE_COUNT: usize = 4096;

#[derive(Default, Serialize, Deserialize)]
pub struct ErasedWrites(BTreeMap<[u8; 16], ErasedWrite>);

#[derive(Serialize, Deserialize)]
struct ErasedWrite {
    write_id: u64,
    /// No site accepts the write after this time.
    expires_unix_ms: u64,
}

impl ErasedWrites {
    pub fn add_write(&mut self, digest: KeyDigest, write_id: u64, now_unix_ms: u64) {
        let expires_unix_ms = now_unix_ms + MAX_REQUEST_AGE_MS;
        self.0.insert(digest.0, ErasedWrite { write_id, expires_unix_ms });
    }

    /// Calls `compute_digest` only if there is any write.
    pub fn take_write_id(&mut self, compute_digest: impl FnOnce() -> KeyDigest) -> Option<u64> {
        let digest = (!self.0.is_empty()).then(compute_digest)?;
        Some(self.0.remove(&digest.0)?.write_id)
    }

    pub fn remove_expired(&mut self, now_unix_ms: u64) {
        self.0.retain(|_, write| now_unix_ms < write.expires_unix_ms);
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= MAX_WRITE_COUNT
    }
}
