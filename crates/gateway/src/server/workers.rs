//! Single-threaded runtimes that serve connections.
//!
//! A worker has its own connections to the cluster, so a request causes no wakeup of another thread.
//! Only as many workers are active as the load needs: a busy worker puts more requests into each
//! system call and hash batch. When their number changes, connections move, even in the middle of a
//! transfer. See `journal/gateway-cpu.md`.

use std::future::poll_fn;
use std::io;
use std::mem::replace;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use groupstore_runtime::metrics::get_state_gauge;
use groupstore_runtime::{MAX_WORKER_COUNT, get_worker_index, polling, set_worker_index};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};
use tokio::time::{Instant, sleep};

use super::handshakes::HandshakeQueue;

const SCALING_INTERVAL: Duration = Duration::from_millis(40);
/// Workers are added when the process uses more than this fraction of a core per active worker.
const MAX_UTILIZATION: f64 = 0.8;
/// One is removed when the others would have stayed below this for [`SHRINK_DELAY`].
const TARGET_UTILIZATION: f64 = 0.7;
const SHRINK_DELAY: Duration = Duration::from_millis(400);

pub struct Workers {
    /// The worker at index `i` has the worker index `i + 1`.
    runtimes: Vec<Handle>,
    /// In the same order.
    handshake_queues: Vec<Arc<HandshakeQueue>>,
    active_count: AtomicUsize,
}

impl Workers {
    /// The threads run until the process exits.
    pub fn start(count: NonZeroUsize) -> io::Result<Self> {
        let start_worker = |(worker_index, queue): (usize, &Arc<HandshakeQueue>)| {
            // New connections arrive in the global queue, which by default gets 1 of 31 polls.
            let runtime = Builder::new_current_thread()
                .global_queue_interval(2)
                .on_thread_park(polling::wait_for_next_poll)
                .enable_all()
                .build()?;
            let (handle, queue) = (runtime.handle().clone(), queue.clone());
            runtime.spawn(async move { queue.grant_turns().await });
            std::thread::Builder::new().name(format!("s3-{worker_index}")).spawn(move || {
                set_worker_index(worker_index);
                runtime.block_on(std::future::pending::<()>());
            })?;
            io::Result::Ok(handle)
        };
        let handshake_queues =
            Vec::from_iter((1..MAX_WORKER_COUNT).take(count.get()).map(|_| Arc::default()));
        let runtimes = (1..).zip(&handshake_queues).map(start_worker).collect::<Result<_, _>>()?;
        Ok(Self { runtimes, handshake_queues, active_count: 1.into() })
    }

    /// Must be called on a worker.
    pub fn get_handshake_queue(&self) -> &HandshakeQueue {
        &self.handshake_queues[get_worker_index() - 1]
    }

    /// Runs `connection` on the worker that `connection_number` is assigned to at each poll.
    pub fn spawn_connection(
        self: Arc<Self>,
        connection_number: usize,
        connection: BoxFuture<'static, ()>,
    ) {
        let mut active_count = self.active_count.load(Relaxed);
        let index = assign_worker(connection_number, active_count);
        let (runtime, mut connection) = (self.runtimes[index].clone(), Some(connection));
        runtime.spawn(poll_fn(move |context| {
            let previous_count = replace(&mut active_count, self.active_count.load(Relaxed));
            if active_count != previous_count
                && assign_worker(connection_number, active_count) != index
            {
                let connection = connection.take().expect("a finished task is not polled");
                self.clone().spawn_connection(connection_number, connection);
                return Poll::Ready(());
            }
            connection.as_mut().expect("a finished task is not polled").poll_unpin(context)
        }));
    }

    /// Includes the time that workers wait for a core.
    fn sum_busy_time(&self) -> Duration {
        self.runtimes.iter().map(|runtime| runtime.metrics().worker_total_busy_duration(0)).sum()
    }

