//! One thread's clients. A cycle is a request with its retries, and after a PUT its read-back and a
//! DELETE. A request holds a connection only during an attempt.

use std::cell::OnceCell;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::client::{Connection, ConnectionSettings, Target};
use crate::keys::{KeyDistribution, LiveObject};
use crate::load::Workload;
use crate::pool::ConnectionPool;
use crate::recorder::{Failure, Operation, Recorder, Timeline};
use crate::requests::{Attempt, Task, check_absence, generate_invocation_id};

/// An overdue request or a retry is still sent until this long after the end of the run.
const DRAIN_PERIOD: Duration = Duration::from_secs(2);
/// The limit of the first retry's random delay. It doubles for each further retry.
const BASE_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_PRELOAD_RETRY_COUNT: u32 = 8;
/// The share of DELETEs after which a HEAD checks that the object is gone.
const CHECKED_DELETE_FRACTION: f64 = 0.01;

/// The connections of the clients that send their main requests to one endpoint.
#[derive(Default)]
struct Route {
    main: ConnectionPool,
    /// To the next endpoint, for read-backs and DELETEs.
    follow_up: ConnectionPool,
}

pub struct Clients {
    workload: &'static Workload,
    routes: Vec<Route>,
    /// The index in `routes` of each client.
    route_indexes: Vec<usize>,
}

impl Clients {
    /// Connects one client to each of `endpoint_indexes`, modulo the number of endpoints.
    pub async fn connect(
        workload: &'static Workload,
        endpoint_indexes: impl Iterator<Item = usize>,
        settings: ConnectionSettings,
    ) -> anyhow::Result<Self> {
        let open_connection = async |target: &Arc<Target>, endpoint_index, settings| {
            let mut connection =
                Connection::new(target.clone(), endpoint_index)?.with_settings(settings);
            if !settings.is_single_use {
                connection.connect().await?;
            }
            anyhow::Ok(Box::new(connection))
        };
        let Workload { options, target, read_back_target, .. } = workload;
        let routes = Vec::from_iter(target.endpoints.iter().map(|_| Route::default()));
        let mut route_indexes = Vec::new();
        for endpoint_index in endpoint_indexes {
            let connection = open_connection(target, endpoint_index, settings).await?;
            let route_index = endpoint_index % routes.len();
            routes[route_index].main.add_connection(connection);
            if options.read_back || options.delete.is_some() {
                let settings = ConnectionSettings { is_single_use: false, ..settings };
                let connection = open_connection(read_back_target, endpoint_index + 1, settings);
                routes[route_index].follow_up.add_connection(connection.await?);
            }
            route_indexes.push(route_index);
        }
        Ok(Self { workload, routes, route_indexes })
    }

    pub fn count_clients(&self) -> usize {
        self.route_indexes.len()
    }

    fn get_route(&self, client_index: usize) -> &Route {
        &self.routes[self.route_indexes[client_index % self.route_indexes.len()]]
    }

    /// Writes an object before the run, and retries until it succeeds.
    pub async fn preload_object(&self, client_index: usize, key: &str) -> anyhow::Result<()> {
        let workload = self.workload;
        let pool = &self.get_route(client_index).main;
        let path = workload.format_path(key);
        let body = workload.bodies.generate_body(&path);
        let invocation_id = generate_invocation_id();
        let mut connection = pool.take_connection().await;
        let max_retry_count = MAX_PRELOAD_RETRY_COUNT;
        let version_id = &OnceCell::new();
        for retry_count in 0.. {
            let connection = &mut connection;
            let attempt =
                Attempt { workload, connection, invocation_id, retry_count, max_retry_count };
            let Err(failure) =
                attempt.run_task(&Task::Put { path: &path, body: &body, version_id }).await
            else {
                break;
            };
            anyhow::ensure!(
                retry_count < max_retry_count && !failure.is_wrong_answer(),
                "cannot write an object: {failure:?}"
            );
            sleep(generate_retry_delay(&failure, retry_count)).await;
        }
        pool.add_connection(connection);
        if let Some(live_objects) = &workload.live_objects {
            live_objects.add_object(LiveObject::new(path, version_id.get(), body.size()));
        }
        Ok(())
    }
}

/// One thread's share of a measured run.
pub struct Driver {
    pub clients: Clients,
    pub recorder: &'static Mutex<Recorder>,
    pub timeline: Timeline,
}

impl Driver {
    /// Returns false if no key is left to delete.
    pub async fn run_cycle(&self, client_index: usize, start: Instant) -> bool {
        let workload = self.clients.workload;
        let route = self.clients.get_route(client_index);
        let Workload { options, keys, bodies, .. } = workload;
        let number = match options.operation {
            Operation::Put => {
                self.run_put_cycle(route, start).await;
                return true;
            }
            Operation::Delete => keys.take_number(),
            _ => Some(keys.choose_number()),
        };
        let Some(number) = number else { return false };
        let path = &workload.format_path(&keys.format_key(number));
        let generate_path = || format!("{path}.{:016x}", rand::random::<u64>());
        let task = match options.operation {
            Operation::Put => unreachable!("a PUT has returned above"),
            Operation::Multipart => {
                Task::Multipart { path: &generate_path(), body: &bodies.generate_body(path) }
            }
            Operation::Get => Task::Get { path, expected_version: None },
            Operation::Head => Task::Head { path },
            Operation::List => Task::List { after_number: number - 1 },
            Operation::Copy => Task::Copy { source_path: path, path: &generate_path() },
            Operation::PutTagging => Task::PutTagging { path },
            Operation::GetTagging => Task::GetTagging { path },
            Operation::Delete => Task::Delete { path },
        };
        self.run_request(&route.main, task, start).await;
        true
    }

