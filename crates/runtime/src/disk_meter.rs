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
    min_overlapped_duration: Option<Duration>,
    running_count: u32,
    /// When the disk became busy, or last completed an operation. `None` while it is idle.
    progress_time: Option<Instant>,
}

/// Covers the time since the previous reading.
#[derive(Debug, Default, Clone, Copy)]
pub struct TimerReading {
    pub completed_count: u32,
    /// `None` if `completed_count` is 0.
    pub mean_duration: Option<Duration>,
    /// The shortest of the timed operations that started while others ran, each divided by the number
    /// of operations that it may include. These are not in `completed_count`.
    pub min_overlapped_duration: Option<Duration>,
    /// How long the running operations have made no progress. `None` if there is none.
    pub running_duration: Option<Duration>,
}

/// The operation ends when this is dropped.
struct RunningOperation<'a> {
    timer: &'a OperationTimer,
    /// `None` if the duration is not recorded.
    start: Option<Instant>,
    /// The operations that were running at `start`. The duration may include theirs.
    earlier_count: u32,
}

impl OperationTimer {
    fn start_operation(&self) -> RunningOperation<'_> {
        let mut state = lock_state(&self.0);
        let (start, earlier_count) = (Some(Instant::now()), state.running_count);
        state.progress_time = state.progress_time.or(start);
        state.running_count += 1;
        RunningOperation { timer: self, start, earlier_count }
    }

    pub async fn time_operation<F: Future>(&self, operation: F) -> F::Output {
        let _running = self.start_operation();
        operation.await
    }

    /// Runs an operation whose own duration is not recorded. One that waits behind it counts as overlapped.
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
            min_overlapped_duration: state.min_overlapped_duration.take(),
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
        let Some(start) = self.start else { return };
        let duration = (now - start) / (self.earlier_count + 1);
        if self.earlier_count == 0 {
            state.completed_count = state.completed_count.saturating_add(1);
            state.total_duration += duration;
        } else {
            let shortest = state.min_overlapped_duration.get_or_insert(duration);
            *shortest = duration.min(*shortest);
        }
    }
}
