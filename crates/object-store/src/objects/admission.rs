//! Limits the PUTs in the cluster while they queue.
//!
//! There is no limit until most PUTs have exceeded the target latency for several windows in a
//! row, so a burst, a failover or one slow shard sheds nothing. Then the limit is the measured
//! throughput times the target latency (Little's law), which keeps the bottleneck busy, wherever it
//! is, and its queue at the target. Time spent waiting for a client is not counted.
//!
//! It applies only while [`MIN_CLIENT_COUNT`] clients wait, for their PUT or for a refusal.
//!
//! The limit falls below [`MIN_LIMIT`] only after most appends have timed out: disks that slow
//! would otherwise write nothing but fragments that are about to expire.
//!
//! The limit does not apply to a shard that has less than half the mean number of PUTs in flight,
//! so one shard's backlog sheds only its own PUTs. Such shards together hold under half of all PUTs.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use groupstore_types::ShardId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// This many concurrent clients are admitted at any latency, unless their appends time out.
const MIN_CLIENT_COUNT: usize = 1024;
/// Keeps throughput if the target latency is unreachable at any load.
const MIN_LIMIT: usize = 512;
/// Replace the target latency and [`MIN_LIMIT`] after appends have timed out.
const DEGRADED_LATENCY: Duration = Duration::from_millis(600);
const MIN_DEGRADED_LIMIT: usize = 16;
const MIN_APPEND_TIMEOUT: Duration = Duration::from_millis(500);
/// A longer commit indicates a sick shard, which has its own backpressure.
const MAX_COUNTED_COMMIT_LATENCY: Duration = Duration::from_millis(500);
/// Longer than a PUT's timeout, so a limit this old predates an idle period.
const MAX_LIMIT_AGE: Duration = Duration::from_secs(2);
const NO_LIMIT: usize = usize::MAX;
const WINDOW_DURATION: Duration = Duration::from_millis(50);
const MIN_CONGESTED_WINDOW_COUNT: u32 = 6;
/// The limit is lifted after this long without congestion or a refusal.
const RECOVERY_DURATION: Duration = Duration::from_millis(500);
const THROUGHPUT_SMOOTHING_FACTOR: f64 = 0.25;

pub struct Admission {
    target_latency: Duration,
    in_flight_count: AtomicUsize,
    shard_in_flight_counts: Box<[AtomicUsize]>,
    held_refusal_count: AtomicUsize,
    limit: AtomicUsize,
    has_refused: AtomicBool,
    state: Mutex<State>,
}

struct State {
    window_start: Instant,
    completed_count: u32,
    late_count: u32,
    stored_count: u32,
    timed_out_count: u32,
    is_degraded: bool,
    congested_window_count: u32,
    completions_per_second: f64,
    limited_until: Instant,
}

impl Admission {
    pub fn new(target_latency: Duration, shard_count: usize) -> Arc<Self> {
        let now = Instant::now();
        Arc::new(Self {
            target_latency,
            in_flight_count: 0.into(),
            shard_in_flight_counts: (0..shard_count).map(|_| 0.into()).collect(),
            held_refusal_count: 0.into(),
            limit: NO_LIMIT.into(),
            has_refused: false.into(),
            state: Mutex::new(State {
                window_start: now,
                completed_count: 0,
                late_count: 0,
                stored_count: 0,
                timed_out_count: 0,
                is_degraded: false,
                congested_window_count: 0,
                completions_per_second: 0.0,
                limited_until: now,
            }),
        })
    }

    /// Calls `find_shard` only at the limit.
    pub fn should_refuse(&self, find_shard: impl FnOnce() -> ShardId) -> bool {
        let (in_flight_count, limit) =
            (self.in_flight_count.load(Relaxed), self.limit.load(Relaxed));
        let is_at_limit = in_flight_count >= limit
            && (limit < MIN_LIMIT
                || in_flight_count + self.held_refusal_count.load(Relaxed) >= MIN_CLIENT_COUNT)
            && self.get_shard_counter(find_shard()).load(Relaxed)
                >= in_flight_count / (2 * self.shard_in_flight_counts.len())
            && self.state.lock().window_start.elapsed() < MAX_LIMIT_AGE;
        if is_at_limit {
            self.has_refused.store(true, Relaxed);
        }
        is_at_limit
    }

    fn get_shard_counter(&self, shard_id: ShardId) -> &AtomicUsize {
        &self.shard_in_flight_counts[usize::from(shard_id.0)]
    }

