//! The GET pipeline: stream the chunks that a byte range covers, within the memory budget.
//!
//! A chunk's descriptor may be stale, because repair and compaction move fragments. A read that
//! finds them missing repeats the lookup, and continues only with a chunk of the same blob.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use groupstore_blob::BlobError;
use groupstore_index::rows::{BlobExtent, Content};
use groupstore_runtime::{TraceId, observe_stage};
use groupstore_types::{BlobId, Chunk, ChunkOwner, ObjectKey};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::ObjectStore;
use super::deadline::REQUEST_TIMEOUT;
use super::memory::Reservation;
use crate::GatewayError;

/// A long download reads the fragments that cover this many bytes at a time.
const READ_LENGTH: usize = 1 << 20;
const MAX_READ_AHEAD_COUNT: usize = 8;
const CHUNKS_PER_LOOKUP: u32 = 32;
/// Once the response has started, waiting for memory is better than truncating it.
const CONTINUATION_TIMEOUT: Duration = Duration::from_secs(30);

/// The part of one chunk that a range covers.
struct ChunkSlice {
    blob_id: BlobId,
    chunk_index: u32,
    range: Range<usize>,
}

struct SliceRead {
    owner: ChunkOwner,
    chunk: Chunk,
    range: Range<usize>,
    /// Whether the descriptor is in the object's row.
    is_inline: bool,
}

impl SliceRead {
    /// Fragments are read whole.
    fn get_buffered_length(&self) -> usize {
        let fragment_length = self.chunk.get_fragment_length() as usize;
        (self.range.end.div_ceil(fragment_length) - self.range.start / fragment_length)
            * fragment_length
    }
}

impl ObjectStore {
    /// Returns `range` of `content`. The first slice is read before returning, so that most
    /// failures are reported before any response header is sent.
    pub async fn read_content(
        self: &Arc<Self>,
        object: ObjectKey,
        content: Content,
        range: Range<u64>,
        deadline: Instant,
    ) -> Result<BoxStream<'static, Result<Bytes, GatewayError>>, GatewayError> {
        let size = range.end - range.start;
        match content {
            Content::Empty => Ok(stream::empty().boxed()),
            Content::Inline { blob_id, chunk } => {
                let owner = ChunkOwner { object, blob_id, chunk_index: 0 };
                let range = range.start as usize..range.end as usize;
                let read = SliceRead { owner, chunk, range, is_inline: true };
                let pool = self.download_memory.select_pool(size);
                let reservation = pool.reserve_bytes(read.get_buffered_length(), deadline).await?;
                Ok(stream_segments(self.read_slice(read, reservation, deadline).await?).boxed())
            }
            Content::Blobs(extents) => {
                let download = Download {
                    store: self.clone(),
                    trace_id: TraceId::get_current(),
                    object,
                    size,
                    slices: split_range(extents, range).peekable(),
                    chunks: VecDeque::new(),
                    reads: VecDeque::new(),
                };
                Box::pin(download.start_stream(deadline)).await
            }
        }
    }

    /// Returns segments, the last of which owns `reservation`.
    async fn read_slice(
        &self,
        read: SliceRead,
        reservation: Reservation,
        deadline: Instant,
    ) -> Result<Vec<Bytes>, GatewayError> {
        let SliceRead { owner, mut chunk, range, is_inline } = read;
        let start = Instant::now();
        let payload = loop {
            let result = self.blobs.read_range(&owner, &chunk, range.clone(), deadline).await;
            if !matches!(result, Err(BlobError::FragmentsMissing)) {
                break result?;
            }
            let current_chunk = Box::pin(self.find_chunk(&owner, is_inline, deadline)).await?;
            match current_chunk.ok_or(GatewayError::ObjectReplaced)? {
                current_chunk if current_chunk == chunk => break result?,
                current_chunk => chunk = current_chunk,
            }
        };
        observe_stage!("gateway_read", start);
        let mut segments: Vec<_> = payload.into_segments().collect();
        let last_segment = segments.pop().map(|segment| reservation.attach_to(segment));
        segments.extend(last_segment);
        Ok(segments)
    }

    async fn find_chunk(
        &self,
        owner: &ChunkOwner,
        is_inline: bool,
        deadline: Instant,
    ) -> Result<Option<Chunk>, GatewayError> {
        if !is_inline {
            let indexes = owner.chunk_index..owner.chunk_index + 1;
            return Ok(self
                .index
                .get_chunks(&owner.object, owner.blob_id, indexes, deadline)
                .await?
                .pop());
        }
        let row = self.index.get_object(&owner.object, deadline).await?;
        Ok(match row.map(|row| row.value.content) {
            Some(Content::Inline { blob_id, chunk }) if blob_id == owner.blob_id => Some(chunk),
            _ => None,
        })
    }
}

