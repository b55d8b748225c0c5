//! Reads one window of a download: a byte range within one chunk.
//!
//! A chunk's descriptor may be stale, because repair and compaction move fragments. A read that
//! finds them missing repeats the lookup, and continues only with a chunk of the same blob.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use groupstore_blob::{BlobErrorKind, ChunkData, ReadOptions};
use groupstore_index::maintenance::{self, Answer, BlobUserPage};
use groupstore_index::protocol::{IndexedChunk, Query};
use groupstore_index::queries::FindChunks;
use groupstore_index::rows::Content;
use groupstore_types::{BlobId, Chunk, ChunkOwner, ChunkSeal, CustomerKey, ObjectKey};
use tokio::time::{Instant, sleep, timeout_at};

use super::memory::{Reservation, Stage};
use crate::admission::SlotOutcome;
use crate::stages::RequestStage;
use crate::thresholds::{ADMISSION_TIMEOUT, DOWNLOAD_RETRY_DELAY, DOWNLOAD_RETRY_TIMEOUT};
use crate::{ErrorClass, GatewayError, ObjectStore, RefusalReason, RequestContext};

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
    /// The result owns `reservation`. Reports lost bytes as a problem.
    pub(super) async fn read_window(
        self: &Arc<Self>,
        context: &RequestContext,
        window: &mut Window,
        mut reservation: Reservation,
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
        if bytes.len() < held_length / 2 {
            held_length = bytes.len();
            bytes = Bytes::copy_from_slice(&bytes);
        }
        reservation.shrink_to(held_length);
        Ok(ChunkData { bytes: reservation.attach_to(bytes), is_verified })
    }

    /// For a download whose response has started, and so cannot be refused any more.
    pub(super) async fn read_window_with_retries(
        self: &Arc<Self>,
        window: &mut Window,
    ) -> Result<ChunkData, GatewayError> {
        let retry_deadline = Instant::now() + DOWNLOAD_RETRY_TIMEOUT;
        loop {
            let pool = &self.memory.downloads;
            let length = window.get_peak_length();
            let reservation = pool.reserve_bytes(length, Stage::Running, retry_deadline).await?;
            let admission = self.admission.downloads.admit_window(window.get_fetched_length());
            let mut slot =
                timeout_at(retry_deadline, admission).await.or(Err(RefusalReason::StorageBusy))?;
            let context = RequestContext::start_now();
            let result = self.read_window(&context, window, reservation).await;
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
            drop(slot);
            match result {
                Err(error) => wait_for_retry(error, retry_deadline).await?,
                result => return result,
            }
        }
    }

    /// Updates the descriptor in `window` if the chunk has moved.
    pub(super) async fn fetch_window(
        &self,
        window: &mut Window,
        deadline: Instant,
    ) -> Result<ChunkData, GatewayError> {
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
