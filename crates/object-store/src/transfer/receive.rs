//! Cuts a request body into chunks, within the memory budget.
//!
//! A chunk normally ends at its maximum length or with the body. While partial chunks fill much of
//! the pool, a slow upload ends its chunk early, and so frees its memory without being cut.
//! If no memory is free, the connection's allowance pays for a short first block.
//! Invariant: every chunk but the last is a whole number of units long.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use groupstore_index::rows::MAX_UNITS_PER_CHUNK;
use groupstore_types::ReadBody;
use tokio::time::{Instant, timeout};

use super::backlog::UploadBacklog;
use super::buffer::{MIN_BLOCK_LENGTH, ReceiveBuffer, wait_for_body};
use super::forecast::{Forecast, UploadForecasts};
use super::memory::{MemoryPool, Reservation, Stage};
use super::progress::ProgressClock;
use crate::stages::RequestStage;
use crate::thresholds::{
    ABUNDANT_SIXTEENTHS, ADMISSION_TIMEOUT, FORECAST_CHUNK_COUNT, MAX_PARTIAL_CHUNK_SIXTEENTHS,
    NEW_TRANSFER_SIXTEENTHS, SLOW_CHUNK_DURATION,
};
use crate::{GatewayError, RefusalReason, RequestContext};

/// Longer than the time between the TLS records of a slow phone, so that its timer rarely fires.
const RELAXED_CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub struct ReceivedChunk {
    /// Only the last chunk can be empty.
    pub data: Bytes,
    pub is_last: bool,
}

/// What the uploads of a gateway share.
#[derive(Clone, Copy)]
pub struct UploadResources<'a> {
    pub pool: &'a Arc<MemoryPool>,
    pub backlog: &'a UploadBacklog,
    pub progress: &'a ProgressClock,
}

pub struct ChunkReader<'a, B> {
    context: &'a RequestContext,
    body: &'a mut B,
    pool: &'a Arc<MemoryPool>,
    backlog: &'a UploadBacklog,
    progress: &'a ProgressClock,
    /// The upload's part of `backlog`. It is released once `last_wait_end` is no longer recent.
    backlog_share: Option<Reservation>,
    /// `None` unless the upload has waited for memory.
    last_wait_end: Option<Instant>,
    /// `None` before [`Self::reserve_forecast`], and after [`FORECAST_CHUNK_COUNT`] chunks.
    forecast: Option<Forecast<'a>>,
    buffer: ReceiveBuffer<'a>,
    /// `None` if the body does not declare its size.
    size: Option<u64>,
    pub unit_length: usize,
    pub max_chunk_length: usize,
    /// The total length of the chunks that were returned.
    pub returned_size: u64,
}

impl<'a, B: ReadBody<Error: From<GatewayError>>> ChunkReader<'a, B> {
    pub fn new(
        context: &'a RequestContext,
        body: &'a mut B,
        size: Option<u64>,
        UploadResources { pool, backlog, progress }: UploadResources<'a>,
        chunk_length: u32,
    ) -> Self {
        let unit_length = chunk_length.div_ceil(MAX_UNITS_PER_CHUNK) as usize;
        Self {
            context,
            body,
            pool,
            backlog,
            progress,
            backlog_share: None,
            last_wait_end: None,
            forecast: None,
            buffer: ReceiveBuffer::new(pool),
            size,
            unit_length,
            max_chunk_length: chunk_length as usize / unit_length * unit_length,
            returned_size: 0,
        }
    }

    /// Refuses the upload, before any of its body is read, if the admitted ones need all the memory.
    pub async fn reserve_forecast(
        &mut self,
        forecasts: &'a UploadForecasts,
    ) -> Result<(), RefusalReason> {
        let length = self.size.map_or(0, |_| self.compute_max_forecast());
        self.forecast = Some(forecasts.admit_head(self.context, length).await?);
        Ok(())
    }

