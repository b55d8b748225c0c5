//! What each of this process's disks measures about itself, for `groupstore status`.
//!
//! A histogram shows an operation only after it has returned. These timers also show how long the
//! disk has been busy with one that has not.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::Instant;

fn lock_state<T>(state: &Mutex<T>) -> MutexGuard<'_, T> {
    state.lock().unwrap_or_else(PoisonError::into_inner)
}

#[derive(Default)]
pub struct DiskMeter {
    pub writes: OperationTimer,
    pub syncs: OperationTimer,
    writable_bytes: Mutex<Option<u64>>,
}

/// Returns the same meter for every call with the same `disk_name`.
pub fn get_disk_meter(disk_name: &str) -> Arc<DiskMeter> {
    static METERS: Mutex<BTreeMap<String, Arc<DiskMeter>>> = Mutex::new(BTreeMap::new());
    lock_state(&METERS).entry(disk_name.into()).or_default().clone()
}

impl DiskMeter {
    pub fn set_writable_bytes(&self, byte_count: u64) {
        *lock_state(&self.writable_bytes) = Some(byte_count);
    }

    /// How many more bytes of uploads fit. `None` unless this is an open storage disk.
    pub fn get_writable_bytes(&self) -> Option<u64> {
        *lock_state(&self.writable_bytes)
    }
}

/// Times one kind of operation on one disk.
#[derive(Default)]
pub struct OperationTimer(Mutex<TimerState>);

#[derive(Default)]
struct TimerState {
    completed_count: u32,
    total_duration: Duration,
    running_count: usize,
    /// When the disk became busy, or last completed an operation. `None` while it is idle.
    progress_time: Option<Instant>,
}

/// Covers the time since the previous reading.
#[derive(Debug, Default, Clone, Copy)]
pub struct TimerReading {
    pub completed_count: u32,
    /// `None` if `completed_count` is 0.
    pub mean_duration: Option<Duration>,
    /// How long the running operations have made no progress. `None` if there is none.
    pub running_duration: Option<Duration>,
}

/// The operation ends when this is dropped.
struct RunningOperation<'a> {
    timer: &'a OperationTimer,
    /// `None` if another operation was running. The duration may then include that one's, so it is
    /// not recorded.
    start: Option<Instant>,
}

impl OperationTimer {
    fn start_operation(&self) -> RunningOperation<'_> {
        let mut state = lock_state(&self.0);
        let start = (state.running_count == 0).then(Instant::now);
        state.progress_time = start.or(state.progress_time);
        state.running_count += 1;
        RunningOperation { timer: self, start }
    }

    pub async fn time_operation<F: Future>(&self, operation: F) -> F::Output {
        let _running = self.start_operation();
        operation.await
    }

    /// Runs an operation whose own duration is not recorded. One that waits behind it is then not timed.
    pub async fn track_operation<F: Future>(&self, operation: F) -> F::Output {
        let mut running = self.start_operation();
        running.start = None;
        operation.await
    }

    pub fn take_reading(&self) -> TimerReading {
        let mut state = lock_state(&self.0);
        let completed_count = std::mem::take(&mut state.completed_count);
        TimerReading {
            completed_count,
            mean_duration: std::mem::take(&mut state.total_duration).checked_div(completed_count),
            running_duration: state.progress_time.map(|time| time.elapsed()),
        }
    }
}

impl Drop for RunningOperation<'_> {
    fn drop(&mut self) {
        let now = Instant::now();
        let mut state = lock_state(&self.timer.0);
        state.running_count -= 1;
        state.progress_time = (state.running_count > 0).then_some(now);
        if let Some(start) = self.start {
            state.completed_count = state.completed_count.saturating_add(1);
            state.total_duration += now - start;
        }
    }
}
