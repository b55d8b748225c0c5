//! Reads one window of a download: a byte range within one chunk.
//!
//! A chunk's descriptor may be stale, because repair and compaction move fragments. A read that
//! finds them missing, or their disks unavailable, repeats the lookup, and continues only with a chunk
//! of the same blob.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use groupstore_blob::{BlobErrorKind, ChunkData, ReadOptions};
use groupstore_index::maintenance::{self, Answer, BlobUserPage};
use groupstore_index::protocol::{IndexedChunk, Query};
use groupstore_index::queries::FindChunks;
use groupstore_index::rows::Content;
use groupstore_types::{BlobId, Chunk, ChunkOwner, ChunkSeal, CustomerKey, ObjectKey};
use tokio::time::{Instant, sleep};

use super::memory::{Reservation, Stage};
use super::planner::PlannedWindow;
use crate::admission::SlotOutcome;
use crate::context::convert_partial_deadline;
use crate::stages::RequestStage;
use crate::thresholds::{ADMISSION_TIMEOUT, DOWNLOAD_RETRY_DELAY, MIN_DOWNLOAD_WINDOW_LENGTH};
use crate::{
    ErrorClass, GatewayError, ObjectStore, RefusalReason, RequestContext, create_deadline,
};

#[derive(Clone)]
pub struct Window {
    pub owner: ChunkOwner,
    pub chunk: Chunk,
    pub range: Range<usize>,
    /// Whether the descriptor is in the object's row.
    pub is_inline: bool,
    /// Of the whole chunk, if the object's ETag is that.
    pub md5: Option<[u8; 16]>,
    pub customer_key: Option<CustomerKey>,
}

/// A read fetches whole multiples of this length.
pub fn get_read_unit(chunk: &Chunk) -> usize {
    chunk.seal.map_or(chunk.get_fragment_length(), |_| ChunkSeal::SEGMENT_LENGTH) as usize
}

impl Window {
    fn get_fetched_length(&self) -> usize {
        let unit = get_read_unit(&self.chunk);
        let end = self.range.end.next_multiple_of(unit).min(self.chunk.length as usize);
        end - self.range.start / unit * unit
    }

    /// The memory that the read needs for the fragments and for its result.
    pub fn get_peak_length(&self) -> usize {
        self.get_fetched_length() + self.range.len()
    }
}

impl ObjectStore {
    /// Reports lost bytes as a problem. On success, the result takes the window's reservation.
    pub(super) async fn read_window(
        self: &Arc<Self>,
        context: &RequestContext,
        PlannedWindow { window, reservation, .. }: &mut PlannedWindow,
    ) -> Result<ChunkData, GatewayError> {
        let start = Instant::now();
        let result = self.fetch_window(window, context.get_deadline()).await;
        if result.as_ref().is_err_and(|error| error.classify() == ErrorClass::DataLost) {
            self.report_loss(window);
        }
        let ChunkData { mut bytes, is_verified } = result?;
        self.read_progress.record_progress();
        context.record_stage(RequestStage::Read, start);
        let mut held_length = window.get_fetched_length();
        let exceeds_allowance = reservation.is_none() && held_length > MIN_DOWNLOAD_WINDOW_LENGTH;
        if exceeds_allowance || bytes.len() < held_length / 2 {
            held_length = bytes.len();
            bytes = Bytes::copy_from_slice(&bytes);
        }
        if let Some(mut reservation) = reservation.take() {
            reservation.shrink_to(held_length);
            bytes = reservation.attach_to(bytes);
        }
        Ok(ChunkData { bytes, is_verified })
    }

    /// Pays for the read of a window that has no reservation. It waits only for other such reads.
    pub(super) async fn reserve_read_memory(&self, planned: &PlannedWindow) -> Option<Reservation> {
        if planned.reservation.is_some() {
            return None;
        }
        let pool = &self.memory.downloads;
        let length = planned.window.get_peak_length();
        Some(match pool.try_reserve_bytes(length, Stage::Encoding) {
            Some(reservation) => reservation,
            None => Box::pin(pool.wait_for_bytes(length, Stage::Encoding)).await,
        })
    }

    /// For a download whose response has started, and so cannot be refused any more. Its waits
    /// behind other reads do not count toward the time for its retries.
    pub(super) async fn read_window_with_retries(
        self: &Arc<Self>,
        planned: &mut PlannedWindow,
    ) -> Result<ChunkData, GatewayError> {
        let mut retry_deadline = Instant::now() + planned.retry_timeout;
        let mut has_failed = false;
        loop {
            let admission = async {
                let length = planned.window.get_fetched_length();
                let slot = self.admission.downloads.admit_window(length).await;
                (slot, self.reserve_read_memory(planned).await)
            };
            let admitted = self.read_progress.run_until_stall(retry_deadline, admission).await;
            let (mut slot, read_memory) = admitted.ok_or(RefusalReason::StorageBusy)?;
            if !has_failed {
                retry_deadline = Instant::now() + planned.retry_timeout;
            }
            let context = RequestContext::start_now();
            let result = self.read_window(&context, planned).await;
            slot.outcome = match &result {
                Ok(_) => SlotOutcome::Success,
                Err(error)
                    if error.classify() == ErrorClass::Refused(RefusalReason::StorageBusy)
                        && Instant::now() >= context.get_partial_deadline(ADMISSION_TIMEOUT) =>
                {
                    SlotOutcome::Timeout
                }
                Err(_) => SlotOutcome::Unknown,
            };
            drop((slot, read_memory));
            match result {
                Err(error) => wait_for_retry(error, retry_deadline).await?,
                result => return result,
            }
            has_failed = true;
            self.refresh_descriptor(&mut planned.window, create_deadline()).await;
        }
    }

