//! Runs one period of load.
//!
//! In an open loop, latency counts from a request's scheduled time, so waiting for a free
//! connection counts too, and a request that could not be sent at all is a failure.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::{Arc, Barrier, OnceLock};
use std::time::Duration;

use http::{Request, StatusCode};
use parking_lot::Mutex;
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{Instant, sleep_until};

use crate::BenchOptions;
use crate::bodies::{Body, BodyGenerator};
use crate::client::{Connection, Response, Target, UNSIGNED_PAYLOAD};
use crate::keys::{KeyDistribution, KeyGenerator};
use crate::report::{Failure, Recorder, Report};

const MAX_DEFAULT_THREADS: usize = 8;
/// An overdue request is still sent until this long after the end of the run.
const DRAIN_PERIOD: Duration = Duration::from_secs(1);

pub struct Workload {
    pub options: BenchOptions,
    pub target: Arc<Target>,
    pub keys: KeyGenerator,
    pub bodies: BodyGenerator,
}

struct Run {
    workload: Arc<Workload>,
    rate: Option<f64>,
    thread_count: usize,
    connected: Barrier,
    start: OnceLock<Instant>,
    /// One per thread.
    recorders: Vec<Mutex<Recorder>>,
}

/// Runs at `rate` PUTs per second, or in a closed loop, and prints progress every second.
pub fn run_load(workload: &Arc<Workload>, rate: Option<f64>) -> anyhow::Result<Report> {
    let options = &workload.options;
    let thread_count = match options.threads {
        Some(threads) => threads.get(),
        None => std::thread::available_parallelism()?.get().min(MAX_DEFAULT_THREADS),
    }
    .min(options.connections.get());
    let run = Arc::new(Run {
        workload: workload.clone(),
        rate,
        thread_count,
        connected: Barrier::new(thread_count + 1),
        start: OnceLock::new(),
        recorders: (0..thread_count).map(|_| Mutex::default()).collect(),
    });
    let mut threads = Vec::new();
    for thread_index in 0..thread_count {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let run = run.clone();
        threads.push(std::thread::spawn(move || {
            LocalSet::new().block_on(&runtime, run.run_uploaders(thread_index))
        }));
    }
    run.wait_for_start();
    for second in 0..options.duration_seconds.get() {
        if threads.iter().all(|thread| thread.is_finished()) {
            break;
        }
        let print_time =
            run.get_measurement_start() + Duration::from_millis(u64::from(second) * 1000 + 1200);
        std::thread::sleep(print_time - Instant::now());
        eprintln!("{}", Recorder::format_progress(&run.recorders, second as usize));
    }
    for thread in threads {
        thread.join().expect("a load thread panicked")?;
    }
    Ok(Report::new(&run.recorders, rate, options))
}

impl Run {
    fn wait_for_start(&self) -> Instant {
        self.connected.wait();
        *self.start.get_or_init(Instant::now)
    }

    fn get_measurement_start(&self) -> Instant {
        *self.start.wait() + Duration::from_secs(self.workload.options.warmup_seconds.into())
    }

    fn get_duration(&self) -> Duration {
        Duration::from_secs(self.workload.options.duration_seconds.get().into())
    }

    /// The gap between one thread's requests at `time`.
    fn get_send_interval(&self, base_rate: f64, time: Instant) -> Duration {
        let third = self.get_duration() / 3;
        let is_spike = (third..2 * third).contains(&(time - self.get_measurement_start()));
        let spike_rate = self.workload.options.spike_rate.filter(|_| is_spike);
        Duration::from_secs_f64(
            self.thread_count as f64 / spike_rate.map_or(base_rate, |rate| rate.get().into()),
        )
    }

    async fn run_uploaders(self: Arc<Self>, thread_index: usize) -> anyhow::Result<()> {
        let uploader_indexes =
            (thread_index..self.workload.options.connections.get()).step_by(self.thread_count);
        let connect = async {
            let mut uploaders = Vec::new();
            for uploader_index in uploader_indexes {
                uploaders
                    .push(Uploader::connect(self.clone(), thread_index, uploader_index).await?);
            }
            anyhow::Ok(uploaders)
        };
        let uploaders = connect.await;
        let start = self.wait_for_start();
        let stagger = self.rate.map_or(0.0, |rate| thread_index as f64 / rate);
        let next_send_time = Rc::new(Cell::new(start + Duration::from_secs_f64(stagger)));
        let mut tasks = JoinSet::new();
        for uploader in uploaders? {
            tasks.spawn_local(uploader.run_until_end(next_send_time.clone()));
        }
        tasks.join_all().await;
        Ok(())
    }
}

