//! Schedules one period of load on a set of threads.
//!
//! In an open loop, latency counts from a request's scheduled time, so waiting for a free
//! connection and retrying count too, and a request that could not be sent at all is a failure.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::{Arc, Barrier, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::BenchOptions;
use crate::bodies::BodyGenerator;
use crate::client::Target;
use crate::keys::{KeyGenerator, LiveObjects};
use crate::recorder::{Failure, Operation, Recorder};
use crate::report::{Report, format_progress};
use crate::worker::{Task, Worker};

const MAX_DEFAULT_THREADS: usize = 8;
/// An overdue request or a retry is still sent until this long after the end of the run.
const DRAIN_PERIOD: Duration = Duration::from_secs(2);
/// The limit of the first retry's random delay. It doubles for each further retry.
const BASE_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

pub struct Workload {
    pub options: BenchOptions,
    pub target: Arc<Target>,
    pub read_back_target: Arc<Target>,
    pub keys: KeyGenerator,
    pub bodies: BodyGenerator,
    pub live_objects: Option<LiveObjects>,
}

impl Workload {
    fn format_path(&self, key: &str) -> String {
        format!("/{}/{key}", self.options.target.bucket)
    }

    fn create_put(&'static self, key: &str) -> Task {
        let path = self.format_path(key);
        Task::Put { body: self.bodies.generate_body(&path), path }
    }

    fn generate_task(&'static self) -> Task {
        let keys = &self.keys;
        match self.options.operation {
            Operation::Get => Task::Get {
                path: self.format_path(&keys.format_key(keys.choose_number())),
                expected_version: None,
            },
            Operation::List => Task::List { after_number: keys.choose_number() - 1 },
            Operation::Put | Operation::Delete => self.create_put(&keys.generate_key()),
        }
    }

    /// Connects all workers, and then runs `drive(thread_index, workers)` on each thread and
    /// `monitor` on this one. There is one thread per recorder.
    fn run_threads(
        &'static self,
        recorders: &'static [Mutex<Recorder>],
        drive: impl AsyncFn(usize, Vec<Worker>) -> anyhow::Result<()> + Sync,
        monitor: impl FnOnce(),
    ) -> anyhow::Result<()> {
        let (connected, connection_error) = (Barrier::new(recorders.len() + 1), OnceLock::new());
        let run_thread = async |thread_index: usize| {
            let mut workers = Vec::new();
            for index in (thread_index..self.options.connections.get()).step_by(recorders.len()) {
                match Worker::connect(
                    self,
                    &recorders[thread_index],
                    index / recorders.len() + thread_index,
                )
                .await
                {
                    Ok(worker) => workers.push(worker),
                    Err(error) => {
                        connection_error.get_or_init(|| error);
                        break;
                    }
                }
            }
            connected.wait();
            if connection_error.get().is_none() {
                drive(thread_index, workers).await
            } else {
                Ok(())
            }
        };
        let create_runtime = |_| tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtimes = recorders.iter().map(create_runtime).collect::<Result<Vec<_>, _>>()?;
        std::thread::scope(|scope| {
            let run_thread = &run_thread;
            let threads = Vec::from_iter(runtimes.iter().enumerate().map(|(index, runtime)| {
                scope.spawn(move || {
                    tokio::task::LocalSet::new().block_on(runtime, run_thread(index))
                })
            }));
            connected.wait();
            if connection_error.get().is_none() {
                monitor();
            }
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("a load thread panicked"))
        })?;
        connection_error.into_inner().map_or(Ok(()), Err)
    }

    /// The recorders live until the process exits, because spawned tasks borrow them.
    fn create_recorders(&self) -> anyhow::Result<&'static [Mutex<Recorder>]> {
        let default_count = std::thread::available_parallelism()?.get().min(MAX_DEFAULT_THREADS);
        let thread_count = self
            .options
            .threads
            .map_or(default_count, usize::from)
            .min(self.options.connections.get());
        Ok(Vec::from_iter((0..thread_count).map(|_| Mutex::default())).leak())
    }

    /// Writes the keys that GET and LIST runs read.
    pub fn preload_objects(&'static self) -> anyhow::Result<()> {
        let key_count = self.options.key_count.get();
        let numbers = Arc::new(Mutex::new(1..=key_count));
        let drive = async |_, workers: Vec<_>| {
            let tasks = workers
                .into_iter()
                .map(|worker| tokio::task::spawn_local(self.write_keys(worker, numbers.clone())));
            join_all(tasks).await.into_iter().try_for_each(|result| result?)
        };
        self.run_threads(self.create_recorders()?, drive, || {
            eprintln!("writing {key_count} objects")
        })
    }

    async fn write_keys(
        &'static self,
        mut worker: Worker,
        numbers: Arc<Mutex<std::ops::RangeInclusive<u64>>>,
    ) -> anyhow::Result<()> {
        const MAX_RETRY_COUNT: u32 = 8;
        let take_number = || numbers.lock().next();
        while let Some(number) = take_number() {
            let task = self.create_put(&self.keys.format_key(number));
            let mut retry_count = 0;
            while let Err(failure) = worker.attempt_task(&task, Instant::now()).await {
                anyhow::ensure!(
                    retry_count < MAX_RETRY_COUNT && !failure.is_wrong_answer(),
                    "cannot write an object: {failure:?}"
                );
                tokio::time::sleep(generate_retry_delay(&failure, retry_count)).await;
                retry_count += 1;
            }
        }
        Ok(())
    }

    /// Runs at `rate` requests per second, or in a closed loop, and prints progress every second.
    pub fn run_load(&'static self, rate: Option<f64>) -> anyhow::Result<Report> {
        let (options, recorders) = (&self.options, self.create_recorders()?);
        let warmup = Duration::from_secs(options.warmup_seconds.into());
        let start = OnceLock::new();
        let get_start = || *start.get_or_init(Instant::now);
        let drive = async |thread_index, workers: Vec<_>| {
            let stagger =
                Duration::from_secs_f64(rate.map_or(0.0, |rate| thread_index as f64 / rate));
            let schedule = std::rc::Rc::new(Schedule {
                workload: self,
                rate,
                thread_count: recorders.len(),
                measurement_start: get_start() + warmup,
                duration: Duration::from_secs(options.duration_seconds.get().into()),
                next_send_time: Cell::new(get_start() + stagger),
                retries: RefCell::default(),
            });
            let tasks = workers.into_iter().map(|worker| {
                let schedule = schedule.clone();
                tokio::task::spawn_local(async move { schedule.drive_worker(worker).await })
            });
            Ok(join_all(tasks).await.into_iter().collect::<Result<(), _>>()?)
        };
        self.run_threads(recorders, drive, || {
            for second in 0..options.duration_seconds.get() {
                let print_time =
                    get_start() + warmup + Duration::from_millis(u64::from(second) * 1000 + 1200);
                std::thread::sleep(print_time - Instant::now());
                eprintln!("{}", format_progress(recorders, options, second as usize));
            }
        })?;
        Ok(Report::new(recorders, rate, options))
    }
}

