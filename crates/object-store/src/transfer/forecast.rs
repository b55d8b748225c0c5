//! Admits a new upload only if the pool has room for it and for what admitted uploads will soon send.
//!
//! An upload reserves memory as its bytes arrive, so free memory alone admits any number of them.
//! They would then wait for each other, and could neither be refused nor answered in time. So each
//! also holds a forecast: its first chunk until its client's rate is known, and then what the client
//! sends in [`FORECAST_DURATION`]. That is nothing for a slow or paused client.
//!
//! Invariant: an upload waits for its forecast only before its body, or at a late first byte. From then
//! on its forecast rises without a wait.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use super::buffer::MIN_BLOCK_LENGTH;
use super::memory::{Reservation, Stage};
use super::progress::ProgressClock;
use super::throughput::{DecayingSum, ThroughputPool};
use crate::stages::RequestStage;
use crate::thresholds::{
    CLIENT_PAUSE_DURATION, FAST_WRITE_WEIGHT, FIRST_BYTE_PAUSE_DURATION, FORECAST_DURATION,
    MAX_FAST_WRITE_LATENCY, MIN_CLIENT_GRACE, SLOW_CHUNK_DURATION,
};
use crate::{RefusalReason, RequestContext};

pub struct UploadForecasts {
    pool: ThroughputPool,
    /// Whether the forecast of a begun body has fallen to 0 since `fast_chunk_count` last rose.
    is_latest_client_slow: AtomicBool,
    /// Counts the chunks that arrived whole while they had a forecast.
    fast_chunk_count: AtomicU64,
}

impl UploadForecasts {
    /// The forecasts exceed `memory_bytes` only while the cluster stores more without queues.
    pub fn new(memory_bytes: usize) -> Self {
        Self {
            pool: ThroughputPool::new(memory_bytes),
            is_latest_client_slow: false.into(),
            fast_chunk_count: 0.into(),
        }
    }

    pub fn record_write(&self, length: usize, latency: Duration) {
        if latency <= MAX_FAST_WRITE_LATENCY {
            self.pool.record_bytes(FAST_WRITE_WEIGHT * length);
        }
    }

    /// Admits an upload whose first chunk is expected to need `length` bytes of memory. It may wait
    /// until `max_wait` of the request's timeout is used up.
    pub async fn admit_upload(
        &self,
        context: &RequestContext,
        length: usize,
        max_wait: Duration,
        progress: &ProgressClock,
    ) -> Result<Forecast<'_>, RefusalReason> {
        let pool = self.pool.refresh_pool();
        let mut has_waited_for_clients = false;
        let reservation = match pool.try_reserve_bytes(length, Stage::Encoding) {
            Some(reservation) => reservation,
            None if length <= MIN_BLOCK_LENGTH || context.has_quiet_key() => {
                pool.force_reserve_bytes(length)
            }
            None => {
                let start = Instant::now();
                let deadline = context.get_partial_deadline(max_wait);
                let result =
                    Box::pin(self.wait_for_room(context, length, deadline, progress)).await;
                context.record_stage(RequestStage::Admission, start);
                let reservation;
                (reservation, has_waited_for_clients) =
                    result.ok_or_else(|| context.record_memory_refusal())?;
                reservation
            }
        };
        Ok(Forecast {
            forecasts: self,
            reservation,
            recent_bytes: DecayingSum::new(SLOW_CHUNK_DURATION),
            client_time: Duration::ZERO,
            first_byte_time: None,
            last_byte_time: Duration::ZERO,
            has_waited_for_clients,
        })
    }

    /// Waits beyond `deadline` only if the earlier uploads all turn out to have slow clients. That is
    /// no overload, so the wait continues while the cluster stores their bytes. Also returns whether it did.
    async fn wait_for_room(
        &self,
        context: &RequestContext,
        length: usize,
        mut deadline: Instant,
        progress: &ProgressClock,
    ) -> Option<(Reservation, bool)> {
        // The uploads that hold the forecasts need the slots to release them.
        context.keep_slot(None);
        let fast_chunk_count = self.fast_chunk_count.load(Relaxed);
        let mut wait = pin!(self.pool.refresh_pool().wait_for_bytes(length, Stage::Encoding));
        let mut has_only_slow_clients = false;
        loop {
            if let Ok(reservation) = timeout_at(deadline, &mut wait).await {
                return Some((reservation, has_only_slow_clients));
            }
            has_only_slow_clients = self.is_latest_client_slow.load(Relaxed)
                && self.fast_chunk_count.load(Relaxed) == fast_chunk_count;
            deadline = Instant::now() + SLOW_CHUNK_DURATION;
            if !has_only_slow_clients || deadline >= context.extend_deadline(progress) {
                return None;
            }
        }
    }
}

