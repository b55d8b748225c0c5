//! Schedules one period of load on a set of threads.
//!
//! In an open loop, latency counts from a request's scheduled time, so waiting for a free
//! connection and retrying count too, and a request that could not be sent at all is a failure.

use std::rc::Rc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Barrier, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until};

use crate::BenchOptions;
use crate::bodies::BodyGenerator;
use crate::client::{ConnectionSettings, Target};
use crate::cycle::{Clients, Driver};
use crate::keys::{KeyGenerator, LiveObjects};
use crate::recorder::{Recorder, Timeline};
use crate::report::{Report, format_progress};

const MAX_DEFAULT_THREADS: usize = 8;
/// Per thread. Further cycles start late, which counts in their latency.
const MAX_RUNNING_CYCLES: u32 = 1 << 16;
/// More clients would overload a small cluster with the preload itself.
const MAX_PRELOAD_CLIENTS: usize = 512;
/// The progress line of a second waits this long for that second's last answers.
const PROGRESS_DELAY: Duration = Duration::from_millis(200);

pub struct Workload {
    pub options: BenchOptions,
    pub target: Arc<Target>,
    pub read_back_target: Arc<Target>,
    pub keys: KeyGenerator,
    pub bodies: BodyGenerator,
    pub live_objects: Option<LiveObjects>,
}

impl Workload {
    pub fn format_path(&self, key: &str) -> String {
        format!("/{}/{key}", self.options.target.bucket)
    }

    fn count_threads(&self, client_count: usize) -> anyhow::Result<usize> {
        let default_count = std::thread::available_parallelism()?.get().min(MAX_DEFAULT_THREADS);
        Ok(self.options.threads.map_or(default_count, usize::from).min(client_count))
    }