    /// Returns the memory for the fragments of the first chunk, and later of the first two.
    fn compute_max_forecast(&self) -> usize {
        let chunk_count = if self.returned_size < self.max_chunk_length as u64 { 1 } else { 2 };
        let length = self.size.unwrap_or(u64::MAX).min(chunk_count * self.max_chunk_length as u64);
        (length + length / 2) as usize
    }

    pub fn has_waited_for_memory(&self) -> bool {
        self.last_wait_end.is_some()
            || self.forecast.as_ref().is_some_and(|forecast| forecast.has_waited_for_clients)
    }

    /// The last chunk is returned only after the end of the body, where its signature and checksums
    /// are verified.
    pub async fn read_chunk(&mut self) -> Result<ReceivedChunk, B::Error> {
        if self.returned_size > 0 {
            self.context.restart_timeout();
        }
        let start = Instant::now();
        let unreturned_size = self.size.map_or(u64::MAX, |size| size - self.returned_size);
        let full_length = unreturned_size.min(self.max_chunk_length as u64) as usize;
        let (length, is_last) = loop {
            let length = self.buffer.get_length();
            if length as u64 == unreturned_size {
                let excess_length =
                    wait_for_body(self.context, self.body, &mut Vec::new(), 1).await?;
                assert_eq!(excess_length, 0, "a body longer than size={:?} must fail", self.size);
                break (length, true);
            }
            if length == full_length {
                break (length, false);
            }
            if !self.is_memory_abundant() && start.elapsed() >= SLOW_CHUNK_DURATION {
                if length >= self.compute_max_partial_length() {
                    break (length - length % self.unit_length, false);
                }
                if self.buffer.get_spare_length() > self.buffer.choose_block_length() {
                    self.buffer.shrink_to_fit();
                }
            }
            if self.buffer.get_spare_length() == 0 && !self.add_block(full_length - length).await? {
                continue;
            }
            if self.last_wait_end.is_some_and(|end| end.elapsed() >= SLOW_CHUNK_DURATION) {
                self.backlog_share = None;
            }
            if self.read_more().await? == Some(0) {
                assert_eq!(self.size, None, "a body shorter than its size must fail");
                break (length, true);
            }
        };
        self.context.record_stage(RequestStage::Receive, start);
        self.context.charge_bytes(length as u64);
        self.returned_size += length as u64;
        if is_last || length == full_length {
            self.forecast.iter().for_each(Forecast::record_whole_chunk);
        }
        if self.returned_size >= FORECAST_CHUNK_COUNT * self.max_chunk_length as u64 {
            self.forecast = None;
        }
        Ok(ReceivedChunk { data: self.buffer.take_prefix(length), is_last })
    }

    /// Returns the number of bytes read, or `None` if none arrived within one check interval.
    async fn read_more(&mut self) -> Result<Option<usize>, B::Error> {
        let forecast_interval =
            self.forecast.as_ref().map_or(Duration::MAX, Forecast::get_check_interval);
        let check_interval = self.choose_check_interval().min(forecast_interval);
        let start = Instant::now();
        let read = self.buffer.read_more(self.context, self.body);
        let length = timeout(check_interval, read).await.ok().transpose()?;
        let max_length = self.compute_max_forecast();
        if let Some(forecast) = &mut self.forecast {
            let update = forecast.record_read(
                self.context,
                length.unwrap_or(0),
                start.elapsed(),
                max_length,
            );
            update.await.map_err(GatewayError::from)?;
        }
        Ok(length)
    }

    /// How long the upload may wait for its client before it checks the pool again. The uploads
    /// that take the longer interval together hold no more than partial chunks may always hold.
    fn choose_check_interval(&self) -> Duration {
        let max_partial_bytes = self.pool.get_sixteenths(MAX_PARTIAL_CHUNK_SIXTEENTHS);
        let is_splitting = self.pool.partial_bytes.load(Relaxed) >= max_partial_bytes;
        match is_splitting || self.backlog_share.is_some() {
            true => SLOW_CHUNK_DURATION,
            false => RELAXED_CHECK_INTERVAL,
        }
    }

