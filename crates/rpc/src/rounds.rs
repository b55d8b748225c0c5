//! Makes the calls of a busy worker leave together (`journal/send-rounds.md`).
//!
//! A write costs both peers far more than a frame does. So while a worker commits often, its calls
//! wait for the end of a round, and each connection then sends them in one write. A round lasts a
//! fraction of a commit's latency, so that a light load and a load of only reads wait for nothing,
//! and a client in a closed loop loses little.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::outbox::Outbox;

const MAX_ROUND_DURATION: Duration = Duration::from_millis(3);
const LATENCY_DIVISOR: u32 = 4;
/// The resolution of the timer.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(1);
/// In a moving average, the weight of a new value is the inverse of this. One sync ends many
/// commits at once, so an average has to span several syncs.
const AVERAGE_LENGTH: u32 = 32;

/// The rounds of one worker.
#[derive(Default)]
pub struct Rounds(Mutex<State>);

#[derive(Default)]
struct State {
    commits: Option<CommitAverages>,
    /// The outboxes to flush when the open round ends. Empty if no round is open.
    waiting_outboxes: Vec<Arc<Outbox>>,
}

struct CommitAverages {
    latency: Duration,
    /// The time between two commits.
    gap: Duration,
    last_commit_at: Instant,
}

fn update_average(average: Duration, sample: Duration) -> Duration {
    (average * (AVERAGE_LENGTH - 1) + sample) / AVERAGE_LENGTH
}

impl CommitAverages {
    /// Returns the average gap as it would be after a commit at `now`.
    fn estimate_gap(&self, now: Instant) -> Duration {
        let gap = now - self.last_commit_at;
        update_average(self.gap, gap.min(AVERAGE_LENGTH * MAX_ROUND_DURATION))
    }

    /// Returns `None` unless a round would hold more than one commit on average.
    fn compute_round_duration(&self, now: Instant) -> Option<Duration> {
        let duration = MAX_ROUND_DURATION.min(self.latency / LATENCY_DIVISOR);
        (duration >= MIN_ROUND_DURATION && self.estimate_gap(now) < duration).then_some(duration)
    }
}

impl Rounds {
    pub fn record_commit(&self, latency: Duration, now: Instant) {
        let mut state = self.0.lock();
        let first = CommitAverages { latency, gap: MAX_ROUND_DURATION, last_commit_at: now };
        let commits = state.commits.get_or_insert(first);
        *commits = CommitAverages {
            latency: update_average(commits.latency, latency),
            gap: commits.estimate_gap(now),
            last_commit_at: now,
        };
    }

    /// Flushes `outbox` at the end of the round, or at once if rounds are not worthwhile. For a
    /// connection that `is_busy`, a round until the timer's next tick always is.
    pub fn schedule_flush(self: &Arc<Self>, outbox: &Arc<Outbox>, is_busy: bool, now: Instant) {
        let mut state = self.0.lock();
        if state.waiting_outboxes.is_empty() {
            let commits = state.commits.as_ref();
            let duration = commits.and_then(|commits| commits.compute_round_duration(now));
            let Some(duration) = duration.or(is_busy.then_some(Duration::from_micros(1))) else {
                drop(state);
                return outbox.flush();
            };
            tokio::spawn(self.clone().end_round(now + duration));
        }
        state.waiting_outboxes.push(outbox.clone());
    }

    async fn end_round(self: Arc<Self>, end: Instant) {
        sleep_until(end).await;
        self.0.lock().waiting_outboxes.drain(..).for_each(|outbox| outbox.flush());
    }
}