    /// Whether the cluster has enough work that queuing more would only add latency.
    pub fn is_cluster_busy(&self) -> bool {
        self.in_flight_count.load(Relaxed) >= MIN_CLIENT_COUNT
    }

    /// Counts a client that waits for its refusal, until the result is dropped.
    pub fn track_refusal(&self) -> HeldRefusal<'_> {
        self.held_refusal_count.fetch_add(1, Relaxed);
        HeldRefusal(self)
    }

    /// Counts a PUT whose body has arrived, until the result is dropped.
    pub fn track_put(self: &Arc<Self>, shard_id: ShardId) -> InFlightPut {
        self.get_shard_counter(shard_id).fetch_add(1, Relaxed);
        self.in_flight_count.fetch_add(1, Relaxed);
        InFlightPut { admission: self.clone(), shard_id, start: Instant::now(), stored_at: None }
    }

    fn record_completion(&self, start: Instant, stored_at: Option<Instant>) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        state.completed_count += 1;
        let is_shard_sick = stored_at.is_some_and(|time| now - time > MAX_COUNTED_COMMIT_LATENCY);
        state.late_count += u32::from(now - start > self.target_latency && !is_shard_sick);
        state.stored_count += u32::from(stored_at.is_some());
        state.timed_out_count += u32::from(stored_at.is_none() && now - start > MIN_APPEND_TIMEOUT);
        if now >= state.window_start + WINDOW_DURATION {
            self.finish_window(&mut state, now);
        }
    }

    fn finish_window(&self, state: &mut State, now: Instant) {
        let throughput = f64::from(state.stored_count) / (now - state.window_start).as_secs_f64();
        state.completions_per_second +=
            (throughput - state.completions_per_second) * THROUGHPUT_SMOOTHING_FACTOR;
        let is_congested = state.late_count * 4 > state.completed_count * 3;
        state.congested_window_count =
            if is_congested { state.congested_window_count + 1 } else { 0 };
        let has_timed_out = state.timed_out_count * 2 > state.completed_count;
        if self.has_refused.swap(false, Relaxed)
            || has_timed_out
            || state.congested_window_count >= MIN_CONGESTED_WINDOW_COUNT
        {
            state.limited_until = now + RECOVERY_DURATION;
        }
        let is_limited = now < state.limited_until;
        state.is_degraded = is_limited && (state.is_degraded || has_timed_out);
        let (latency, min_limit) = match state.is_degraded {
            true => (DEGRADED_LATENCY, MIN_DEGRADED_LIMIT),
            false => (self.target_latency, MIN_LIMIT),
        };
        let limit = min_limit.max((state.completions_per_second * latency.as_secs_f64()) as usize);
        state.is_degraded &= limit < MIN_LIMIT;
        self.limit.store(if is_limited { limit } else { NO_LIMIT }, Relaxed);
        (state.stored_count, state.timed_out_count) = (0, 0);
        (state.window_start, state.completed_count, state.late_count) = (now, 0, 0);
    }
}

pub struct HeldRefusal<'a>(&'a Admission);

impl Drop for HeldRefusal<'_> {
    fn drop(&mut self) {
        self.0.held_refusal_count.fetch_sub(1, Relaxed);
    }
}

pub struct InFlightPut {
    admission: Arc<Admission>,
    shard_id: ShardId,
    start: Instant,
    stored_at: Option<Instant>,
}

impl InFlightPut {
    pub fn record_append(&mut self) {
        self.stored_at = Some(Instant::now());
    }
}

