//! The GET pipeline: stream a byte range window by window, within the memory budget.
//!
//! A slow client holds its current window until it has read it. So windows shrink as the pool fills,
//! which lets any number of slow downloads continue.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use groupstore_index::protocol::IndexedChunk;
use groupstore_index::rows::{BlobExtent, Content, ObjectValue};
use groupstore_runtime::TraceId;
use groupstore_runtime::panics::isolate_panic;
use groupstore_types::{BlobId, ChunkOwner, ObjectKey};
use tokio::time::{Instant, sleep};

use super::memory::{MemoryPool, Stage};
use super::window::Window;
use crate::admission::scope::{charge_bytes, get_partial_deadline};
use crate::thresholds::{
    ABUNDANT_SIXTEENTHS, ADMISSION_TIMEOUT, DOWNLOAD_RETRY_DELAY, DOWNLOAD_RETRY_TIMEOUT,
    DOWNLOAD_WINDOW_DIVISOR, MAX_DOWNLOAD_WINDOW_LENGTH, MIN_DOWNLOAD_WINDOW_LENGTH,
    REQUEST_TIMEOUT,
};
use crate::{ErrorClass, GatewayError, ObjectStore, get_deadline};

const MAX_READ_AHEAD_COUNT: usize = 8;
const MAX_CHUNKS_PER_LOOKUP: u64 = 32;

pub type ByteStream = BoxStream<'static, Result<Bytes, GatewayError>>;

#[non_exhaustive]
pub struct DownloadRequest {
    pub object: ObjectKey,
    pub value: ObjectValue,
    /// Within the object's size.
    pub range: Range<u64>,
}

impl DownloadRequest {
    pub fn new(object: ObjectKey, value: ObjectValue, range: Range<u64>) -> Self {
        Self { object, value, range }
    }
}

impl ObjectStore {
    /// The first window is read before returning, so that most failures are reported before any
    /// response header is sent.
    pub async fn open_download(
        self: &Arc<Self>,
        request: DownloadRequest,
    ) -> Result<ByteStream, GatewayError> {
        charge_bytes(request.range.end - request.range.start);
        let (mut planner, deadline) = (WindowPlanner::new(request), get_deadline());
        let Some(mut window) = planner.plan_window(self, deadline).await? else {
            return Ok(stream::empty().boxed());
        };
        let (length, memory_deadline) =
            (window.get_buffered_length(), get_partial_deadline(ADMISSION_TIMEOUT));
        let reservation = self.memory.downloads.reserve_bytes(length, Stage::New, memory_deadline);
        let first =
            stream_segments(self.read_window(&mut window, reservation.await?, deadline).await?);
        if planner.is_finished() {
            return Ok(first.boxed());
        }
        let (store, trace_id) = (self.clone(), TraceId::get_current());
        let download = Download { store, trace_id, planner, reads: VecDeque::new() };
        let rest = stream::try_unfold(download, |mut download| async move {
            let result = download.read_segments().await;
            let segments = result.inspect_err(|error| error.log_failure(download.trace_id))?;
            Ok::<_, GatewayError>(segments.map(|segments| (stream_segments(segments), download)))
        });
        Ok(first.chain(rest.try_flatten()).boxed())
    }
}

fn stream_segments(segments: Vec<Bytes>) -> impl Stream<Item = Result<Bytes, GatewayError>> {
    stream::iter(segments).map(Ok)
}

fn is_abundant(pool: &MemoryPool, length: usize) -> bool {
    pool.get_used_bytes() + length <= pool.get_sixteenths(ABUNDANT_SIXTEENTHS)
}

/// The part of one blob that remains to be planned.
struct BlobRange {
    blob_id: BlobId,
    unit_length: u64,
    range: Range<u64>,
}

/// Divides a range of an object into windows.
struct WindowPlanner {
    object: ObjectKey,
    is_inline: bool,
    /// In reverse order, and none is empty.
    blob_ranges: Vec<BlobRange>,
    /// The next chunks of the current blob, in reverse order.
    chunks: Vec<IndexedChunk>,
}

impl WindowPlanner {
    fn new(DownloadRequest { object, value, range }: DownloadRequest) -> Self {
        let is_inline = matches!(value.content, Content::Inline { .. });
        let (mut blob_ranges, chunks) = match value.content {
            Content::Empty => Default::default(),
            Content::Inline { blob_id, chunk } => (
                vec![BlobRange { blob_id, unit_length: chunk.length.into(), range }],
                vec![IndexedChunk { chunk_index: 0, chunk }],
            ),
            Content::Blobs(extents) => (split_range(&extents, range), Vec::new()),
        };
        blob_ranges.retain(|blob| !blob.range.is_empty());
        blob_ranges.reverse();
        Self { object, is_inline, blob_ranges, chunks }
    }

    fn is_finished(&self) -> bool {
        self.blob_ranges.is_empty()
    }