/// The forecast of one upload. Its times are on the clock `client_time`.
pub struct Forecast<'a> {
    forecasts: &'a UploadForecasts,
    reservation: Reservation,
    recent_bytes: DecayingSum,
    /// The total duration of the reads, so that a wait for the gateway does not make a client slow.
    client_time: Duration,
    first_byte_time: Option<Duration>,
    last_byte_time: Duration,
    /// Whether its admission waited behind slow clients for longer than it otherwise may.
    pub has_waited_for_clients: bool,
}

impl<'a> Forecast<'a> {
    /// Returns where the upload must be admitted again, if its client has been silent for too long.
    pub fn find_expired_admission(&self) -> Option<&'a UploadForecasts> {
        (self.first_byte_time.is_none() && self.is_paused()).then_some(self.forecasts)
    }

    fn get_pause_duration(&self) -> Duration {
        self.first_byte_time.map_or(FIRST_BYTE_PAUSE_DURATION, |_| CLIENT_PAUSE_DURATION)
    }

    fn is_paused(&self) -> bool {
        self.client_time - self.last_byte_time >= self.get_pause_duration()
    }

    /// Returns how long a read may wait before [`Self::record_read`] must be called.
    pub fn get_check_interval(&self) -> Duration {
        if self.reservation.get_length() == 0 {
            return Duration::MAX;
        }
        let silence = self.client_time - self.last_byte_time;
        let remainder = self.get_pause_duration().saturating_sub(silence);
        self.first_byte_time.map_or(remainder, |_| remainder.min(silence.max(MIN_CLIENT_GRACE)))
    }

    /// Records a read of `length` bytes, or one that timed out. The forecast stays within `max_length`.
    pub fn record_read(&mut self, length: usize, duration: Duration, max_length: usize) {
        self.client_time += duration;
        if length > 0 {
            self.first_byte_time.get_or_insert(self.client_time);
            self.last_byte_time = self.client_time;
        }
        // A single TLS record says nothing about a rate.
        let byte_count =
            self.recent_bytes.add_bytes(length, self.client_time).saturating_sub(MIN_BLOCK_LENGTH);
        let age = self.first_byte_time.map_or(Duration::ZERO, |time| self.client_time - time);
        let measured_duration = self.recent_bytes.compute_span(age.max(MIN_CLIENT_GRACE));
        let estimate = byte_count as f64 * FORECAST_DURATION.div_duration_f64(measured_duration);
        let estimate = max_length.min(estimate as usize);
        let previous_length = self.reservation.get_length();
        let length = if self.is_paused() {
            0
        } else if age < MIN_CLIENT_GRACE {
            estimate.max(previous_length)
        } else {
            estimate
        };
        if length == 0 && previous_length > 0 && self.first_byte_time.is_some() {
            self.forecasts.is_latest_client_slow.store(true, Relaxed);
        }
        self.reservation.force_resize(length);
    }

    /// Records that a chunk has arrived without being split.
    pub fn record_whole_chunk(&self) {
        if self.reservation.get_length() > MIN_BLOCK_LENGTH {
            self.forecasts.fast_chunk_count.fetch_add(1, Relaxed);
            self.forecasts.is_latest_client_slow.store(false, Relaxed);
        }
    }
}
