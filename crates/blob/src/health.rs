//! What this process has observed of one disk, for one kind of request.
//!
//! Every value is a hint, so concurrent updates may overwrite one another.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

/// The avoidance period doubles with each consecutive failure, up to 16 times this.
const MIN_AVOIDANCE_US: u64 = 100_000;
const MAX_AVOIDANCE_DOUBLINGS: u64 = 4;
/// An older latency is forgotten, so that a disk that was slow is tried again.
const LATENCY_LIFETIME: Duration = Duration::from_secs(1);
const INITIAL_WINDOW: u64 = 4;
const MAX_WINDOW: u64 = 1 << 16;

pub struct DiskHealth {
    /// The origin of the times below.
    created_at: Instant,
    in_flight_count: AtomicU64,
    in_flight_bytes: AtomicU64,
    /// Slow start: the requests that may be in flight. Each success adds one, so it doubles every
    /// round trip, and a new or recovering disk that is slow delays only a few requests.
    window: AtomicU64,
    /// An exponentially weighted moving average. 0 before the first success.
    latency_us: AtomicU64,
    last_success_us: AtomicU64,
    consecutive_failure_count: AtomicU64,
    avoided_until_us: AtomicU64,
}

pub struct InFlightGuard {
    pub health: Arc<DiskHealth>,
    byte_count: u64,
}

impl Drop for InFlightGuard {
    fn drop(&mut self) {
        self.health.in_flight_count.fetch_sub(1, Relaxed);
        self.health.in_flight_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

impl Default for DiskHealth {
    fn default() -> Self {
        Self {
            created_at: Instant::now(),
            in_flight_count: 0.into(),
            in_flight_bytes: 0.into(),
            window: INITIAL_WINDOW.into(),
            latency_us: 0.into(),
            last_success_us: 0.into(),
            consecutive_failure_count: 0.into(),
            avoided_until_us: 0.into(),
        }
    }
}

impl DiskHealth {
    fn convert_to_us(&self, time: Instant) -> u64 {
        (time - self.created_at).as_micros() as u64
    }

    pub fn track_request(self: &Arc<Self>, byte_count: usize) -> InFlightGuard {
        self.in_flight_count.fetch_add(1, Relaxed);
        self.in_flight_bytes.fetch_add(byte_count as u64, Relaxed);
        InFlightGuard { health: self.clone(), byte_count: byte_count as u64 }
    }

    pub fn get_in_flight_bytes(&self) -> u64 {
        self.in_flight_bytes.load(Relaxed)
    }

    pub fn get_latency_us(&self, now: Instant) -> Option<u64> {
        let latency_us = self.latency_us.load(Relaxed);
        (latency_us > 0 && self.get_time_since_success(now) < LATENCY_LIFETIME)
            .then_some(latency_us)
    }

    pub fn get_time_since_success(&self, now: Instant) -> Duration {
        Duration::from_micros(
            self.convert_to_us(now).saturating_sub(self.last_success_us.load(Relaxed)),
        )
    }

    pub fn record_success(&self, latency: Duration, now: Instant) {
        let sample_us = latency.as_micros() as u64;
        let average_us = self.get_latency_us(now).unwrap_or(sample_us);
        // One sync completes many requests, so average over several rounds of those in flight.
        let weight = 4 * (1 + self.in_flight_count.load(Relaxed));
        let total_us = average_us * (weight - 1) + sample_us + weight / 2;
        self.latency_us.store(total_us / weight, Relaxed);
        self.last_success_us.store(self.convert_to_us(now), Relaxed);
        self.window.store(MAX_WINDOW.min(self.window.load(Relaxed) + 1), Relaxed);
        if !self.is_avoided(now) {
            self.consecutive_failure_count.store(0, Relaxed);
        }
    }

    pub fn record_failure(&self, now: Instant) {
        if !self.is_avoided(now) {
            let failure_count = self.consecutive_failure_count.fetch_add(1, Relaxed);
            let period_us = MIN_AVOIDANCE_US << failure_count.min(MAX_AVOIDANCE_DOUBLINGS);
            self.avoided_until_us.store(self.convert_to_us(now) + period_us, Relaxed);
            self.window.store(1, Relaxed);
        }
    }

    /// Whether no request has succeeded since the last avoidance period.
    pub fn is_suspect(&self) -> bool {
        self.consecutive_failure_count.load(Relaxed) > 0
    }

    fn is_avoided(&self, now: Instant) -> bool {
        self.is_suspect() && self.convert_to_us(now) < self.avoided_until_us.load(Relaxed)
    }

    pub fn has_open_window(&self) -> bool {
        self.in_flight_count.load(Relaxed) < self.window.load(Relaxed)
    }

    /// After its avoidance period, a suspect disk is usable for one request at a time.
    pub fn is_usable(&self, now: Instant) -> bool {
        !self.is_suspect() || !self.is_avoided(now) && self.has_open_window()
    }
}
