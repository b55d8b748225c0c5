//! Bounds the share of a worker's time that TLS handshakes and unread bodies take from admitted requests.
//!
//! A refused body must still be received and decrypted, and in an overload that alone can need more
//! than the whole core. So this work waits in queues. In each round of its tasks, a worker starts an
//! amount that is proportional to the time of the round's other tasks. Rounds therefore stay short, and
//! an otherwise idle worker gives the queues all of its time. Waiters that near their deadline get a
//! further share, because a client whose connection is closed returns with a handshake. See
//! `journal/bug-spike-stalls-writes.md`.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::mem::{replace, take};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout_at};

const HANDSHAKE_WEIGHTS: Weights = Weights { normal: 0.25, urgent: 0.75 };
const DISCARD_WEIGHTS: Weights = Weights { normal: 0.5, urgent: 2.0 };
/// A waiter is urgent for this long before its deadline.
const URGENT_DURATION: Duration = Duration::from_millis(200);
/// Each kind of waiter may always use this much of a round.
const MIN_TIME_SLICE: Duration = Duration::from_micros(500);
/// The estimated cost of a turn is at least this, and is averaged over about this many turns.
const MIN_TURN_COST: Duration = Duration::from_micros(20);
const AVERAGED_TURN_COUNT: u32 = 256;

/// The time of a queue's waiters in a round, as multiples of the time of the other tasks.
struct Weights {
    normal: f64,
    urgent: f64,
}

/// The queues of one worker.
pub struct OverheadQueues {
    pub handshakes: OverheadQueue,
    /// For the responses to requests whose body was not read.
    pub discards: OverheadQueue,
    /// Zero while nothing waits.
    round_duration_us: AtomicU64,
    has_waiters: Arc<Notify>,
}

impl Default for OverheadQueues {
    fn default() -> Self {
        let has_waiters = Arc::<Notify>::default();
        let create_queue = |weights| OverheadQueue {
            weights,
            state: Mutex::default(),
            has_waiters: has_waiters.clone(),
        };
        Self {
            handshakes: create_queue(HANDSHAKE_WEIGHTS),
            discards: create_queue(DISCARD_WEIGHTS),
            round_duration_us: 0.into(),
            has_waiters,
        }
    }
}

impl OverheadQueues {
    /// Returns about how long an event waits for an overloaded worker.
    pub fn get_round_duration(&self) -> Duration {
        Duration::from_micros(self.round_duration_us.load(Relaxed))
    }

    /// Must run on the worker whose tasks wait in these queues.
    pub async fn grant_turns(&self) {
        let queues = [&self.handshakes, &self.discards];
        let take_round_cost = || -> Duration {
            queues.iter().map(|queue| take(&mut queue.state.lock().round_cost)).sum()
        };
        loop {
            self.has_waiters.notified().await;
            take_round_cost();
            let mut round_start = Instant::now();
            let mut other_time = Duration::ZERO;
            while queues.map(|queue| queue.grant_round(other_time)) != [0, 0] {
                tokio::task::yield_now().await;
                let round_duration = replace(&mut round_start, Instant::now()).elapsed();
                other_time = round_duration.saturating_sub(take_round_cost());
                self.round_duration_us.store(round_duration.as_micros() as u64, Relaxed);
            }
            self.round_duration_us.store(0, Relaxed);
        }
    }
}

/// Where a waiter joins its queue.
#[derive(Clone, Copy)]
pub enum QueuePosition {
    Front,
    Back,
}

pub struct OverheadQueue {
    weights: Weights,
    state: Mutex<State>,
    has_waiters: Arc<Notify>,
}

#[derive(Default)]
struct State {
    /// The connection limit bounds those that still wait.
    waiters: VecDeque<oneshot::Sender<()>>,
    urgent_waiters: VecDeque<oneshot::Sender<()>>,
    /// Measured since the current round began.
    round_cost: Duration,
    /// Measured for the latest `recent_turn_count` turns.
    recent_cost: Duration,
    recent_turn_count: u32,
}

