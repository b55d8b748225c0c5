//! Single-threaded runtimes that serve connections.
//!
//! A request stays on one worker, which has its own connections to the cluster, so it causes no
//! wakeup of another thread. Only as many workers are active as the load needs: a busy worker puts
//! more requests into each system call and hash batch. See `journal/gateway-cpu.md`.

use std::io;
use std::num::NonZeroUsize;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use groupstore_runtime::metrics::get_state_gauge;
use groupstore_runtime::{MAX_WORKER_COUNT, get_worker_index, set_worker_index};
use tokio::runtime::{Builder, Handle};
use tokio::time::{Instant, sleep};

const SCALING_INTERVAL: Duration = Duration::from_millis(20);
/// Workers are added when the active ones are busier than this.
const MAX_UTILIZATION: f64 = 0.85;
/// One is removed when the others would have stayed below this for [`SHRINK_DELAY`].
const TARGET_UTILIZATION: f64 = 0.7;
const SHRINK_DELAY: Duration = Duration::from_millis(200);

pub struct Workers {
    /// The worker at index `i` has the worker index `i + 1`.
    runtimes: Vec<Handle>,
    active_count: AtomicUsize,
}

impl Workers {
    /// The threads run until the process exits.
    pub fn start(count: NonZeroUsize) -> io::Result<Self> {
        let start_worker = |worker_index| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let handle = runtime.handle().clone();
            std::thread::Builder::new().name(format!("s3-{worker_index}")).spawn(move || {
                set_worker_index(worker_index);
                runtime.block_on(std::future::pending::<()>());
            })?;
            io::Result::Ok(handle)
        };
        let runtimes = (1..MAX_WORKER_COUNT).take(count.get()).map(start_worker);
        Ok(Self { runtimes: runtimes.collect::<Result<_, _>>()?, active_count: 1.into() })
    }

    /// Returns the runtime that should serve a connection, unless it is the calling one.
    pub fn find_other_worker(&self, connection_number: usize) -> Option<&Handle> {
        let index = connection_number % self.active_count.load(Relaxed);
        (index + 1 != get_worker_index()).then(|| &self.runtimes[index])
    }

    fn sum_busy_time(&self) -> Duration {
        self.runtimes.iter().map(|runtime| runtime.metrics().worker_total_busy_duration(0)).sum()
    }

    pub async fn scale_periodically(&self) {
        let gauge = get_state_gauge("active_workers");
        let mut scaler = Scaler::new(self.runtimes.len());
        let (mut time, mut busy_time) = (Instant::now(), self.sum_busy_time());
        loop {
            sleep(SCALING_INTERVAL).await;
            let (previous_time, previous_busy_time) = (time, busy_time);
            (time, busy_time) = (Instant::now(), self.sum_busy_time());
            scaler.record_interval(time - previous_time, busy_time - previous_busy_time);
            self.active_count.store(scaler.active_count, Relaxed);
            gauge.set(scaler.active_count as i64);
        }
    }
}

struct Scaler {
    max_count: usize,
    active_count: usize,
    /// The elapsed time and the workers' total busy time since the last decision.
    window: (Duration, Duration),
}

impl Scaler {
    fn new(max_count: usize) -> Self {
        Self { max_count, active_count: 1, window: Default::default() }
    }

    fn record_interval(&mut self, duration: Duration, busy_time: Duration) {
        let count_needed = |(duration, busy_time): (Duration, Duration), utilization: f64| {
            (busy_time.div_duration_f64(duration) / utilization).ceil() as usize
        };
        self.window = (self.window.0 + duration, self.window.1 + busy_time);
        let needed_count = count_needed((duration, busy_time), MAX_UTILIZATION);
        if needed_count > self.active_count {
            (self.active_count, self.window) =
                (needed_count.min(self.max_count), Default::default());
        } else if self.window.0 >= SHRINK_DELAY {
            let needed_count = count_needed(std::mem::take(&mut self.window), TARGET_UTILIZATION);
            self.active_count -= usize::from(needed_count.max(1) < self.active_count);
        }
    }
}
