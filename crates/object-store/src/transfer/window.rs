//! Reads one window of a download: a byte range within one chunk.
//!
//! A chunk's descriptor may be stale, because repair and compaction move fragments. A read that
//! finds them missing repeats the lookup, and continues only with a chunk of the same blob.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use groupstore_blob::BlobError;
use groupstore_index::protocol::{IndexedChunk, Query};
use groupstore_index::rows::Content;
use groupstore_runtime::observe_stage;
use groupstore_types::{BlobId, Chunk, ChunkOwner, ObjectKey};
use tokio::time::Instant;

use super::memory::Reservation;
use crate::{GatewayError, ObjectStore};

#[derive(Clone)]
pub struct Window {
    pub owner: ChunkOwner,
    pub chunk: Chunk,
    pub range: Range<usize>,
    /// Whether the descriptor is in the object's row.
    pub is_inline: bool,
}

impl Window {
    /// The memory that the read needs. Fragments are read whole.
    pub fn get_buffered_length(&self) -> usize {
        let fragment_length = self.chunk.get_fragment_length() as usize;
        (self.range.end.div_ceil(fragment_length) - self.range.start / fragment_length)
            * fragment_length
    }
}

impl ObjectStore {
    /// Returns segments, the last of which owns `reservation`. Reports lost bytes as a problem.
    pub(super) async fn read_window(
        self: &Arc<Self>,
        window: &mut Window,
        mut reservation: Reservation,
        deadline: Instant,
    ) -> Result<Vec<Bytes>, GatewayError> {
        let start = Instant::now();
        let result = self.fetch_window(window, deadline).await;
        if let Err(GatewayError::DataLost(_)) = result {
            self.report_loss(window);
        }
        let mut segments = result?;
        observe_stage!("gateway_read", start);
        if window.range.len() < reservation.get_length() / 2 {
            segments = vec![segments.concat().into()];
            reservation.shrink_to(window.range.len());
        }
        let last_segment = segments.pop().map(|segment| reservation.attach_to(segment));
        segments.extend(last_segment);
        Ok(segments)
    }

    /// Updates the descriptor in `window` if the chunk has moved.
    pub(super) async fn fetch_window(
        &self,
        window: &mut Window,
        deadline: Instant,
    ) -> Result<Vec<Bytes>, GatewayError> {
        loop {
            let Window { owner, chunk, range, .. } = &*window;
            let error = match self.blobs.read_range(owner, chunk, range.clone(), deadline).await {
                Ok(payload) => return Ok(payload.into_segments().collect()),
                Err(error @ BlobError::FragmentsMissing) => error,
                Err(error) => return Err(error.into()),
            };
            let current_chunk = Box::pin(self.find_current_chunk(window, deadline)).await?;
            match current_chunk.ok_or(GatewayError::ObjectReplaced)? {
                current_chunk if current_chunk == window.chunk => {
                    return Err(GatewayError::DataLost(error.to_string()));
                }
                current_chunk => window.chunk = current_chunk,
            }
        }
    }

    async fn find_current_chunk(
        &self,
        window: &Window,
        deadline: Instant,
    ) -> Result<Option<Chunk>, GatewayError> {
        let ChunkOwner { object, blob_id, chunk_index } = &window.owner;
        if !window.is_inline {
            let found = self.find_chunks(object, *blob_id, *chunk_index, 1, deadline).await?.pop();
            return Ok(found
                .filter(|found| found.chunk_index == *chunk_index)
                .map(|found| found.chunk));
        }
        let row = self.index().get_object(object, deadline).await?;
        Ok(match row.map(|row| row.value.content) {
            Some(Content::Inline { blob_id: current_id, chunk }) if current_id == *blob_id => {
                Some(chunk)
            }
            _ => None,
        })
    }

    pub(super) async fn find_chunks(
        &self,
        object: &ObjectKey,
        blob_id: BlobId,
        unit_index: u32,
        max_count: usize,
        deadline: Instant,
    ) -> Result<Vec<IndexedChunk>, GatewayError> {
        let query = Query::FindChunks { blob_id, unit_index, max_count };
        Ok(self.index().run_query(self.index().find_shard(object), &query, deadline).await?)
    }
}