impl OverheadQueue {
    /// Returns whether the turn came before `deadline`.
    pub async fn wait_for_turn(&self, position: QueuePosition, deadline: Instant) -> bool {
        if self.wait_for_normal_turn(position, deadline - URGENT_DURATION).await {
            return true;
        }
        let receiver = self.add_waiter(&mut self.state.lock().urgent_waiters, position);
        timeout_at(deadline, receiver).await.is_ok()
    }

    /// Like [`Self::wait_for_turn`], but never becomes urgent.
    pub async fn wait_for_normal_turn(&self, position: QueuePosition, deadline: Instant) -> bool {
        let receiver = self.add_waiter(&mut self.state.lock().waiters, position);
        timeout_at(deadline, receiver).await.is_ok()
    }

    fn add_waiter(
        &self,
        waiters: &mut VecDeque<oneshot::Sender<()>>,
        position: QueuePosition,
    ) -> oneshot::Receiver<()> {
        if waiters.len() == waiters.capacity() {
            waiters.retain(|waiter| !waiter.is_closed());
            waiters.reserve(waiters.len());
        }
        let (sender, receiver) = oneshot::channel();
        match position {
            QueuePosition::Front => waiters.push_front(sender),
            QueuePosition::Back => waiters.push_back(sender),
        }
        self.has_waiters.notify_one();
        receiver
    }

    /// Runs `work`, and counts the time of its polls toward this queue's share.
    pub async fn measure_work<F: Future>(&self, mut work: Pin<&mut F>) -> F::Output {
        poll_fn(|context| {
            let start = Instant::now();
            let poll = work.as_mut().poll(context);
            let cost = start.elapsed();
            let mut state = self.state.lock();
            state.round_cost += cost;
            state.recent_cost += cost;
            poll
        })
        .await
    }

    /// `other_time` is what the previous round's other tasks took. Returns the number of turns.
    fn grant_round(&self, other_time: Duration) -> u32 {
        let mut state = self.state.lock();
        let turn_cost = MIN_TURN_COST.max(state.recent_cost / state.recent_turn_count.max(1));
        let grant_share = |waiters: &mut VecDeque<oneshot::Sender<()>>, weight| {
            let time_slice = MIN_TIME_SLICE.max(other_time.mul_f64(weight));
            let max_count = time_slice.div_duration_f64(turn_cost).ceil() as usize;
            let waiters = std::iter::from_fn(|| waiters.pop_front());
            waiters.filter_map(|waiter| waiter.send(()).ok()).take(max_count).count()
        };
        let count = grant_share(&mut state.urgent_waiters, self.weights.urgent)
            + grant_share(&mut state.waiters, self.weights.normal);
        if state.recent_turn_count >= AVERAGED_TURN_COUNT {
            state.recent_turn_count /= 2;
            state.recent_cost /= 2;
        }
        state.recent_turn_count += count as u32;
        count as u32
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn round_grants_its_share_from_the_front_and_the_others_time_out() {
        for (position, delay_ms, other_time_ms, expected_indexes) in [
            (QueuePosition::Back, 1, 0, 0..1),
            (QueuePosition::Back, 1, 19, 0..10),
            (QueuePosition::Front, 1, 19, 90..100),
            (QueuePosition::Back, 900, 100, 0..100),
        ] {
            let queue = OverheadQueues::default().discards;
            queue.state.lock().recent_cost = Duration::from_millis(1);
            let deadline = Instant::now() + Duration::from_secs(1);
            let turns = (0..100).map(|_| queue.wait_for_turn(position, deadline));
            let (turns, _) = tokio::join!(biased; join_all(turns), async {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                queue.grant_round(Duration::from_millis(other_time_ms))
            });
            let expected = Vec::from_iter((0..100).map(|index| expected_indexes.contains(&index)));
            assert_eq!(turns, expected);
            assert!(Instant::now() <= deadline);
        }
    }
}
