//! Decides which connections are served, and when they are closed.
//!
//! At the limit, a new connection takes the slot of an idle or stalled one. Invariants: it gets a
//! slot or a refusal within [`SLOT_TIMEOUT`], and a transfer that is progressing is never cut.
//!
//! The connections without a slot are bounded too. Further ones wait in the listener's backlog, and
//! take the permits of those that are idle, but never of one whose refusal is under way.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use groupstore_http1::{Slot, SlotTable, WaitKind};
use groupstore_runtime::metrics::{get_event_counter, get_state_gauge};
use groupstore_runtime::warn_rate_limited;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Capacity;

const EVICTION_INTERVAL: Duration = Duration::from_millis(50);
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Applies to a connection without a running transfer while another client needs its slot.
pub const IDLE_EVICTION_TIMEOUT: Duration = Duration::from_millis(350);
/// Applies to a running transfer then. A reader's TCP acknowledges bytes in steps of 64 KiB or
/// more, so a slow reader can appear stalled for many seconds.
const TRANSFER_EVICTION_TIMEOUT: Duration = Duration::from_secs(30);
const SLOT_TIMEOUT: Duration = Duration::from_millis(500);
/// A wait in the listener's backlog shortens it to this, which an eviction still needs.
const MIN_SLOT_TIMEOUT: Duration = Duration::from_millis(100);
/// How long a refused client has to read the refusal.
pub const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
/// Replaces it while another connection needs the permit, if the refusal has been sent or can be sent
/// at once. This keeps the listener's backlog moving.
pub const SHORT_REFUSAL_TIMEOUT: Duration = Duration::from_millis(100);
/// At shutdown, busy clients get this long to see `Connection: close` before idle connections are
/// closed, which could race with their next request.
const CLOSE_NOTICE_DURATION: Duration = Duration::from_millis(500);
/// Replaces the stall timeout at shutdown, for a handshake or a request's head. Neither is a transfer.
const SHUTDOWN_HEAD_TIMEOUT: Duration = Duration::from_secs(2);

/// Allows one connection without a slot.
pub struct OverflowPermit {
    _permit: OwnedSemaphorePermit,
    slot_timeout: Duration,
}

pub struct ConnectionLimits {
    slots: Arc<SlotTable>,
    /// Bound the connections that wait for a slot and, failing that, for their refusal.
    waiting_permits: Arc<Semaphore>,
    /// Bound the further connections, which are refused at once.
    refusal_permits: Arc<Semaphore>,
    /// Each notification ends the refusal that has been idle for longest.
    permit_demand: Notify,
    waiting_count: AtomicUsize,
    is_draining: AtomicBool,
    stall_timeout: Duration,
}

impl ConnectionLimits {
    pub fn new(capacity: Capacity, stall_timeout: Duration) -> Self {
        let create_permits = || Arc::new(Semaphore::new(capacity.overflow_count / 2));
        Self {
            slots: SlotTable::new(capacity.connection_count),
            waiting_permits: create_permits(),
            refusal_permits: create_permits(),
            permit_demand: Notify::new(),
            waiting_count: 0.into(),
            is_draining: false.into(),
            stall_timeout,
        }
    }

    pub fn try_acquire_slot(&self) -> Option<Slot> {
        self.slots.try_acquire_slot()
    }

    /// Waits for at most [`REFUSAL_TIMEOUT`].
    pub async fn acquire_overflow_permit(&self) -> OverflowPermit {
        if self.waiting_permits.available_permits() + self.refusal_permits.available_permits() == 0
        {
            self.permit_demand.notify_one();
        }
        let (permit, slot_timeout) = tokio::select! {
            biased;
            permit = self.waiting_permits.clone().acquire_owned() => (permit, SLOT_TIMEOUT),
            permit = self.refusal_permits.clone().acquire_owned() => (permit, Duration::ZERO),
        };
        let _permit = permit.expect("the semaphore is never closed");
        OverflowPermit { _permit, slot_timeout }
    }

    /// Runs `step` of a connection without a slot, which waits for its client. Returns `None` if
    /// another connection needs its permit at or after `earliest_time`.
    pub async fn run_until_eviction<F: Future>(
        &self,
        earliest_time: Instant,
        step: F,
    ) -> Option<F::Output> {
        let wait_for_eviction = async {
            sleep_until(earliest_time).await;
            self.permit_demand.notified().await;
        };
        tokio::select! {
            biased;
            output = step => Some(output),
            () = wait_for_eviction => None,
        }
    }

    /// `backlog_delay` is how long the connection has waited to be accepted.
    pub async fn wait_for_slot(
        &self,
        permit: &OverflowPermit,
        backlog_delay: Duration,
    ) -> Option<Slot> {
        let remainder = SLOT_TIMEOUT.saturating_sub(backlog_delay).max(MIN_SLOT_TIMEOUT);
        self.waiting_count.fetch_add(1, Relaxed);
        let slot = timeout(permit.slot_timeout.min(remainder), self.slots.acquire_slot()).await;
        self.waiting_count.fetch_sub(1, Relaxed);
        slot.ok()
    }