    pub async fn scale_periodically(&self) {
        let gauge = get_state_gauge("active_workers");
        let mut scaler = Scaler::new(self.runtimes.len());
        let take_sample = || (Instant::now(), read_cpu_time(), self.sum_busy_time());
        let mut sample = take_sample();
        loop {
            sleep(SCALING_INTERVAL).await;
            let (time, cpu_time, busy_time) = std::mem::replace(&mut sample, take_sample());
            scaler.record_interval(sample.0 - time, sample.1 - cpu_time, sample.2 - busy_time);
            self.active_count.store(scaler.active_count, Relaxed);
            gauge.set(scaler.active_count as i64);
        }
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

/// Jump consistent hashing: a change of `worker_count` moves as few connections as possible.
fn assign_worker(connection_number: usize, worker_count: usize) -> usize {
    let (mut state, mut index, mut next_index) = (connection_number as u64, 0, 0);
    while next_index < worker_count as u64 {
        index = next_index;
        state = state.wrapping_mul(2_862_933_555_777_941_757).wrapping_add(1);
        next_index = ((index + 1) << 31) / ((state >> 33) + 1);
    }
    index as usize
}

struct Scaler {
    max_count: usize,
    active_count: usize,
    /// The elapsed time and the CPU time since the last decision.
    window: (Duration, Duration),
}

impl Scaler {
    fn new(max_count: usize) -> Self {
        Self { max_count, active_count: 1, window: Default::default() }
    }

    fn record_interval(&mut self, duration: Duration, cpu_time: Duration, busy_time: Duration) {
        // A worker that shares its core never reaches `MAX_UTILIZATION`. But counting all waits for
        // a core would activate every worker, so they can activate only a quarter, or two.
        let max_busy_cores = self.max_count.div_ceil(4).max(2) as f64 * TARGET_UTILIZATION;
        let cpu_time = cpu_time.max(busy_time.min(duration.mul_f64(max_busy_cores)));
        let count_needed = |(duration, cpu_time): (Duration, Duration), utilization: f64| {
            (cpu_time.div_duration_f64(duration) / utilization).ceil() as usize
        };
        self.window = (self.window.0 + duration, self.window.1 + cpu_time);
        let needed_count = count_needed((duration, cpu_time), MAX_UTILIZATION);
        if needed_count > self.active_count {
            (self.active_count, self.window) =
                (needed_count.min(self.max_count), Default::default());
        } else if self.window.0 >= SHRINK_DELAY {
            let needed_count = count_needed(std::mem::take(&mut self.window), TARGET_UTILIZATION);
            self.active_count -= usize::from(needed_count.max(1) < self.active_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn worker_count_follows_the_load_and_contention_activates_only_a_quarter() {
        let mut scaler = Scaler::new(16);
        // The load needs `core_count` cores, and a thread gets at most `core_share` of one.
        for (core_count, core_share, interval_count, expected_count) in [
            (4.5, 1.0, 5, 6),
            (9.0, 0.7, 99, 6),
            (99.0, 1.0, 5, 16),
            (0.0, 1.0, 150, 1),
            (9.0, 0.3, 99, 4),
        ] {
            for _ in 0..interval_count {
                let used_core_count = f64::min(core_count, scaler.active_count as f64 * core_share);
                let cpu_time = SCALING_INTERVAL.mul_f64(used_core_count);
                scaler.record_interval(SCALING_INTERVAL, cpu_time, cpu_time.div_f64(core_share));
            }
            assert_eq!(scaler.active_count, expected_count, "core_count={core_count}");
        }
    }

    #[test]
    fn waiting_connection_follows_its_assignment_and_keeps_its_timer() {
        let workers = Arc::new(Workers::start(NonZeroUsize::new(2).unwrap()).unwrap());
        let number = (0..).find(|number| assign_worker(*number, 2) == 1).unwrap();
        let (sender, receiver) = std::sync::mpsc::channel();
        let scaled_workers = workers.clone();
        let connection = async move {
            for active_count in [2, 1, 1] {
                sender.send(get_worker_index()).unwrap();
                let mut timer = std::pin::pin!(sleep(Duration::from_millis(1)));
                let _ = futures::poll!(&mut timer);
                scaled_workers.active_count.store(active_count, Relaxed);
                tokio::task::yield_now().await;
                timer.await;
            }
        };
        workers.spawn_connection(number, connection.boxed());
        assert_eq!(Vec::from_iter(receiver), [1, 2, 1]);
    }

    #[test]
    fn added_worker_takes_its_share_and_moves_no_other_connection() {
        for worker_count in 1..16 {
            let moved_count = (0..10_000)
                .filter(|&number| {
                    assign_worker(number, worker_count) != assign_worker(number, worker_count + 1)
                })
                .inspect(|&number| {
                    assert_eq!(assign_worker(number, worker_count + 1), worker_count)
                })
                .count();
            assert!((9000..11_000).contains(&(moved_count * (worker_count + 1))), "{moved_count}");
        }
    }
}
