//! Decides which connections are served, and when they are closed.
//!
//! At the limit, a new connection takes the slot of the one that has waited longest for its client.
//! Invariant: it gets a slot or a refusal within [`SLOT_TIMEOUT`], and never waits in the backlog.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use groupstore_runtime::warn_rate_limited;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use groupstore_http1::{Slot, SlotTable, WaitKind};
use groupstore_object_store::objects::ObjectStore;

/// A head of the largest size and its copy, or the buffers of TLS, and the request's state.
const MEMORY_BYTES_PER_CONNECTION: usize = 88 << 10;
const SWEEP_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// A client that transfers nothing for this long, within a request or response, is disconnected.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Replaces both timeouts while other clients need the connection's slot or its download's memory.
const EVICTION_TIMEOUT: Duration = Duration::from_millis(350);
const SLOT_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a refused client has to read the refusal.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
/// Replaces it beyond twice the limit, where only the rate of accepts bounds the connections.
const OVERFLOW_REFUSAL_TIMEOUT: Duration = Duration::from_millis(100);
/// At shutdown, busy clients get this long to see `Connection: close` before idle connections are
/// closed, which could race with their next request.
const CLOSE_NOTICE_DURATION: Duration = Duration::from_millis(500);

pub enum Admission<'a> {
    Admitted(Slot),
    /// The refusal may take `timeout`.
    Refused {
        timeout: Duration,
        _permit: Option<SemaphorePermit<'a>>,
    },
}

pub struct ConnectionLimits {
    slots: Arc<SlotTable>,
    /// Bounds the connections that wait for a slot or are being refused.
    overflow_permits: Semaphore,
    waiting_count: AtomicUsize,
    is_draining: AtomicBool,
}

impl ConnectionLimits {
    pub fn new(memory_bytes: usize) -> Self {
        let max_connection_count = memory_bytes / MEMORY_BYTES_PER_CONNECTION;
        Self {
            slots: SlotTable::new(max_connection_count),
            overflow_permits: Semaphore::new(max_connection_count),
            waiting_count: 0.into(),
            is_draining: false.into(),
        }
    }

    pub fn try_admit_connection(&self) -> Option<Slot> {
        self.slots.try_acquire_slot()
    }

    pub async fn admit_connection(&self) -> Admission<'_> {
        let permit = self.overflow_permits.try_acquire().ok();
        let (slot_timeout, refusal_timeout) = if permit.is_some() {
            (SLOT_TIMEOUT, REFUSAL_TIMEOUT)
        } else {
            (Duration::ZERO, OVERFLOW_REFUSAL_TIMEOUT)
        };
        self.waiting_count.fetch_add(1, Relaxed);
        let slot = timeout(slot_timeout, self.slots.acquire_slot()).await;
        self.waiting_count.fetch_sub(1, Relaxed);
        let refusal = Admission::Refused { timeout: refusal_timeout, _permit: permit };
        slot.map_or(refusal, Admission::Admitted)
    }

    /// Near the limit, connections are not kept alive, so that new clients get in.
    pub fn should_close_connections(&self) -> bool {
        let max_connection_count = self.slots.capacity();
        let is_near_limit = self.slots.count_free_slots() < max_connection_count / 10;
        if is_near_limit {
            warn_rate_limited!(
                max_connection_count,
                "near the connection limit; raise --memory-budget"
            );
        }
        is_near_limit || self.is_draining.load(Relaxed)
    }

    pub async fn sweep_periodically(&self, objects: &ObjectStore) {
        loop {
            sleep(SWEEP_INTERVAL).await;
            let now = Instant::now();
            let slot_timeout = self.compute_slot_eviction_timeout(now);
            self.slots.expire_waits(now, |kind, duration| {
                let timeout = match kind {
                    WaitKind::Idle => IDLE_TIMEOUT,
                    WaitKind::Response { body_length }
                        if objects.should_evict_download(body_length) =>
                    {
                        EVICTION_TIMEOUT
                    }
                    _ => STALL_TIMEOUT,
                };
                duration >= timeout.min(slot_timeout)
            });
        }
    }

    /// Returns the timeout that frees one slot for each waiting connection.
    fn compute_slot_eviction_timeout(&self, now: Instant) -> Duration {
        let waiting_count @ 1.. = self.waiting_count.load(Relaxed) else { return Duration::MAX };
        let mut durations = self.slots.list_wait_durations(now);
        durations.sort_unstable();
        let shortest = durations.get(durations.len().saturating_sub(waiting_count));
        shortest.map_or(Duration::MAX, |duration| EVICTION_TIMEOUT.max(*duration))
    }

    /// Returns when the listener should be closed.
    pub async fn announce_shutdown(&self, shutdown: impl Future<Output = ()>) {
        shutdown.await;
        self.is_draining.store(true, Relaxed);
        if self.has_connections() {
            sleep(CLOSE_NOTICE_DURATION).await;
        }
    }

    fn has_connections(&self) -> bool {
        self.slots.count_free_slots() < self.slots.capacity()
    }

    /// Closes connections as they become idle, and returns after the last.
    pub async fn drain_connections(&self) {
        while self.has_connections() {
            self.slots.expire_waits(Instant::now(), |kind, duration| {
                matches!(kind, WaitKind::Idle | WaitKind::Discard)
                    && duration >= CLOSE_NOTICE_DURATION
            });
            sleep(SWEEP_INTERVAL).await;
        }
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn connection_beyond_the_limit_gets_a_freed_slot_or_a_prompt_refusal() {
    let (limits, start) = (ConnectionLimits::new(MEMORY_BYTES_PER_CONNECTION), Instant::now());
    let time_admission = async || {
        let is_admitted = matches!(limits.admit_connection().await, Admission::Admitted(_));
        (is_admitted, start.elapsed())
    };
    let first = limits.admit_connection().await;
    let outcomes = tokio::join!(time_admission(), time_admission());
    assert_eq!(outcomes, ((false, SLOT_TIMEOUT), (false, Duration::ZERO)));
    let (outcome, ()) = tokio::join!(time_admission(), async { drop(first) });
    assert_eq!(outcome, (true, SLOT_TIMEOUT));
}