    fn is_memory_abundant(&self) -> bool {
        self.pool.partial_bytes.load(Relaxed) < self.pool.get_sixteenths(ABUNDANT_SIXTEENTHS)
    }

    /// Falls from a whole chunk to one unit as partial chunks approach the level at which new
    /// uploads would wait. So only the longest are stored early, and no more of them than needed.
    fn compute_max_partial_length(&self) -> usize {
        // Stores a chunk before its waits use up the timeout, even if no other upload stores any.
        if Instant::now() >= self.context.get_partial_deadline(ADMISSION_TIMEOUT) {
            return self.unit_length;
        }
        let [start, end] = [MAX_PARTIAL_CHUNK_SIXTEENTHS, NEW_TRANSFER_SIXTEENTHS - 1]
            .map(|count| self.pool.get_sixteenths(count));
        let excess = self.pool.partial_bytes.load(Relaxed).clamp(start, end) - start;
        let halving_count = MAX_UNITS_PER_CHUNK.ilog2() as usize * excess / (end - start);
        self.unit_length.max(self.max_chunk_length >> halving_count)
    }

    /// Returns `false` if it has waited for one check interval without getting a block.
    async fn add_block(&mut self, missing_length: usize) -> Result<bool, GatewayError> {
        let is_chunk_empty = self.buffer.get_length() == 0;
        let is_new = is_chunk_empty && self.returned_size == 0;
        // One block for the whole chunk saves a copy.
        let is_length_likely = self.size.is_some() || self.returned_size > 0;
        let takes_whole_chunk = is_chunk_empty
            && is_length_likely
            && missing_length > MIN_BLOCK_LENGTH
            && self.is_memory_abundant();
        let stage = if is_new { Stage::New } else { Stage::Running };
        let whole_chunk =
            takes_whole_chunk.then(|| self.pool.try_reserve_bytes(missing_length, stage));
        let length = missing_length.min(self.buffer.choose_block_length());
        let reservation =
            match whole_chunk.flatten().or_else(|| self.pool.try_reserve_bytes(length, stage)) {
                None if is_new => {
                    self.buffer.add_unreserved_block(length);
                    return Ok(true);
                }
                None => Box::pin(self.wait_for_block(length, missing_length)).await?,
                reservation => reservation,
            };
        Ok(reservation.map(|reservation| self.buffer.add_block(reservation)).is_some())
    }

    /// Waits for one check interval at most. Fails only if the cluster has stopped storing chunks.
    async fn wait_for_block(
        &mut self,
        length: usize,
        missing_length: usize,
    ) -> Result<Option<Reservation>, RefusalReason> {
        // The chunks that hold the memory need the slots to free it.
        self.context.keep_slot(None);
        self.backlog_share = Some(self.backlog.add_bytes(missing_length));
        let wait = self.pool.wait_for_bytes(length, Stage::Running);
        let reservation = timeout(SLOW_CHUNK_DURATION, wait).await.ok();
        self.last_wait_end = Some(Instant::now());
        if self.context.extend_deadline(self.progress) <= Instant::now() {
            return Err(RefusalReason::ClusterBusy);
        }
        Ok(reservation)
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, ready};

    use futures::future::join_all;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tokio::time::{Interval, interval};

    use super::*;
    use crate::thresholds::RUNNING_TRANSFER_SIXTEENTHS;

    const CHUNK_LENGTH: u32 = 4 << 20;

