//! Divides a byte range of an object into windows.
//!
//! A slow client holds its current window until it has read it. So windows shrink as the pool fills.
//! A window's memory is reserved as its length is chosen, and only if it is free. One window of the
//! minimum length is part of each connection's allowance, so no download waits for another's client.

use std::ops::Range;
use std::time::Duration;

use groupstore_index::protocol::IndexedChunk;
use groupstore_index::rows::{BlobExtent, Content, MAX_FIXED_INLINE_LENGTH};
use groupstore_types::{BlobId, ChunkOwner, CustomerKey, ObjectKey};
use smallvec::{SmallVec, smallvec};
use tokio::time::Instant;

use super::DownloadRequest;
use super::memory::{MemoryPool, Reservation, Stage};
use super::window::{Window, get_read_unit, wait_for_retry};
use crate::thresholds::{
    ABUNDANT_SIXTEENTHS, DOWNLOAD_RETRY_TIMEOUT, DOWNLOAD_WINDOW_DIVISOR,
    MAX_DOWNLOAD_WINDOW_LENGTH, MIN_DOWNLOAD_WINDOW_LENGTH, NEW_TRANSFER_SIXTEENTHS,
    PHOTO_WINDOW_LENGTH, PHOTO_WINDOW_SIXTEENTHS, REQUEST_TIMEOUT,
};
use crate::{GatewayError, ObjectStore};

const MAX_CHUNKS_PER_LOOKUP: u64 = 32;

/// Whether memory is still abundant after `length` more bytes.
pub fn is_abundant(pool: &MemoryPool, length: usize) -> bool {
    pool.get_used_bytes() + length <= pool.get_sixteenths(ABUNDANT_SIXTEENTHS)
}

pub struct PlannedWindow {
    pub window: Window,
    /// `None` if the window is at most [`MIN_DOWNLOAD_WINDOW_LENGTH`] long.
    pub reservation: Option<Reservation>,
    pub retry_timeout: Duration,
}

/// The part of one blob that remains to be planned.
struct BlobRange {
    blob_id: BlobId,
    unit_length: u64,
    range: Range<u64>,
}

pub struct WindowPlanner {
    object: ObjectKey,
    /// How long a failed lookup or read is retried once the first window has been returned.
    pub retry_timeout: Duration,
    object_size: u64,
    is_inline: bool,
    md5: Option<[u8; 16]>,
    customer_key: Option<CustomerKey>,
    /// In reverse order, and none is empty.
    blob_ranges: SmallVec<[BlobRange; 1]>,
    /// The next chunks of the current blob, in reverse order.
    chunks: Vec<IndexedChunk>,
}