    /// Changes nothing if it fails.
    async fn plan_window(
        &mut self,
        store: &ObjectStore,
        deadline: Instant,
    ) -> Result<Option<Window>, GatewayError> {
        let Some(BlobRange { blob_id, unit_length, range }) = self.blob_ranges.last_mut() else {
            return Ok(None);
        };
        if self.chunks.is_empty() {
            let unit_index = range.start / *unit_length;
            let max_count =
                MAX_CHUNKS_PER_LOOKUP.min(range.end.div_ceil(*unit_length) - unit_index);
            let lookup = store.find_chunks(
                &self.object,
                *blob_id,
                unit_index as u32,
                max_count as usize,
                deadline,
            );
            self.chunks = Box::pin(lookup).await?;
            self.chunks.reverse();
        }
        // The chunks of a deleted blob disappear one by one.
        let IndexedChunk { chunk_index, chunk } =
            self.chunks.last().ok_or(GatewayError::ObjectReplaced)?.clone();
        let chunk_offset = u64::from(chunk_index) * *unit_length;
        let chunk_end = chunk_offset + u64::from(chunk.length);
        if !(chunk_offset..chunk_end).contains(&range.start) {
            return Err(GatewayError::ObjectReplaced);
        }
        let [start, max_end] =
            [range.start, range.end.min(chunk_end)].map(|offset| (offset - chunk_offset) as usize);
        let pool = &store.memory.downloads;
        let end = if self.is_inline && is_abundant(pool, max_end - start) {
            // One read cannot be interrupted by the object's deletion.
            max_end
        } else {
            max_end.min(choose_window_end(pool, start, chunk.get_fragment_length() as usize))
        };
        let owner = ChunkOwner { object: self.object.clone(), blob_id: *blob_id, chunk_index };
        range.start = chunk_offset + end as u64;
        if range.is_empty() {
            self.blob_ranges.pop();
            self.chunks.clear();
        } else if range.start == chunk_end {
            self.chunks.pop();
        }
        Ok(Some(Window { owner, chunk, range: start..end, is_inline: self.is_inline }))
    }
}

/// `start` and the result are offsets in a chunk.
fn choose_window_end(pool: &MemoryPool, start: usize, fragment_length: usize) -> usize {
    let length = match is_abundant(pool, MAX_DOWNLOAD_WINDOW_LENGTH) {
        true => MAX_DOWNLOAD_WINDOW_LENGTH,
        false => (pool.get_free_bytes() / DOWNLOAD_WINDOW_DIVISOR).min(MAX_DOWNLOAD_WINDOW_LENGTH),
    };
    let alignment =
        if length >= fragment_length { fragment_length } else { MIN_DOWNLOAD_WINDOW_LENGTH };
    (start + length.max(1)).next_multiple_of(alignment)
}

fn split_range(extents: &[BlobExtent], range: Range<u64>) -> Vec<BlobRange> {
    let mut extent_offset = 0;
    let select_range = |&BlobExtent { blob_id, size, chunk_length }| {
        let [start, end] =
            [range.start, range.end].map(|offset| offset.saturating_sub(extent_offset).min(size));
        extent_offset += size;
        BlobRange { blob_id, unit_length: chunk_length.into(), range: start..end }
    };
    extents.iter().map(select_range).collect()
}

/// A download whose response has started.
struct Download {
    store: Arc<ObjectStore>,
    trace_id: Option<TraceId>,
    planner: WindowPlanner,
    /// Each read is a task, so that it proceeds while the connection waits for its client.
    /// Dropping a handle cancels its task.
    reads: VecDeque<futures::future::RemoteHandle<Result<Vec<Bytes>, GatewayError>>>,
}

impl Download {
    /// Returns the next window, and reads ahead if memory is abundant.
    async fn read_segments(&mut self) -> Result<Option<Vec<Bytes>>, GatewayError> {
        while self.should_start_read()
            && let Some(window) = self.plan_window().await?
        {
            let store = self.store.clone();
            let read = isolate_panic(read_with_retries(store, window));
            let (task, handle) =
                read.map(|result| result.unwrap_or(Err(GatewayError::Panicked))).remote_handle();
            tokio::spawn(TraceId::enter_scope(self.trace_id, task));
            self.reads.push_back(handle);
        }
        let Some(read) = self.reads.pop_front() else { return Ok(None) };
        read.await.map(Some)
    }

    fn should_start_read(&self) -> bool {
        // The latest reads may not have reserved their memory yet.
        let length = (self.reads.len() + 1) * MAX_DOWNLOAD_WINDOW_LENGTH;
        self.reads.is_empty()
            || self.reads.len() < MAX_READ_AHEAD_COUNT
                && is_abundant(&self.store.memory.downloads, length)
    }

    async fn plan_window(&mut self) -> Result<Option<Window>, GatewayError> {
        let retry_deadline = Instant::now() + DOWNLOAD_RETRY_TIMEOUT;
        loop {
            match self.planner.plan_window(&self.store, Instant::now() + REQUEST_TIMEOUT).await {
                Err(error) => wait_for_retry(error, retry_deadline).await?,
                result => return result,
            }
        }
    }
}

async fn read_with_retries(
    store: Arc<ObjectStore>,
    mut window: Window,
) -> Result<Vec<Bytes>, GatewayError> {
    let retry_deadline = Instant::now() + DOWNLOAD_RETRY_TIMEOUT;
    loop {
        let (pool, length) = (&store.memory.downloads, window.get_buffered_length());
        let reservation = pool.reserve_bytes(length, Stage::Running, retry_deadline).await?;
        match store.read_window(&mut window, reservation, Instant::now() + REQUEST_TIMEOUT).await {
            Err(error) => wait_for_retry(error, retry_deadline).await?,
            result => return result,
        }
    }
}

/// Returns `error` if it is permanent, or if `retry_deadline` has passed.
async fn wait_for_retry(error: GatewayError, retry_deadline: Instant) -> Result<(), GatewayError> {
    let is_transient = matches!(error.classify(), ErrorClass::Refused(_))
        && !matches!(error, GatewayError::ObjectReplaced);
    if !is_transient || Instant::now() >= retry_deadline {
        return Err(error);
    }
    sleep(DOWNLOAD_RETRY_DELAY).await;
    Ok(())
}