    /// Sends up to `piece_length` bytes at each tick.
    struct PacedBody<'a> {
        unsent: &'a [u8],
        piece_length: usize,
        ticks: Interval,
    }

    impl ReadBody for PacedBody<'_> {
        type Error = GatewayError;

        fn poll_read(
            &mut self,
            context: &mut Context,
            buffer: &mut Vec<u8>,
            max_length: usize,
        ) -> Poll<Result<usize, GatewayError>> {
            ready!(self.ticks.poll_tick(context));
            let length = max_length.min(self.piece_length).min(self.unsent.len());
            buffer.extend_from_slice(self.unsent.split_off(..length).unwrap());
            Poll::Ready(Ok(length))
        }
    }

    /// Returns the number of chunks of each upload.
    async fn receive_uploads(pool_capacity: usize) -> Vec<usize> {
        let pool = &MemoryPool::new(pool_capacity);
        let resources = UploadResources {
            pool,
            backlog: &UploadBacklog::new(0),
            progress: &ProgressClock::default(),
        };
        let random = &mut StdRng::seed_from_u64(0);
        let mut bytes = vec![0; 4_000_000];
        random.fill(&mut bytes[..]);
        let uploads = (0..40).map(|index| {
            let expected =
                &bytes[..if index < 2 { 0 } else { random.random_range(1..bytes.len()) }];
            let size = (index % 2 == 0).then_some(expected.len() as u64);
            let ticks = interval(Duration::from_millis(random.random_range(10..900)));
            let piece_length = random.random_range(5000..90_000);
            async move {
                let context = &RequestContext::start_now();
                let mut body = PacedBody { unsent: expected, piece_length, ticks };
                let mut reader =
                    ChunkReader::new(context, &mut body, size, resources, CHUNK_LENGTH);
                let mut unreceived = expected;
                for chunk_count in 1.. {
                    let ReceivedChunk { data, is_last } = reader.read_chunk().await.unwrap();
                    assert!(data == unreceived.split_off(..data.len()).unwrap());
                    assert!(pool.get_used_bytes() <= pool_capacity);
                    if is_last {
                        assert!(unreceived.is_empty());
                        return chunk_count;
                    }
                    assert!(!data.is_empty() && data.len().is_multiple_of(reader.unit_length));
                }
                unreachable!("the loop ends with the last chunk")
            }
        });
        let chunk_counts = join_all(uploads).await;
        assert_eq!((pool.get_used_bytes(), pool.partial_bytes.load(Relaxed)), (0, 0));
        chunk_counts
    }

    #[tokio::test(start_paused = true)]
    async fn upload_that_waits_for_each_of_its_blocks_is_not_refused() {
        let pool = &MemoryPool::new(64 << 20);
        let mut other_uploads =
            pool.force_reserve_bytes(pool.get_sixteenths(RUNNING_TRANSFER_SIXTEENTHS));
        pool.partial_bytes.store(pool.get_sixteenths(ABUNDANT_SIXTEENTHS), Relaxed);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(Duration::from_millis(150)).await;
                other_uploads.shrink_to(other_uploads.get_length() - MIN_BLOCK_LENGTH);
            }
        });
        let unsent = &vec![0; 20 * MIN_BLOCK_LENGTH];
        let mut body = PacedBody {
            unsent,
            piece_length: usize::MAX,
            ticks: interval(Duration::from_millis(1)),
        };
        let context = &RequestContext::start_now();
        let resources = UploadResources {
            pool,
            backlog: &UploadBacklog::new(0),
            progress: &ProgressClock::default(),
        };
        let mut reader = ChunkReader::new(context, &mut body, None, resources, CHUNK_LENGTH);
        // As if it had stored a chunk, and so is running.
        reader.returned_size = 1;
        let mut chunks = Vec::new();
        while !chunks.last().is_some_and(|chunk: &ReceivedChunk| chunk.is_last) {
            chunks.push(reader.read_chunk().await.unwrap());
        }
        assert_eq!(chunks.iter().map(|chunk| chunk.data.len()).sum::<usize>(), unsent.len());
    }

    #[tokio::test(start_paused = true)]
    async fn slow_uploads_are_split_only_under_pressure_and_keep_every_byte() {
        assert!(receive_uploads(1 << 30).await.iter().all(|count| *count == 1));
        assert!(receive_uploads(8 << 20).await.iter().any(|count| *count > 4));
    }
}
