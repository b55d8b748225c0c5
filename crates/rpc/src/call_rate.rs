//! Decides whether a connection's calls are frequent enough to wait for one another.

use std::time::Duration;

use tokio::time::Instant;

/// A connection is busy while it starts this many calls per [`RATE_WINDOW`].
const MIN_BUSY_CALL_COUNT: u32 = 16;
const RATE_WINDOW: Duration = Duration::from_millis(16);

pub struct CallRate {
    window_start: Instant,
    call_count: u32,
    busy_until: Instant,
}

impl CallRate {
    pub fn new(now: Instant) -> Self {
        Self { window_start: now, call_count: 0, busy_until: now }
    }

    /// Returns whether the connection is busy.
    pub fn record_call(&mut self, now: Instant) -> bool {
        self.call_count += 1;
        if self.call_count == MIN_BUSY_CALL_COUNT {
            if now < self.window_start + RATE_WINDOW {
                self.busy_until = now + RATE_WINDOW;
            }
            self.window_start = now;
            self.call_count = 0;
        }
        now < self.busy_until
    }
}
