//! The timeout and the concurrency of a transfer that has begun.
//!
//! Such a transfer waits in queues for as long as the cluster completes the work of others. So it
//! fails in a stall, as soon as a new request would, but not because the cluster is busy.

use std::pin::pin;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::create_deadline;

/// Enough to hide the syncs, or the round trips, of each chunk behind the work for the others.
pub const MAX_IN_FLIGHT_COUNT: usize = 8;

/// Returns how many chunks or windows a transfer may have in flight after one has completed.
/// `is_delayed` says that it met a queue, so that more of them would not complete any sooner.
pub fn adjust_in_flight_limit(limit: usize, is_delayed: bool) -> usize {
    if is_delayed { limit.div_ceil(2) } else { MAX_IN_FLIGHT_COUNT.min(limit + 1) }
}

/// Holds the deadline that the latest completed write, or read, has started.
#[derive(Default)]
pub struct ProgressClock(Mutex<Option<Instant>>);

impl ProgressClock {
    pub fn record_progress(&self) {
        *self.0.lock() = Some(create_deadline());
    }

    /// Returns `deadline`, or the end of one request timeout after the latest progress if that is later.
    pub fn extend_deadline(&self, deadline: Instant) -> Instant {
        self.0.lock().map_or(deadline, |extended| extended.max(deadline))
    }

    /// Returns `None` if `step` is still pending at the extended `deadline`.
    pub async fn run_until_stall<F: Future>(
        &self,
        deadline: Instant,
        step: F,
    ) -> Option<F::Output> {
        let mut step = pin!(step);
        loop {
            match timeout_at(self.extend_deadline(deadline), &mut step).await {
                Ok(output) => return Some(output),
                Err(_) if Instant::now() >= self.extend_deadline(deadline) => return None,
                Err(_) => {}
            }
        }
    }
}