    async fn run_put_cycle(&self, route: &Route, start: Instant) {
        let workload @ Workload { options, keys, bodies, live_objects, .. } = self.clients.workload;
        let path = workload.format_path(&keys.generate_key());
        let body = bodies.generate_body(&path);
        let version_id = &OnceCell::new();
        if !self
            .run_request(&route.main, Task::Put { path: &path, body: &body, version_id }, start)
            .await
        {
            return;
        }
        if let Some(live_objects) = live_objects {
            live_objects.add_size(body.size());
        }
        if options.read_back {
            let delay = Duration::from_millis(options.read_back_delay_ms).mul_f64(rand::random());
            let due_time = Instant::now() + delay;
            if !delay.is_zero() {
                sleep_until(due_time).await;
            }
            let expected_version = (options.keys != KeyDistribution::Zipf).then(|| body.version());
            let task = Task::Get { path: &path, expected_version };
            self.run_request(&route.follow_up, task, due_time).await;
        }
        // An object can be chosen for deletion only after its read-back.
        let Some(live_objects) = live_objects else { return };
        let Some(deleted) =
            live_objects.replace_object(LiveObject::new(path, version_id.get(), body.size()))
        else {
            return;
        };
        let task = Task::Delete { path: &deleted.path };
        if !self.run_request(&route.follow_up, task, Instant::now()).await {
            live_objects.add_object(deleted);
        } else if rand::random_bool(CHECKED_DELETE_FRACTION) {
            let mut connection = route.follow_up.take_connection().await;
            let result = check_absence(&mut connection, &deleted.path).await;
            route.follow_up.add_connection(connection);
            if let Err(failure) = result {
                self.record_result(Operation::Delete, Instant::now(), Err(failure));
            }
        }
    }

    /// Sends a request that is due at `start`, with its retries. Returns whether it succeeded.
    async fn run_request(&self, pool: &ConnectionPool, task: Task<'_>, start: Instant) -> bool {
        let workload = self.clients.workload;
        let operation = task.get_operation();
        let options = &workload.options;
        let invocation_id = generate_invocation_id();
        let max_send_delay = (options.max_send_delay_ms.filter(|_| operation == options.operation))
            .map_or(Duration::MAX, Duration::from_millis);
        let mut due_time = start;
        let mut retry_count = 0;
        let max_retry_count = options.retries;
        let result = loop {
            let mut connection = pool.take_connection().await;
            let send_time = Instant::now();
            // A read-back may be due long after the last PUT.
            let last_send_time = self.timeline.get_end().max(start) + DRAIN_PERIOD;
            if send_time > last_send_time || send_time - due_time > max_send_delay {
                pool.add_connection(connection);
                break Err(Failure::Error("not sent: every connection was busy".into()));
            }
            let attempt = Attempt {
                workload,
                connection: &mut connection,
                invocation_id,
                retry_count,
                max_retry_count,
            };
            let result = Box::pin(attempt.run_task(&task)).await;
            pool.add_connection(connection);
            let latency = self.measure_latency(operation, send_time, &result);
            let second = self.timeline.find_second(send_time);
            self.recorder.lock().record_attempt(
                operation,
                second,
                send_time - due_time,
                latency,
                &result,
            );
            match &result {
                Err(failure) if retry_count < max_retry_count && !failure.is_wrong_answer() => {
                    due_time = Instant::now() + generate_retry_delay(failure, retry_count);
                    if due_time > last_send_time {
                        break result;
                    }
                }
                _ => break result,
            }
            retry_count += 1;
            sleep_until(due_time).await;
        };
        let is_success = result.is_ok();
        self.record_result(operation, start, result);
        is_success
    }

    /// Excludes the time that a paced client itself takes.
    fn measure_latency(
        &self,
        operation: Operation,
        start: Instant,
        result: &Result<usize, Failure>,
    ) -> Duration {
        let byte_count = *result.as_ref().unwrap_or(&0);
        let paced_duration =
            self.clients.workload.options.compute_paced_duration(operation, byte_count);
        start.elapsed().saturating_sub(paced_duration)
    }

    fn record_result(&self, operation: Operation, start: Instant, result: Result<usize, Failure>) {
        let latency = self.measure_latency(operation, start, &result);
        let now = Instant::now();
        let mut recorder = self.recorder.lock();
        if let Ok(byte_count) = result
            && let Some(second) =
                self.timeline.find_second(now).filter(|_| now < self.timeline.get_end())
        {
            recorder.record_completion(operation, second, byte_count);
        }
        recorder.record_result(operation, self.timeline.find_second(start), latency, result);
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