    /// Updates the descriptor in `window` if the chunk has moved.
    pub(super) async fn fetch_window(
        &self,
        window: &mut Window,
        deadline: Instant,
    ) -> Result<ChunkData, GatewayError> {
        if !self.blobs.has_enough_readable_disks(&window.chunk) {
            let lookup_deadline = convert_partial_deadline(deadline, ADMISSION_TIMEOUT);
            Box::pin(self.refresh_descriptor(window, lookup_deadline)).await;
        }
        loop {
            let Window { owner, chunk, range, .. } = &*window;
            let options =
                ReadOptions { customer_key: window.customer_key.as_ref(), md5: window.md5 };
            let error =
                match self.blobs.read_chunk(owner, chunk, range.clone(), options, deadline).await {
                    Err(error)
                        if error.may_have_moved()
                            || error.get_kind() == BlobErrorKind::DataLoss =>
                    {
                        error
                    }
                    result => return Ok(result?),
                };
            match Box::pin(self.find_current_chunk(window, deadline)).await? {
                current_chunk if current_chunk == window.chunk => return Err(error.into()),
                current_chunk => window.chunk = current_chunk,
            }
        }
    }

    /// Keeps the descriptor if the lookup fails, because its fragments may still be readable.
    async fn refresh_descriptor(&self, window: &mut Window, deadline: Instant) {
        if let Ok(chunk) = self.find_current_chunk(window, deadline).await {
            window.chunk = chunk;
        }
    }

    async fn find_current_chunk(
        &self,
        window: &Window,
        deadline: Instant,
    ) -> Result<Chunk, GatewayError> {
        let ChunkOwner { object, blob_id, chunk_index } = &window.owner;
        // The order matters: an inline chunk moves to a chunk row when its version becomes
        // noncurrent, and never back.
        if window.is_inline
            && let Some(row) = self.index().get_object(object, deadline).await?
            && let Content::Inline { blob_id: current_id, chunk } = row.value.content
            && current_id == *blob_id
        {
            return Ok(chunk);
        }
        let found = self.find_chunks(object, *blob_id, *chunk_index, 1, deadline).await?.pop();
        match found.filter(|found| found.chunk_index == *chunk_index) {
            Some(found) => Ok(found.chunk),
            None => Err(self.explain_absent_chunk(object, *blob_id, deadline).await),
        }
    }

    /// Returns the error for a chunk row that a lookup did not find. Chunk rows are removed only
    /// after their blob's last reference, so those of a blob that is still referenced are lost.
    pub(crate) async fn explain_absent_chunk(
        &self,
        object: &ObjectKey,
        blob_id: BlobId,
        deadline: Instant,
    ) -> GatewayError {
        let shard_id = self.index().find_shard(object);
        let mut next_cursor = Some(Vec::new());
        while let Some(cursor) = next_cursor {
            let owner = ChunkOwner { object: object.clone(), blob_id, chunk_index: 0 };
            let query = Query::Maintenance(maintenance::Query::ListBlobUsers { owner, cursor });
            let answer: Result<Answer<BlobUserPage>, _> =
                self.index().run_query(shard_id, &query, deadline).await;
            match answer.map(|answer| answer.value) {
                Ok(page) if page.users.is_empty() => next_cursor = page.next_cursor,
                Ok(_) => return GatewayError::ChunkRowMissing,
                Err(error) => return error.into(),
            }
        }
        GatewayError::ObjectReplaced
    }

    pub(crate) async fn find_chunks(
        &self,
        object: &ObjectKey,
        blob_id: BlobId,
        unit_index: u32,
        max_count: usize,
        deadline: Instant,
    ) -> Result<Vec<IndexedChunk>, GatewayError> {
        let query = FindChunks { blob_id, unit_index, max_count };
        Ok(self.index().query(self.index().find_shard(object), query, deadline).await?)
    }
}

/// Returns `error` if it is permanent, or if `retry_deadline` has passed.
pub async fn wait_for_retry(
    error: GatewayError,
    retry_deadline: Instant,
) -> Result<(), GatewayError> {
    let is_transient = matches!(error.classify(), ErrorClass::Refused(_))
        && !matches!(error, GatewayError::ObjectReplaced);
    if !is_transient || Instant::now() >= retry_deadline {
        return Err(error);
    }
    sleep(DOWNLOAD_RETRY_DELAY).await;
    Ok(())
}