impl Drop for InFlightPut {
    fn drop(&mut self) {
        self.admission.in_flight_count.fetch_sub(1, Relaxed);
        self.admission.get_shard_counter(self.shard_id).fetch_sub(1, Relaxed);
        self.admission.record_completion(self.start, self.stored_at);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const SHARD_COUNT: u16 = 5;
    const UNLOADED_LATENCY: Duration = Duration::from_millis(25);

    /// A first-in, first-out cluster that completes `capacity_per_ms` PUTs per millisecond.
    struct Model {
        admission: Arc<Admission>,
        shard_id: ShardId,
        capacity_per_ms: usize,
        queue: VecDeque<InFlightPut>,
    }

    #[derive(Debug, Default)]
    struct Summary {
        refused_count: usize,
        completed_count: usize,
        max_latency: Duration,
    }

    impl Model {
        fn new(capacity_per_ms: usize) -> Self {
            Self {
                admission: Admission::new(Duration::from_millis(70), SHARD_COUNT.into()),
                shard_id: ShardId(0),
                capacity_per_ms,
                queue: VecDeque::new(),
            }
        }

        /// `count_arrivals` maps the number of PUTs in flight to one millisecond's arrivals.
        async fn run_load(
            &mut self,
            duration_ms: u32,
            count_arrivals: fn(usize) -> usize,
        ) -> Summary {
            let mut summary = Summary::default();
            for _ in 0..duration_ms {
                for _ in 0..count_arrivals(self.queue.len()) {
                    self.shard_id = ShardId((self.shard_id.0 + 1) % SHARD_COUNT);
                    match self.admission.should_refuse(|| self.shard_id) {
                        true => summary.refused_count += 1,
                        false => self.queue.push_back(self.admission.track_put(self.shard_id)),
                    }
                }
                tokio::time::advance(Duration::from_millis(1)).await;
                for _ in 0..self.capacity_per_ms {
                    if let Some(mut put) =
                        self.queue.pop_front_if(|put| put.start.elapsed() >= UNLOADED_LATENCY)
                    {
                        put.record_append();
                        summary.completed_count += 1;
                        summary.max_latency = summary.max_latency.max(put.start.elapsed());
                    }
                }
            }
            summary
        }
    }

    #[tokio::test(start_paused = true)]
    async fn overload_keeps_throughput_and_latency_and_ends_at_once() {
        let mut model = Model::new(50);
        model.run_load(2000, |_| 150).await;
        let summary = model.run_load(2000, |_| 150).await;
        assert!(
            summary.completed_count >= 99_000 && summary.max_latency.as_millis() <= 80,
            "{summary:?}"
        );
        assert_eq!(model.run_load(1000, |_| 40).await.refused_count, 0);
        assert_eq!(model.admission.limit.load(Relaxed), NO_LIMIT);
    }

    #[tokio::test(start_paused = true)]
    async fn step_below_capacity_and_stalled_shard_cause_no_refusal() {
        let mut model = Model::new(50);
        model.run_load(1000, |_| 13).await;
        let stalled_puts: Vec<_> =
            (0..10_000).map(|_| model.admission.track_put(ShardId(0))).collect();
        assert_eq!(model.run_load(1000, |_| 40).await.refused_count, 0);
        drop(stalled_puts);
        assert_eq!(model.run_load(1000, |_| 40).await.refused_count, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_at_the_limit_refuses_only_its_own_shard() {
        let admission = Model::new(1).admission;
        admission.limit.store(MIN_CLIENT_COUNT, Relaxed);
        let mut puts = Vec::new();
        for shard_id in (0..SHARD_COUNT).map(ShardId) {
            let previous_count = puts.len();
            while !admission.should_refuse(|| shard_id) {
                puts.push(admission.track_put(shard_id));
                assert!(puts.len() < 2 * MIN_CLIENT_COUNT);
            }
            assert!(puts.len() > previous_count + 100, "{shard_id:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn append_timeouts_lower_the_limit_and_commit_timeouts_do_not() {
        for (is_stored, expected_limit) in [(false, MIN_DEGRADED_LIMIT), (true, NO_LIMIT)] {
            let mut model = Model::new(50);
            for _ in 0..10 {
                let mut put = model.admission.track_put(ShardId(0));
                if is_stored {
                    put.record_append();
                }
                tokio::time::advance(Duration::from_millis(1800)).await;
            }
            assert_eq!(model.admission.limit.load(Relaxed), expected_limit);
            model.run_load(500, |_| 40).await;
            assert_eq!(model.run_load(500, |_| 40).await.refused_count, 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_cluster_holds_the_target_latency_only_beyond_a_thousand_clients() {
        let mut model = Model::new(10);
        let admission = model.admission.clone();
        let refusals: Vec<_> = (0..1000).map(|_| admission.track_refusal()).collect();
        model.run_load(2000, |_| 30).await;
        let summary = model.run_load(1000, |_| 30).await;
        assert!(
            summary.completed_count == 10_000 && summary.max_latency.as_millis() <= 80,
            "{summary:?}"
        );
        drop(refusals);
        assert_eq!(model.run_load(1000, |count| 1000 - count).await.refused_count, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn thousand_closed_loop_clients_of_a_slow_cluster_are_never_refused() {
        let summary = Model::new(1).run_load(5000, |in_flight_count| 1000 - in_flight_count).await;
        assert!(summary.refused_count == 0 && summary.max_latency.as_millis() > 900, "{summary:?}");
    }
}