    /// Near the limit, connections are not kept alive, so that new clients get in.
    pub fn should_close_connections(&self) -> bool {
        let max_connection_count = self.slots.capacity();
        let is_near_limit = self.slots.count_free_slots() < max_connection_count / 20;
        if is_near_limit {
            warn_rate_limited!(
                max_connection_count,
                "near the connection limit, which follows --memory-budget and `ulimit -n`"
            );
        }
        is_near_limit || self.is_draining.load(Relaxed)
    }

    /// Disconnects the clients that are idle or stalled.
    pub async fn apply_timeouts(&self) {
        get_state_gauge("max_connections").set(self.slots.capacity() as i64);
        let connections = get_state_gauge("connections");
        let stalls = get_event_counter("client_stalled");
        loop {
            self.slots.wake_writers();
            sleep(TIMEOUT_CHECK_INTERVAL).await;
            connections.set(self.count_connections() as i64);
            self.slots.expire_waits(Instant::now(), |kind, duration| {
                if kind == WaitKind::Idle {
                    return duration >= IDLE_TIMEOUT;
                }
                let is_stalled = duration >= self.stall_timeout + TIMEOUT_CHECK_INTERVAL;
                stalls.inc_by(is_stalled.into());
                is_stalled
            });
        }
    }

    /// Frees a slot for each waiting connection, starting with the longest waits.
    pub async fn evict_connections(&self) {
        let evictions = get_event_counter("connection_evicted");
        loop {
            sleep(EVICTION_INTERVAL).await;
            let waiting_count @ 1.. = self.waiting_count.load(Relaxed) else { continue };
            let now = Instant::now();
            let mut durations = Vec::new();
            self.slots.expire_waits(now, |kind, duration| {
                durations.extend(is_evictable(kind, duration).then_some(duration));
                false
            });
            durations.sort_unstable();
            if let Some(&shortest) = durations.get(durations.len().saturating_sub(waiting_count)) {
                self.slots.expire_waits(now, |kind, duration| {
                    let is_evicted = duration >= shortest && is_evictable(kind, duration);
                    evictions.inc_by(is_evicted.into());
                    is_evicted
                });
            }
        }
    }

    /// Returns when the listener should be closed.
    pub async fn announce_shutdown(&self, shutdown: impl Future<Output = ()>) {
        shutdown.await;
        self.is_draining.store(true, Relaxed);
        if self.count_connections() > 0 {
            sleep(CLOSE_NOTICE_DURATION).await;
        }
    }

    pub fn count_connections(&self) -> usize {
        self.slots.capacity() - self.slots.count_free_slots()
    }

    /// Closes connections as they become idle, and returns after the last.
    pub async fn drain_connections(&self) {
        while self.count_connections() > 0 {
            self.slots.expire_waits(Instant::now(), |kind, duration| match kind {
                WaitKind::Idle | WaitKind::Discard => duration >= CLOSE_NOTICE_DURATION,
                WaitKind::Head => duration >= SHUTDOWN_HEAD_TIMEOUT,
                WaitKind::BodyStart | WaitKind::Body | WaitKind::Response => false,
            });
            sleep(EVICTION_INTERVAL).await;
        }
    }
}

fn is_evictable(kind: WaitKind, duration: Duration) -> bool {
    duration
        >= match kind {
            WaitKind::Idle | WaitKind::Head | WaitKind::BodyStart | WaitKind::Discard => {
                IDLE_EVICTION_TIMEOUT
            }
            WaitKind::Body | WaitKind::Response => TRANSFER_EVICTION_TIMEOUT,
        }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn connection_beyond_the_limit_gets_a_freed_slot_or_a_prompt_refusal() {
    let max_worker_count = std::num::NonZeroUsize::MIN;
    let capacity = Capacity { connection_count: 1, overflow_count: 2, max_worker_count };
    let limits = ConnectionLimits::new(capacity, Duration::MAX);
    let start = Instant::now();
    let time_admission = async || {
        let permit = limits.acquire_overflow_permit().await;
        (limits.wait_for_slot(&permit, Duration::ZERO).await.is_some(), start.elapsed())
    };
    let first = limits.try_acquire_slot();
    let outcomes = tokio::join!(time_admission(), time_admission());
    assert_eq!(outcomes, ((false, SLOT_TIMEOUT), (false, Duration::ZERO)));
    let (outcome, ()) = tokio::join!(time_admission(), async { drop(first) });
    assert_eq!(outcome, (true, SLOT_TIMEOUT));
}