    /// Connects all clients, and then runs `drive(thread_index, clients)` on each thread and
    /// `monitor` on this one.
    fn run_threads(
        &'static self,
        client_count: usize,
        settings: ConnectionSettings,
        drive: impl AsyncFn(usize, Clients) -> anyhow::Result<()> + Sync,
        monitor: impl FnOnce(),
    ) -> anyhow::Result<()> {
        let thread_count = self.count_threads(client_count)?;
        let connected = Barrier::new(thread_count + 1);
        let connection_error = OnceLock::new();
        let run_thread = async |thread_index: usize| {
            let own_count = (thread_index..client_count).step_by(thread_count).len();
            let clients = Clients::connect(self, (thread_index..).take(own_count), settings).await;
            let clients = clients.map_err(|error| connection_error.get_or_init(|| error));
            connected.wait();
            match clients {
                Ok(clients) if connection_error.get().is_none() => {
                    drive(thread_index, clients).await
                }
                _ => Ok(()),
            }
        };
        let create_runtime = |_| tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtimes = (0..thread_count).map(create_runtime).collect::<Result<Vec<_>, _>>()?;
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

    /// Writes `object_count` objects. `create_key` gets the numbers from 1.
    pub fn preload_objects(
        &'static self,
        object_count: u64,
        create_key: fn(&KeyGenerator, u64) -> String,
    ) -> anyhow::Result<()> {
        let next_number = Arc::new(AtomicU64::new(1));
        let drive = async |_, clients: Clients| {
            let clients = Rc::new(clients);
            let tasks = (0..clients.count_clients()).map(|client_index| {
                let clients = clients.clone();
                let next_number = next_number.clone();
                spawn_local(async move {
                    let numbers = std::iter::repeat_with(|| next_number.fetch_add(1, Relaxed));
                    for number in numbers.take_while(|number| *number <= object_count) {
                        clients
                            .preload_object(client_index, &create_key(&self.keys, number))
                            .await?;
                    }
                    anyhow::Ok(())
                })
            });
            join_all(tasks).await.into_iter().try_for_each(|result| result?)
        };
        let client_count = self.options.connections.get().min(MAX_PRELOAD_CLIENTS);
        self.run_threads(client_count, ConnectionSettings::default(), drive, || {
            eprintln!("writing {object_count} objects")
        })
    }

    /// Runs at `rate` cycles per second, or in a closed loop, and prints progress every second.
    pub fn run_load(
        &'static self,
        rate: Option<f64>,
        client_count: usize,
    ) -> anyhow::Result<Report> {
        let options = &self.options;
        let thread_count = self.count_threads(client_count)?;
        // The recorders live until the process exits, because spawned tasks borrow them.
        let recorders = &*Vec::from_iter((0..thread_count).map(|_| Mutex::default())).leak();
        let warmup = Duration::from_secs(options.warmup_seconds.into());
        let start = OnceLock::new();
        let get_timeline = || Timeline {
            start: *start.get_or_init(Instant::now) + warmup,
            second_count: options.duration_seconds.get() as usize,
        };
        let drive = async |thread_index, clients| {
            let timeline = get_timeline();
            let driver = Rc::new(Driver { clients, recorder: &recorders[thread_index], timeline });
            let Some(rate) = rate else { return self.run_closed_loop(driver).await };
            let first_time =
                timeline.start - warmup + Duration::from_secs_f64(thread_index as f64 / rate);
            self.run_open_loop(driver, first_time, rate, thread_count).await
        };
        let mut total = Recorder::default();
        let mut live_bytes_by_second = Vec::new();
        self.run_threads(client_count, options.get_connection_settings(), drive, || {
            let timeline = get_timeline();
            std::thread::sleep(timeline.start - Instant::now());
            eprintln!("measuring for {} s", timeline.second_count);
            for second in 0..timeline.second_count {
                let end = timeline.start + Duration::from_secs(second as u64 + 1);
                std::thread::sleep(end + PROGRESS_DELAY - Instant::now());
                total.take_results(recorders);
                live_bytes_by_second.extend(self.live_objects.as_ref().map(LiveObjects::sum_sizes));
                eprintln!("{}", format_progress(&total, options, second));
            }
        })?;
        total.take_results(recorders);
        Ok(Report::new(&total, rate, options, &live_bytes_by_second))
    }

    async fn run_closed_loop(&self, driver: Rc<Driver>) -> anyhow::Result<()> {
        let BenchOptions { operation, size, .. } = self.options;
        let paced_duration = self.options.compute_paced_duration(operation, size.0 as usize);
        let tasks = (0..driver.clients.count_clients()).map(|client_index| {
            let driver = driver.clone();
            spawn_local(async move {
                // Paced clients would otherwise all finish their transfers together.
                let max_stagger = paced_duration.min(driver.timeline.get_end() - Instant::now());
                sleep((max_stagger / 100) * rand::random_range(0..100)).await;
                while Instant::now() < driver.timeline.get_end()
                    && driver.run_cycle(client_index, Instant::now()).await
                {}
            })
        });
        Ok(join_all(tasks).await.into_iter().collect::<Result<(), _>>()?)
    }

    /// Starts this thread's share of `rate`, and returns after its last cycle.
    async fn run_open_loop(
        &self,
        driver: Rc<Driver>,
        first_time: Instant,
        rate: f64,
        thread_count: usize,
    ) -> anyhow::Result<()> {
        let permits = Arc::new(Semaphore::new(MAX_RUNNING_CYCLES as usize));
        let timeline = driver.timeline;
        let spike_seconds = self.options.get_spike_seconds();
        let mut send_time = first_time;
        let mut client_index = 0;
        while send_time < timeline.get_end() {
            if send_time > Instant::now() {
                sleep_until(send_time).await;
            }
            let permit = permits.clone().acquire_owned().await?;
            let driver = driver.clone();
            spawn_local(async move {
                driver.run_cycle(client_index, send_time).await;
                drop(permit);
            });
            let is_spike = timeline
                .find_second(send_time)
                .is_some_and(|second| spike_seconds.contains(&second));
            let spike_rate = self.options.spike_rate.filter(|_| is_spike);
            let current_rate = spike_rate.map_or(rate, |rate| rate.get().into());
            send_time += Duration::from_secs_f64(thread_count as f64 / current_rate);
            client_index += 1;
        }
        Ok(permits.acquire_many(MAX_RUNNING_CYCLES).await.map(drop)?)
    }
}