fn generate_retry_delay(failure: &Failure, retry_count: u32) -> Duration {
    let backoff = (BASE_RETRY_DELAY * (1 << retry_count.min(3))).mul_f64(rand::random());
    match *failure {
        Failure::Refused { retry_delay: Some(retry_delay) } => {
            backoff.max(retry_delay.min(MAX_RETRY_DELAY))
        }
        _ => backoff,
    }
}

struct ScheduledTask {
    task: Task,
    first_send_time: Instant,
    retry_count: u32,
}

/// One thread's share of a run.
struct Schedule {
    workload: &'static Workload,
    rate: Option<f64>,
    thread_count: usize,
    measurement_start: Instant,
    duration: Duration,
    next_send_time: Cell<Instant>,
    /// By due time and first send time. A waiting retry holds no connection.
    retries: RefCell<BTreeMap<(Instant, Instant), ScheduledTask>>,
}

impl Schedule {
    fn get_send_interval(&self, base_rate: f64, time: Instant) -> Duration {
        let is_spike =
            (self.duration / 3..self.duration * 2 / 3).contains(&(time - self.measurement_start));
        let spike_rate = self.workload.options.spike_rate.filter(|_| is_spike);
        Duration::from_secs_f64(
            self.thread_count as f64 / spike_rate.map_or(base_rate, |rate| rate.get().into()),
        )
    }

    /// Returns the earliest retry or new request, and its due time.
    fn take_next_task(&self) -> Option<(Instant, ScheduledTask)> {
        let send_time = self.rate.map_or_else(Instant::now, |_| self.next_send_time.get());
        let has_ended = send_time >= self.measurement_start + self.duration;
        if let Some(retry) = self
            .retries
            .borrow_mut()
            .first_entry()
            .filter(|retry| has_ended || retry.key().0 <= send_time)
        {
            return Some((retry.key().0, retry.remove()));
        }
        if let Some(rate) = self.rate {
            self.next_send_time.set(send_time + self.get_send_interval(rate, send_time));
        }
        (!has_ended).then(|| {
            (
                send_time,
                ScheduledTask {
                    task: self.workload.generate_task(),
                    first_send_time: send_time,
                    retry_count: 0,
                },
            )
        })
    }

    async fn drive_worker(&self, mut worker: Worker) {
        let options = &self.workload.options;
        let last_send_time = self.measurement_start + self.duration + DRAIN_PERIOD;
        let max_send_delay = options.max_send_delay_ms.map_or(Duration::MAX, Duration::from_millis);
        worker.measurement_start = Some(self.measurement_start);
        while let Some((due_time, mut scheduled)) = self.take_next_task() {
            let start = scheduled.first_send_time;
            let now = Instant::now();
            if now > last_send_time || now - due_time > max_send_delay {
                let failure = Failure::Error("not sent: every connection was busy".into());
                worker.record_result(options.operation, start, Err(failure));
                continue;
            } else if now < due_time {
                sleep_until(due_time).await;
            }

            let result = worker.attempt_task(&scheduled.task, due_time).await;
            if scheduled.retry_count < options.retries
                && let Err(failure) = &result
                && !failure.is_wrong_answer()
            {
                let retry_time =
                    Instant::now() + generate_retry_delay(failure, scheduled.retry_count);
                scheduled.retry_count += 1;
                self.retries.borrow_mut().insert((retry_time, start), scheduled);
                continue;
            }
            let is_success = result.is_ok();
            worker.record_result(options.operation, start, result);
            if let (true, Task::Put { path, body }) = (is_success, scheduled.task) {
                worker.follow_put(path, &body).await;
            }
        }
    }
}
