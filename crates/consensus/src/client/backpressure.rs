//! Judges from one client's recent commands whether a group can take more.
//!
//! A group with free space and no command in flight counts as overloaded only just after a refusal,
//! so some commands are always sent and detect a recovery.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::ExecuteError;
use crate::RaftGroupId;
use crate::store::SpaceLevel;

const REFUSAL_PERIOD: Duration = Duration::from_millis(50);
/// Longer than a failover.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A queue is standing if it holds this many commands and the last one took this long.
const STANDING_QUEUE_LENGTH: usize = 64;
const STANDING_QUEUE_DELAY: Duration = Duration::from_millis(750);

#[derive(Default)]
struct State {
    space_level: SpaceLevel,
    in_flight_count: usize,
    refused_at: Option<Instant>,
    /// The last success, or else the start of the first command after an idle period.
    progressed_at: Option<Instant>,
    failed_at: Option<Instant>,
    last_latency: Duration,
}

#[derive(Default)]
pub struct Backpressure(Mutex<State>);

/// Counts as in flight until it is dropped.
pub struct TrackedCommand<'a> {
    owner: &'a Backpressure,
    /// The duration of the attempt that succeeded.
    pub latency: Option<Duration>,
}

fn is_within(time: Option<Instant>, period: Duration) -> bool {
    time.is_some_and(|time| time.elapsed() < period)
}

impl Backpressure {
    pub fn is_overloaded(&self) -> bool {
        let state = self.0.lock();
        state.space_level > SpaceLevel::Normal
            || is_within(state.refused_at, REFUSAL_PERIOD)
            || (state.in_flight_count > 0 && !is_within(state.progressed_at, STALL_TIMEOUT))
            || (state.in_flight_count >= STANDING_QUEUE_LENGTH
                && state.last_latency >= STANDING_QUEUE_DELAY)
    }

    pub fn set_space_level(&self, level: SpaceLevel) {
        self.0.lock().space_level = level;
    }

    pub fn get_space_level(&self) -> SpaceLevel {
        self.0.lock().space_level
    }

    pub fn record_refusal(&self) {
        self.0.lock().refused_at = Some(Instant::now());
    }

    pub fn track_command(&self) -> TrackedCommand<'_> {
        let mut state = self.0.lock();
        if state.in_flight_count == 0 && !is_within(state.failed_at, STALL_TIMEOUT) {
            state.progressed_at = Some(Instant::now());
            state.last_latency = Duration::ZERO;
        }
        state.in_flight_count += 1;
        TrackedCommand { owner: self, latency: None }
    }
}

impl Drop for TrackedCommand<'_> {
    fn drop(&mut self) {
        let now = Some(Instant::now());
        let mut state = self.owner.0.lock();
        state.in_flight_count -= 1;
        match self.latency {
            Some(latency) => {
                (state.progressed_at, state.failed_at, state.last_latency) = (now, None, latency)
            }
            None => state.failed_at = now,
        }
    }
}

impl SpaceLevel {
    /// Refuses a command that needs the disks of `group_id` to be at most at `max_level`.
    pub fn check_at_most(self, max_level: Self, group_id: RaftGroupId) -> Result<(), ExecuteError> {
        if self <= max_level {
            return Ok(());
        }
        let reason = format!("its index disks are full: space_level={self:?}");
        Err(ExecuteError::Unavailable { group_id, reason })
    }
}
