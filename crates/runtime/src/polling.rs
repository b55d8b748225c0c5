//! Lets a thread that commits often handle its events in batches (`journal/polling-interval.md`).
//!
//! A wakeup costs the sender an interrupt and the woken thread its caches, which is more than most
//! events cost. So such a thread polls its sockets at most once per interval, and sleeps in between,
//! where no event wakes it. The interval is a fraction of a commit's latency. A light load, a load of
//! only reads and a cluster with fast syncs therefore wait for nothing.
//!
//! Only [`wait_for_next_poll`] sets an interval, and a simulation never calls it.

use std::cell::RefCell;
use std::time::{Duration, Instant};

const MAX_INTERVAL: Duration = Duration::from_millis(3);
/// Sleeping for less saves no wakeup.
const MIN_INTERVAL: Duration = Duration::from_micros(500);
const LATENCY_DIVISOR: u32 = 4;
/// The commits of one window, which spans several syncs, decide the interval of the next.
const WINDOW_DURATION: Duration = Duration::from_millis(50);

thread_local! {
    static SCHEDULE: RefCell<PollSchedule> = RefCell::new(PollSchedule::new(Instant::now()));
}

struct PollSchedule {
    window_start: Instant,
    commit_count: u64,
    total_latency: Duration,
    interval: Duration,
    last_poll_time: Instant,
}

impl PollSchedule {
    fn new(now: Instant) -> Self {
        let total_latency = Duration::ZERO;
        let interval = Duration::ZERO;
        Self { window_start: now, commit_count: 0, total_latency, interval, last_poll_time: now }
    }

    fn record_commit(&mut self, latency: Duration) {
        self.commit_count += 1;
        self.total_latency += latency;
    }

    /// Returns zero unless an interval would hold at least one commit on average.
    fn compute_interval(&self, window_duration: Duration) -> Duration {
        let commit_count = self.commit_count.max(1) as f64;
        let interval = MAX_INTERVAL.min(self.total_latency.div_f64(commit_count) / LATENCY_DIVISOR);
        let is_frequent = interval.mul_f64(commit_count) >= window_duration;
        if is_frequent && interval >= MIN_INTERVAL { interval } else { Duration::ZERO }
    }

    /// Returns how long the thread should sleep before it polls.
    fn schedule_poll(&mut self, now: Instant) -> Duration {
        if now >= self.window_start + WINDOW_DURATION {
            let interval = self.compute_interval(now - self.window_start);
            *self = Self { interval, last_poll_time: self.last_poll_time, ..Self::new(now) };
        }
        self.last_poll_time = now.max(self.last_poll_time + self.interval);
        self.last_poll_time - now
    }
}

/// Records that a durable write, whose events this thread handles, has succeeded after `latency`.
pub fn record_commit(latency: Duration) {
    SCHEDULE.with_borrow_mut(|schedule| schedule.record_commit(latency));
}

/// For `tokio::runtime::Builder::on_thread_park`. Blocks for a few milliseconds at most.
pub fn wait_for_next_poll() {
    let delay = SCHEDULE.with_borrow_mut(|schedule| schedule.schedule_poll(Instant::now()));
    if !delay.is_zero() {
        std::thread::park_timeout(delay);
        SCHEDULE.with_borrow_mut(|schedule| schedule.last_poll_time = Instant::now());
    }
    if SCHEDULE.with_borrow(|schedule| !schedule.interval.is_zero()) {
        // If another thread woke a task meanwhile, Tokio runs it without polling the sockets, and
        // they would wait for a second interval. A task that yields forces the poll.
        tokio::spawn(tokio::task::yield_now());
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;
    use std::sync::Arc;
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::Relaxed;

    use tokio::sync::Notify;

    use super::*;

    /// Returns the delay between two consecutive polls after one second of such commits.
    fn measure_interval(
        schedule: &mut PollSchedule,
        commit_count: u32,
        latency_ms: u64,
    ) -> Duration {
        let now = schedule.last_poll_time + Duration::from_secs(1);
        (0..commit_count).for_each(|_| schedule.record_commit(Duration::from_millis(latency_ms)));
        assert_eq!(schedule.schedule_poll(now), Duration::ZERO, "the thread was idle");
        schedule.schedule_poll(now)
    }

    #[test]
    fn task_that_is_woken_during_each_wait_does_not_postpone_the_poll() {
        static WAIT_COUNT: AtomicU32 = AtomicU32::new(0);
        let wakeup = Arc::new(Notify::new());
        let notifier = wakeup.clone();
        let wake_and_wait = move || {
            SCHEDULE
                .set(PollSchedule { interval: MAX_INTERVAL, ..PollSchedule::new(Instant::now()) });
            WAIT_COUNT.fetch_add(1, Relaxed);
            notifier.notify_one();
            wait_for_next_poll();
        };
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime =
            builder.worker_threads(1).enable_io().on_thread_park(wake_and_wait).build().unwrap();
        let count_waits_of_read = runtime.spawn(async move {
            tokio::spawn(async move {
                loop {
                    wakeup.notified().await;
                }
            });
            let (mut sender, receiver) = UnixStream::pair().unwrap();
            receiver.set_nonblocking(true).unwrap();
            let receiver = tokio::net::UnixStream::from_std(receiver).unwrap();
            sender.write_all(b"x").unwrap();
            let previous_count = WAIT_COUNT.load(Relaxed);
            receiver.readable().await.unwrap();
            WAIT_COUNT.load(Relaxed) - previous_count
        });
        let wait_count = runtime.block_on(count_waits_of_read).unwrap();
        assert!(wait_count <= 1, "wait_count={wait_count}");
    }

    #[test]
    fn only_frequent_and_slow_commits_delay_a_poll() {
        let schedule = &mut PollSchedule::new(Instant::now());
        assert_eq!(measure_interval(schedule, 2000, 8), Duration::from_millis(2));
        assert_eq!(measure_interval(schedule, 2000, 1000), MAX_INTERVAL);
        assert_eq!(measure_interval(schedule, 0, 0), Duration::ZERO);
        assert_eq!(measure_interval(schedule, 300, 1000), Duration::ZERO);
        assert_eq!(measure_interval(schedule, 100_000, 1), Duration::ZERO);
    }
}