struct Uploader {
    run: Arc<Run>,
    thread_index: usize,
    write_connection: Connection,
    read_connection: Connection,
}

fn check_status(response: anyhow::Result<Response>) -> Result<Response, Failure> {
    let response = response.map_err(|error| Failure::Error(format!("{error:#}")))?;
    match response.status {
        StatusCode::OK => Ok(response),
        StatusCode::SERVICE_UNAVAILABLE => Err(Failure::Refused),
        StatusCode::NOT_FOUND => Err(Failure::WrongAnswer(response.describe_error())),
        _ => Err(Failure::Error(response.describe_error())),
    }
}

impl Uploader {
    async fn connect(
        run: Arc<Run>,
        thread_index: usize,
        uploader_index: usize,
    ) -> anyhow::Result<Self> {
        let endpoint_index = uploader_index / run.thread_count + thread_index;
        let mut write_connection = Connection::new(run.workload.target.clone(), endpoint_index)?;
        let mut read_connection = Connection::new(run.workload.target.clone(), endpoint_index + 1)?;
        write_connection.connect().await?;
        if run.workload.options.read_back {
            read_connection.connect().await?;
        }
        Ok(Self { run, thread_index, write_connection, read_connection })
    }

    async fn run_until_end(mut self, next_send_time: Rc<Cell<Instant>>) {
        let run = self.run.clone();
        let (workload, recorder) = (&run.workload, &run.recorders[self.thread_index]);
        let measurement_start = run.get_measurement_start();
        let end = measurement_start + run.get_duration();
        loop {
            let scheduled_time = run.rate.map_or_else(Instant::now, |rate| {
                next_send_time.replace(
                    next_send_time.get() + run.get_send_interval(rate, next_send_time.get()),
                )
            });
            if scheduled_time >= end {
                return;
            }
            let second = scheduled_time
                .checked_duration_since(measurement_start)
                .map(|offset| offset.as_secs() as usize);
            let now = Instant::now();
            if now > end + DRAIN_PERIOD {
                let failure = Failure::Error("not sent: every connection was busy".into());
                recorder.lock().puts.record_result(second, scheduled_time.elapsed(), Err(failure));
                continue;
            } else if now < scheduled_time {
                sleep_until(scheduled_time).await;
            }

            let path =
                format!("/{}/{}", workload.options.target.bucket, workload.keys.generate_key());
            let body = workload.bodies.generate_body(&path);
            let result = self.put_object(&path, &body).await;
            let is_stored = result.is_ok();
            recorder.lock().puts.record_result(second, scheduled_time.elapsed(), result);
            if is_stored && workload.options.read_back {
                let start = Instant::now();
                let result = self.read_back(&path, &body).await;
                recorder.lock().gets.record_result(second, start.elapsed(), result);
            }
        }
    }

    async fn put_object(&mut self, path: &str, body: &Body<'_>) -> Result<usize, Failure> {
        let payload_hash = self.run.workload.options.sign_payloads.then(|| body.compute_sha256());
        let head = Request::put(path).header("amz-sdk-invocation-id", body.version());
        let payload_hash = payload_hash.as_deref().unwrap_or(UNSIGNED_PAYLOAD);
        let response = check_status(
            self.write_connection.send_request(head, &body.to_segments(), payload_hash).await,
        )?;
        if response.get_etag() != Some(&body.compute_md5()) {
            return Err(Failure::WrongAnswer(format!("the ETag of {path} is not the body's MD5")));
        }
        Ok(body.size())
    }

    async fn read_back(&mut self, path: &str, written: &Body<'_>) -> Result<usize, Failure> {
        let response = check_status(
            self.read_connection.send_request(Request::get(path), &[], UNSIGNED_PAYLOAD).await,
        )?;
        let may_be_overwritten = self.run.workload.options.keys == KeyDistribution::Zipf;
        match self.run.workload.bodies.identify_body(path, &response.body) {
            Some(read) if may_be_overwritten || read.version() == written.version() => {
                Ok(read.size())
            }
            _ => Err(Failure::WrongAnswer(format!("the body of {path} is not the one written"))),
        }
    }
}
