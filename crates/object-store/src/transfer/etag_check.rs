//! Verifies the download of a whole object of several chunks against its ETag.
//!
//! A chunk of format 1 or 2 has no digest of its own. If it is decoded from parity without a spare
//! fragment, only the ETag can show that the result is right. Hashing starts at the first such
//! window, by reading the earlier bytes again, so other downloads pay nothing.
//! Invariant: the last window is released only after the comparison.

use std::sync::Arc;

use bytes::Bytes;
use groupstore_blob::ChunkData;
use groupstore_index::rows::{Content, ETag};
use md5::{Digest, Md5};

use super::DownloadRequest;
use super::planner::WindowPlanner;
use super::window::Window;
use crate::{GatewayError, ObjectStore};

pub struct EtagCheck {
    request: DownloadRequest,
    /// The number of bytes that were passed to [`Self::check_window`].
    offset: u64,
    /// The first window that was not verified, and the hash of all bytes so far.
    suspect: Option<(Window, EtagHasher)>,
}

impl EtagCheck {
    pub fn new(request: &DownloadRequest) -> Option<Box<Self>> {
        // With a customer key the ETag is no MD5, and every chunk is authenticated.
        let is_checkable = matches!(request.value.content, Content::Blobs(_))
            && request.value.customer_key_check.is_none()
            && request.range == (0..request.value.digest.size);
        is_checkable.then(|| Box::new(Self { request: request.clone(), offset: 0, suspect: None }))
    }

    /// Must see every window, in order.
    pub async fn check_window(
        &mut self,
        store: &Arc<ObjectStore>,
        window: Window,
        data: &ChunkData,
    ) -> Result<(), GatewayError> {
        let suspect = match self.suspect.take() {
            None if !data.is_verified => Some((window, self.hash_earlier_bytes(store).await?)),
            suspect => suspect,
        };
        self.offset += data.bytes.len() as u64;
        let Some((window, hasher)) = suspect else { return Ok(()) };
        let hasher = hasher.add_bytes(store, data.bytes.clone()).await;
        let digest = &self.request.value.digest;
        if self.offset < digest.size {
            self.suspect = Some((window, hasher));
        } else if hasher.compute_md5(digest.etag) != digest.etag.md5 {
            store.report_loss(&window);
            return Err(GatewayError::EtagMismatch);
        }
        Ok(())
    }

    async fn hash_earlier_bytes(
        &self,
        store: &Arc<ObjectStore>,
    ) -> Result<EtagHasher, GatewayError> {
        let mut hasher = EtagHasher::default();
        if let Content::Blobs(extents) = &self.request.value.content {
            hasher.unhashed_part_sizes = extents.iter().rev().map(|extent| extent.size).collect();
        }
        let mut planner =
            WindowPlanner::new(&DownloadRequest { range: 0..self.offset, ..self.request.clone() });
        while let Some(mut planned) = planner.plan_window_with_retries(store).await? {
            let data = store.read_window_with_retries(&mut planned).await?;
            hasher = hasher.add_bytes(store, data.bytes).await;
        }
        Ok(hasher)
    }
}

#[derive(Default)]
struct EtagHasher {
    /// In reverse order. An object that was not uploaded in parts has one.
    unhashed_part_sizes: Vec<u64>,
    current_part: Md5,
    part_md5s: Vec<[u8; 16]>,
}

impl EtagHasher {
    /// `bytes` is within one part.
    async fn add_bytes(mut self, store: &ObjectStore, bytes: Bytes) -> Self {
        let hash_bytes = move || {
            self.finish_parts();
            self.current_part.update(&bytes);
            *self.unhashed_part_sizes.last_mut().expect("a part holds the bytes") -=
                bytes.len() as u64;
            self.finish_parts();
            self
        };
        store.environment().run_blocking(hash_bytes).await
    }

    fn finish_parts(&mut self) {
        while self.unhashed_part_sizes.pop_if(|size| *size == 0).is_some() {
            self.part_md5s.push(self.current_part.finalize_reset().into());
        }
    }

    fn compute_md5(&self, etag: ETag) -> [u8; 16] {
        match etag.part_count {
            0 => self.part_md5s[0],
            _ => Md5::digest(self.part_md5s.as_flattened()).into(),
        }
    }
}