impl WindowPlanner {
    pub fn new(DownloadRequest { object, value, range, customer_key }: &DownloadRequest) -> Self {
        let (object, range, customer_key) = (object.clone(), range.clone(), customer_key.clone());
        let is_inline = matches!(value.content, Content::Inline { .. });
        let digest = &value.digest;
        let md5 = (is_inline && digest.etag.part_count == 0).then_some(digest.etag.md5);
        let (mut blob_ranges, chunks) = match &value.content {
            Content::Empty => Default::default(),
            &Content::Inline { blob_id, ref chunk } => (
                smallvec![BlobRange { blob_id, unit_length: chunk.length.into(), range }],
                vec![IndexedChunk { chunk_index: 0, chunk: chunk.clone() }],
            ),
            Content::Blobs(extents) => (split_range(extents, range), Vec::new()),
        };
        blob_ranges.retain(|blob| !blob.range.is_empty());
        blob_ranges.reverse();
        Self {
            object,
            retry_timeout: DOWNLOAD_RETRY_TIMEOUT,
            object_size: digest.size,
            is_inline,
            md5,
            customer_key,
            blob_ranges,
            chunks,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.blob_ranges.is_empty()
    }

    /// Adds the rest of the range to `planned`, the first window of an object of one chunk. Waits
    /// for its memory until `deadline`.
    pub async fn extend_to_end(
        &mut self,
        store: &ObjectStore,
        planned: &mut PlannedWindow,
        deadline: Instant,
    ) -> Result<(), GatewayError> {
        let Some(BlobRange { range, .. }) = self.blob_ranges.pop() else { return Ok(()) };
        planned.reservation = None;
        planned.window.range.end = range.end as usize;
        let length = planned.window.get_peak_length();
        let reservation =
            store.memory.downloads.reserve_bytes(length, Stage::New, deadline).await?;
        planned.reservation = Some(reservation);
        Ok(())
    }

    /// For a download whose response has started.
    pub async fn plan_window_with_retries(
        &mut self,
        store: &ObjectStore,
    ) -> Result<Option<PlannedWindow>, GatewayError> {
        let retry_deadline = Instant::now() + self.retry_timeout;
        loop {
            match self.plan_window(store, Instant::now() + REQUEST_TIMEOUT).await {
                Err(error) => wait_for_retry(error, retry_deadline).await?,
                result => return result,
            }
        }
    }

    /// Can be repeated after a failure.
    pub async fn plan_window(
        &mut self,
        store: &ObjectStore,
        deadline: Instant,
    ) -> Result<Option<PlannedWindow>, GatewayError> {
        let Some(BlobRange { blob_id, unit_length, range }) = self.blob_ranges.last_mut() else {
            return Ok(None);
        };
        if self.chunks.is_empty() {
            let unit_index = range.start / *unit_length;
            let unit_count = range.end.div_ceil(*unit_length) - unit_index;
            let max_count = unit_count.min(MAX_CHUNKS_PER_LOOKUP) as usize;
            let lookup =
                store.find_chunks(&self.object, *blob_id, unit_index as u32, max_count, deadline);
            self.chunks = Box::pin(lookup).await?;
            self.chunks.reverse();
        }
        let find_extent = |indexed: &IndexedChunk| {
            let offset = u64::from(indexed.chunk_index) * *unit_length;
            offset..offset + u64::from(indexed.chunk.length)
        };
        // The chunks of a deleted blob disappear one by one.
        let Some(next) = self.chunks.last().filter(|next| find_extent(next).contains(&range.start))
        else {
            return Err(
                Box::pin(store.explain_absent_chunk(&self.object, *blob_id, deadline)).await
            );
        };
        let Range { start: chunk_offset, end: chunk_end } = find_extent(next);
        let IndexedChunk { chunk_index, chunk } = next.clone();
        let [start, max_end] =
            [range.start, range.end.min(chunk_end)].map(|offset| (offset - chunk_offset) as usize);
        let pool = &store.memory.downloads;
        let is_only_chunk = self.is_inline || u64::from(chunk.length) == self.object_size;
        let is_short = chunk.length <= MAX_FIXED_INLINE_LENGTH;
        let end = if is_only_chunk && (is_short || is_abundant(pool, max_end - start)) {
            // One read cannot be interrupted by the object's deletion, so it needs no grace.
            max_end
        } else {
            max_end.min(choose_window_end(pool, start, get_read_unit(&chunk)))
        };
        let owner = ChunkOwner { object: self.object.clone(), blob_id: *blob_id, chunk_index };
        let mut window = Window {
            owner,
            chunk,
            range: start..end,
            is_inline: self.is_inline,
            md5: self.md5,
            customer_key: self.customer_key.clone(),
        };
        let mut reservation = None;
        if window.range.len() > MIN_DOWNLOAD_WINDOW_LENGTH {
            reservation = pool.try_reserve_bytes(window.get_peak_length(), Stage::New);
            if reservation.is_none() {
                let unit = get_read_unit(&window.chunk);
                window.range.end = align_window_end(start, MIN_DOWNLOAD_WINDOW_LENGTH, unit);
            }
        }
        range.start = chunk_offset + window.range.end as u64;
        if range.is_empty() {
            self.blob_ranges.pop();
            self.chunks.clear();
        } else if range.start == chunk_end {
            self.chunks.pop();
        }
        Ok(Some(PlannedWindow { window, reservation, retry_timeout: self.retry_timeout }))
    }
}

/// `start` and the result are offsets in a chunk.
fn choose_window_end(pool: &MemoryPool, start: usize, read_unit: usize) -> usize {
    let get_headroom = |count| pool.get_sixteenths(count).saturating_sub(pool.get_used_bytes());
    let min_length = if is_abundant(pool, MAX_DOWNLOAD_WINDOW_LENGTH) {
        MAX_DOWNLOAD_WINDOW_LENGTH
    } else if get_headroom(PHOTO_WINDOW_SIXTEENTHS) >= PHOTO_WINDOW_LENGTH {
        PHOTO_WINDOW_LENGTH
    } else {
        MIN_DOWNLOAD_WINDOW_LENGTH
    };
    let length = (get_headroom(NEW_TRANSFER_SIXTEENTHS) / DOWNLOAD_WINDOW_DIVISOR)
        .clamp(min_length, MAX_DOWNLOAD_WINDOW_LENGTH);
    align_window_end(start, length, read_unit)
}

fn align_window_end(start: usize, length: usize, read_unit: usize) -> usize {
    let end = start + length;
    if length >= read_unit { end - end % read_unit } else { end }
}

fn split_range(extents: &[BlobExtent], range: Range<u64>) -> SmallVec<[BlobRange; 1]> {
    let mut extent_offset = 0;
    let select_range = |&BlobExtent { blob_id, size, chunk_length }| {
        let [start, end] =
            [range.start, range.end].map(|offset| offset.saturating_sub(extent_offset).min(size));
        extent_offset += size;
        BlobRange { blob_id, unit_length: chunk_length.into(), range: start..end }
    };
    extents.iter().map(select_range).collect()
}