fn stream_segments(segments: Vec<Bytes>) -> impl Stream<Item = Result<Bytes, GatewayError>> {
    stream::iter(segments).map(Ok)
}

/// A download of chunks that have rows of their own.
struct Download<I: Iterator> {
    store: Arc<ObjectStore>,
    trace_id: Option<TraceId>,
    object: ObjectKey,
    size: u64,
    /// The bytes for which no read has started.
    slices: std::iter::Peekable<I>,
    /// The descriptors of the first items of `slices`.
    chunks: VecDeque<Chunk>,
    /// Each read is a task, so that its deadline does not pass while the client is slow.
    reads: VecDeque<JoinHandle<Result<Vec<Bytes>, GatewayError>>>,
}

impl<I: Iterator<Item = ChunkSlice> + Send + 'static> Download<I> {
    async fn start_stream(
        mut self,
        deadline: Instant,
    ) -> Result<BoxStream<'static, Result<Bytes, GatewayError>>, GatewayError> {
        let first_segments = self.read_segments(deadline).await?.unwrap_or_default();
        let rest = stream::try_unfold(self, |mut download| async move {
            let result = download.read_segments(Instant::now() + CONTINUATION_TIMEOUT).await;
            let segments = result.inspect_err(|error| error.log_failure(download.trace_id))?;
            Ok::<_, GatewayError>(segments.map(|segments| (stream_segments(segments), download)))
        });
        Ok(stream_segments(first_segments).chain(rest.try_flatten()).boxed())
    }

    /// Returns the next bytes, and reads ahead if memory is abundant.
    async fn read_segments(
        &mut self,
        deadline: Instant,
    ) -> Result<Option<Vec<Bytes>>, GatewayError> {
        let store = self.store.clone();
        let pool = store.download_memory.select_pool(self.size);
        let start_step = || deadline.min(Instant::now() + REQUEST_TIMEOUT);
        while (self.reads.is_empty()
            || self.reads.len() < MAX_READ_AHEAD_COUNT && pool.is_nearly_empty())
            && let Some(read) = self.plan_read(start_step()).await?
        {
            let reservation = pool.reserve_bytes(read.get_buffered_length(), deadline).await?;
            let (store, deadline) = (store.clone(), start_step());
            let task = async move { store.read_slice(read, reservation, deadline).await };
            self.reads.push_back(tokio::spawn(TraceId::enter_scope(self.trace_id, task)));
        }
        let Some(read) = self.reads.pop_front() else { return Ok(None) };
        read.await.map_err(|_| GatewayError::Overloaded)?.map(Some)
    }

    async fn plan_read(&mut self, deadline: Instant) -> Result<Option<SliceRead>, GatewayError> {
        let Some(slice) = self.slices.peek_mut() else { return Ok(None) };
        let ChunkSlice { blob_id, chunk_index, .. } = *slice;
        if self.chunks.is_empty() {
            let chunk_count = (self.size / READ_LENGTH as u64 + 1).min(CHUNKS_PER_LOOKUP.into());
            let indexes = chunk_index..chunk_index + chunk_count as u32;
            self.chunks =
                self.store.index.get_chunks(&self.object, blob_id, indexes, deadline).await?.into();
        }
        let chunk = self.chunks.front().ok_or(GatewayError::ObjectReplaced)?.clone();
        let end = (slice.range.start + READ_LENGTH)
            .next_multiple_of(chunk.get_fragment_length() as usize);
        let range = slice.range.start..end.min(slice.range.end);
        slice.range.start = range.end;
        if slice.range.is_empty() {
            self.slices.next();
            self.chunks.pop_front();
        }
        let owner = ChunkOwner { object: self.object.clone(), blob_id, chunk_index };
        Ok(Some(SliceRead { owner, chunk, range, is_inline: false }))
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
