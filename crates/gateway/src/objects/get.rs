//! The GET pipeline: look up the row, then stream the chunks that a byte range covers.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use groupstore_index::rows::{BlobExtent, Content, ObjectRow};
use groupstore_runtime::observe_stage;
use groupstore_types::{BlobId, Chunk, ObjectKey};
use tokio::time::Instant;

use super::{ObjectStore, start_deadline};
use crate::GatewayError;

const READ_AHEAD_CHUNK_COUNT: usize = 2;

/// The part of one chunk that a range covers.
struct ChunkSlice {
    blob_id: BlobId,
    chunk_index: u32,
    range: Range<usize>,
}

impl ObjectStore {
    pub async fn find_object(
        &self,
        object: &ObjectKey,
        deadline: Instant,
    ) -> Result<Option<ObjectRow>, GatewayError> {
        let start = Instant::now();
        let result = self.index.get_object(object, deadline).await;
        observe_stage!("gateway_index_lookup", start);
        Ok(result?)
    }

    /// Returns `range` of `content`. The first chunk is read before returning, so that most
    /// failures are reported before any response header is sent.
    pub async fn read_content(
        self: &Arc<Self>,
        object: ObjectKey,
        content: Content,
        range: Range<u64>,
        deadline: Instant,
    ) -> Result<BoxStream<'static, Result<Bytes, GatewayError>>, GatewayError> {
        let mut slices = match content {
            Content::Empty => return Ok(stream::empty().boxed()),
            Content::Inline { blob_id, chunk } => {
                let slice = ChunkSlice {
                    blob_id,
                    chunk_index: 0,
                    range: range.start as usize..range.end as usize,
                };
                return Ok(
                    stream::iter([Ok(self.read_slice(slice, &chunk, deadline).await?)]).boxed()
                );
            }
            Content::Blobs(extents) => split_range(extents, range),
        };
        let Some(first_slice) = slices.next() else { return Ok(stream::empty().boxed()) };
        let first_bytes = self.locate_and_read_slice(&object, first_slice, deadline).await?;
        let store = self.clone();
        // Each read is a task, so that its deadline does not run while the client is slow.
        let start_read = move |slice| {
            let (store, object) = (store.clone(), object.clone());
            tokio::spawn(async move {
                store.locate_and_read_slice(&object, slice, start_deadline()).await
            })
        };
        let rest = stream::iter(slices).map(start_read).buffered(READ_AHEAD_CHUNK_COUNT);
        let rest = rest.map_err(|_| GatewayError::Overloaded).and_then(std::future::ready);
        Ok(stream::iter([Ok(first_bytes)]).chain(rest).boxed())
    }

    async fn locate_and_read_slice(
        &self,
        object: &ObjectKey,
        slice: ChunkSlice,
        deadline: Instant,
    ) -> Result<Bytes, GatewayError> {
        let chunk_indexes = slice.chunk_index..slice.chunk_index + 1;
        let chunks = self.index.get_chunks(object, slice.blob_id, chunk_indexes, deadline).await?;
        self.read_slice(slice, chunks.first().ok_or(GatewayError::ObjectReplaced)?, deadline).await
    }

    async fn read_slice(
        &self,
        slice: ChunkSlice,
        chunk: &Chunk,
        deadline: Instant,
    ) -> Result<Bytes, GatewayError> {
        let start = Instant::now();
        let result = self.blobs.read_chunk(slice.blob_id, slice.chunk_index, chunk, deadline).await;
        observe_stage!("gateway_read", start);
        Ok(result?.slice(slice.range))
    }
}

fn split_range(extents: Vec<BlobExtent>, range: Range<u64>) -> impl Iterator<Item = ChunkSlice> {
    let mut extent_offset = 0;
    extents.into_iter().flat_map(move |BlobExtent { blob_id, size, chunk_length }| {
        let [start, end] =
            [range.start, range.end].map(|offset| offset.saturating_sub(extent_offset).min(size));
        extent_offset += size;
        let chunk_length = u64::from(chunk_length);
        let chunk_indexes =
            if start < end { start / chunk_length..end.div_ceil(chunk_length) } else { 0..0 };
        chunk_indexes.map(move |chunk_index| {
            let clamp = |offset: u64| {
                offset.saturating_sub(chunk_index * chunk_length).min(chunk_length) as usize
            };
            ChunkSlice { blob_id, chunk_index: chunk_index as u32, range: clamp(start)..clamp(end) }
        })
    })
}
