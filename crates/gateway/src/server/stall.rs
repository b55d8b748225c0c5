//! Measures how long a client has made no progress, without resetting a timer for each transfer.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

/// A client that transfers nothing for this long, within a request or response, is disconnected.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(30);

pub struct StallTimer {
    resolution: Duration,
    /// Created when the client first blocks.
    timer: Option<Pin<Box<Sleep>>>,
    /// `None` if the client has made progress since the timer last fired.
    stalled_since: Option<Instant>,
}

impl StallTimer {
    pub fn new(resolution: Duration) -> Self {
        Self { resolution, timer: None, stalled_since: None }
    }

    /// Records the result of polling a transfer. While it is pending, wakes the task once per
    /// `resolution` and returns a lower bound on the duration of the stall.
    pub fn record_poll<T>(&mut self, poll: &Poll<T>, context: &mut Context) -> Duration {
        if poll.is_ready() {
            self.stalled_since = None;
            return Duration::ZERO;
        }
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep(self.resolution)));
        while timer.as_mut().poll(context).is_ready() {
            let now = Instant::now();
            self.stalled_since.get_or_insert(now);
            timer.as_mut().reset(now + self.resolution);
        }
        self.stalled_since.map_or(Duration::ZERO, |start| start.elapsed())
    }
}
