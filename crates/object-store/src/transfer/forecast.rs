//! Admits an upload only if the pool has room for it and for what the admitted ones will soon send.
//!
//! An upload reserves memory as its bytes arrive, so free memory alone admits any number of them.
//! They would then wait for each other, and could neither be refused nor answered in time. So each
//! also holds a forecast: what its client sends in [`FORECAST_DURATION`]. That is nothing for a slow
//! or paused client.
//!
//! While most clients are fast, a head waits for the forecast of its whole first chunk, so that an
//! overload is refused before the bodies. Otherwise an upload waits once its client proves to be fast.
//!
//! Invariant: no upload waits once it has received [`MAX_UNADMITTED_LENGTH`] bytes. From then on its
//! forecast rises without a wait.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::buffer::MIN_BLOCK_LENGTH;
use super::memory::{Reservation, Stage};
use super::throughput::{DecayingSum, ThroughputPool};
use crate::stages::RequestStage;
use crate::thresholds::{
    ADMISSION_TIMEOUT, CLIENT_PAUSE_DURATION, CONTINUATION_TIMEOUT, FAST_CLIENT_BYTES,
    FAST_WRITE_WEIGHT, FIRST_BYTE_PAUSE_DURATION, FORECAST_DURATION, MAX_FAST_WRITE_LATENCY,
    MAX_UNADMITTED_LENGTH, MIN_CLIENT_GRACE, REQUEST_TIMEOUT, SLOW_CHUNK_DURATION,
};
use crate::{RefusalReason, RequestContext};

pub struct UploadForecasts {
    pool: ThroughputPool,
    memory_bytes: usize,
    history: Mutex<ClientHistory>,
    /// Whether `slow_bytes` is at least half of `memory_bytes`.
    has_slow_majority: watch::Sender<bool>,
}

#[derive(Default)]
struct ClientHistory {
    /// The first chunks of slow clients less those of fast ones, kept within `0..=memory_bytes`.
    slow_bytes: usize,
    /// When a fast client last paused.
    pause_time: Option<Instant>,
    /// When a fast client last completed a chunk.
    chunk_time: Option<Instant>,
}

impl UploadForecasts {
    /// The forecasts exceed `memory_bytes` only while the cluster stores more without queues.
    pub fn new(memory_bytes: usize) -> Self {
        Self {
            pool: ThroughputPool::new(memory_bytes),
            memory_bytes,
            history: Mutex::default(),
            has_slow_majority: watch::Sender::new(false),
        }
    }

    pub fn record_write(&self, length: usize, latency: Duration) {
        if latency <= MAX_FAST_WRITE_LATENCY {
            self.pool.record_bytes(FAST_WRITE_WEIGHT * length);
        }
    }

    /// Decides on the head of an upload whose first chunk is expected to need `length` bytes of memory.
    pub async fn admit_head(
        &self,
        context: &RequestContext,
        length: usize,
    ) -> Result<Forecast<'_>, RefusalReason> {
        let mut forecast = Forecast {
            forecasts: self,
            reservation: self.pool.refresh_pool().force_reserve_bytes(0),
            is_admitted: false,
            speed: ClientSpeed::Unknown,
            received_length: 0,
            recent_bytes: DecayingSum::new(SLOW_CHUNK_DURATION),
            client_time: Duration::ZERO,
            first_byte_time: None,
            last_byte_time: Duration::ZERO,
            has_waited_for_clients: false,
        };
        if length > MIN_BLOCK_LENGTH && !*self.has_slow_majority.borrow() {
            let wait_for_slow_majority = async {
                drop(self.has_slow_majority.subscribe().wait_for(|is_slow| *is_slow).await);
            };
            forecast
                .admit_upload(context, length, ADMISSION_TIMEOUT, wait_for_slow_majority)
                .await?;
        }
        Ok(forecast)
    }

    fn record_speed(&self, speed: ClientSpeed, length: usize) {
        let slow_bytes = &mut self.history.lock().slow_bytes;
        let had_slow_majority = 2 * *slow_bytes >= self.memory_bytes;
        *slow_bytes = match speed {
            ClientSpeed::Fast => slow_bytes.saturating_sub(length),
            _ => self.memory_bytes.min(*slow_bytes + length),
        };
        if had_slow_majority != (2 * *slow_bytes >= self.memory_bytes) {
            self.has_slow_majority.send_replace(!had_slow_majority);
        }
    }

    /// Whether the fast clients since `start` have all paused. Then the pool is not short because of an
    /// overload, but only until their partial chunks are stored.
    fn has_only_paused_clients(&self, start: Instant) -> bool {
        let history = self.history.lock();
        history.pause_time.is_some_and(|time| time + REQUEST_TIMEOUT > start)
            && history.chunk_time < history.pause_time.min(Some(start))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ClientSpeed {
    Unknown,
    Slow,
    /// It has sent [`FAST_CLIENT_BYTES`] within about [`SLOW_CHUNK_DURATION`].
    Fast,
}

/// The forecast of one upload. Its times are on the clock `client_time`.
pub struct Forecast<'a> {
    forecasts: &'a UploadForecasts,
    reservation: Reservation,
    /// Whether it has had room as a fast client, and has not turned out to be slow or late since.
    is_admitted: bool,
    speed: ClientSpeed,
    received_length: usize,
    recent_bytes: DecayingSum,
    /// The total duration of the reads, so that a wait for the gateway does not make a client slow.
    client_time: Duration,
    first_byte_time: Option<Duration>,
    last_byte_time: Duration,
    /// Whether it was admitted without room, behind paused clients.
    pub has_waited_for_clients: bool,
}

impl Forecast<'_> {
    /// Waits for room for `length` bytes until `max_wait` of the request's timeout is used up.
    /// Returns without them if `cancellation` completes.
    async fn admit_upload(
        &mut self,
        context: &RequestContext,
        length: usize,
        max_wait: Duration,
        cancellation: impl Future<Output = ()>,
    ) -> Result<(), RefusalReason> {
        let forecasts = self.forecasts;
        let pool = forecasts.pool.refresh_pool();
        self.reservation.shrink_to(0);
        if let Some(reservation) = pool.try_reserve_bytes(length, Stage::Encoding) {
            self.reservation = reservation;
        } else {
            // The uploads that hold the forecasts need the slots to release them.
            context.keep_slot(None);
            let start = Instant::now();
            let wait = Box::pin(async {
                tokio::select! {
                    biased;
                    reservation = forecasts.pool.wait_for_bytes(length, context.has_quiet_key()) => Ok(Some(reservation)),
                    () = cancellation => Ok(None),
                    () = sleep_until(context.get_partial_deadline(max_wait)) => Err(()),
                }
            });
            let result = wait.await;
            context.record_stage(RequestStage::Admission, start);
            match result {
                Ok(Some(reservation)) => self.reservation = reservation,
                Ok(None) => return Ok(()),
                Err(()) if forecasts.has_only_paused_clients(start) => {
                    self.has_waited_for_clients = true;
                    self.reservation.force_resize(length);
                }
                Err(()) => return Err(context.record_memory_refusal()),
            }
        }
        self.is_admitted = true;
        Ok(())
    }

    fn get_pause_duration(&self) -> Duration {
        self.first_byte_time.map_or(FIRST_BYTE_PAUSE_DURATION, |_| CLIENT_PAUSE_DURATION)
    }

    /// Returns how long a read may wait before [`Self::record_read`] must be called.
    pub fn get_check_interval(&self) -> Duration {
        let is_measuring = self.speed == ClientSpeed::Unknown && self.first_byte_time.is_some();
        if self.reservation.get_length() == 0 && !is_measuring {
            return Duration::MAX;
        }
        let silence = self.client_time - self.last_byte_time;
        let remainder = self.get_pause_duration().saturating_sub(silence);
        self.first_byte_time.map_or(remainder, |_| remainder.min(silence.max(MIN_CLIENT_GRACE)))
    }

    /// Records a read of `length` bytes, or one that timed out. The forecast stays within `max_length`.
    /// Fails if the client has just proved to be fast, and gets no room in time.
    pub async fn record_read(
        &mut self,
        context: &RequestContext,
        length: usize,
        duration: Duration,
        max_length: usize,
    ) -> Result<(), RefusalReason> {
        let can_wait = self.received_length < MAX_UNADMITTED_LENGTH;
        self.received_length += length;
        self.client_time += duration;
        if length > 0 {
            self.first_byte_time.get_or_insert(self.client_time);
            self.last_byte_time = self.client_time;
        }
        let is_paused = self.client_time - self.last_byte_time >= self.get_pause_duration();
        let Some(first_byte_time) = self.first_byte_time else {
            if is_paused {
                self.is_admitted = false;
                self.reservation.shrink_to(0);
            }
            return Ok(());
        };
        let age = self.client_time - first_byte_time;
        let byte_count = self.recent_bytes.add_bytes(length, self.client_time);
        self.update_speed(byte_count, age, is_paused, max_length);
        let estimate = match is_paused {
            true => 0,
            false => self.estimate_length(byte_count, age).min(max_length),
        };
        if self.speed == ClientSpeed::Fast && !self.is_admitted && can_wait {
            let cancellation = std::future::pending();
            return self.admit_upload(context, estimate, CONTINUATION_TIMEOUT, cancellation).await;
        }
        let previous_length = self.reservation.get_length();
        if is_paused && self.speed == ClientSpeed::Fast && previous_length > 0 {
            self.forecasts.history.lock().pause_time = Some(Instant::now());
        }
        let min_length = if age < MIN_CLIENT_GRACE { previous_length } else { 0 };
        self.reservation.force_resize(estimate.max(min_length));
        Ok(())
    }

    /// `byte_count` is the recent bytes, and `age` the time since the first.
    fn update_speed(&mut self, byte_count: usize, age: Duration, is_paused: bool, length: usize) {
        let is_trickle = age >= MIN_CLIENT_GRACE && byte_count <= MIN_BLOCK_LENGTH;
        let is_slow = is_trickle || is_paused || age >= SLOW_CHUNK_DURATION;
        self.speed = match self.speed {
            ClientSpeed::Unknown | ClientSpeed::Slow if byte_count >= FAST_CLIENT_BYTES => {
                ClientSpeed::Fast
            }
            ClientSpeed::Unknown if is_slow => ClientSpeed::Slow,
            _ => return,
        };
        self.is_admitted &= self.speed == ClientSpeed::Fast;
        self.forecasts.record_speed(self.speed, length);
    }

    /// Returns the bytes that the client will send in [`FORECAST_DURATION`].
    fn estimate_length(&self, byte_count: usize, age: Duration) -> usize {
        // A short first burst may stand for a high rate only where that cannot keep others out by mistake.
        let measured_duration = match self.is_admitted || self.speed == ClientSpeed::Fast {
            true => self.recent_bytes.compute_span(age.max(MIN_CLIENT_GRACE)),
            false => SLOW_CHUNK_DURATION,
        };
        // A single TLS record says nothing about a rate.
        let byte_count = byte_count.saturating_sub(MIN_BLOCK_LENGTH);
        (byte_count as f64 * FORECAST_DURATION.div_duration_f64(measured_duration)) as usize
    }

    /// Records that a chunk has arrived without being split.
    pub fn record_whole_chunk(&self) {
        if self.speed == ClientSpeed::Fast {
            self.forecasts.history.lock().chunk_time = Some(Instant::now());
        }
    }
}
