//! Gateways in simulated time, before a cluster that is one queue followed by a fixed delay.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use groupstore_types::ShardId;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};

use crate::RequestContext;
use crate::admission::{
    Admission, AdmissionRequest, ClusterLatencies, RequestClass, RequestSize, SlotOutcome,
};

pub const SHARD_COUNT: u16 = 32;
const GATEWAY_COUNT: usize = 3;
/// Uploads per second, with the default [`Costs`].
pub const CAPACITY: u32 = 3000;

/// `SEED_OFFSET=N cargo test` tries other seeds.
fn read_seed() -> u64 {
    std::env::var("SEED_OFFSET").map_or(0, |text| text.parse().expect("SEED_OFFSET is a number"))
}

pub fn convert_ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// The time that each kind of work takes in the queue, in units of `1 / CAPACITY` seconds.
#[derive(Clone, Copy)]
pub struct Costs {
    pub upload: f64,
    pub read: f64,
    pub deletion: f64,
    pub refusal: f64,
    /// The part of each cost that is shared by a batch, with a queue of 30 ms. Longer queues make
    /// larger batches.
    pub batched_fraction: f64,
}

impl Costs {
    pub const UPLOADS: Self =
        Self { upload: 1.0, read: 0.0, deletion: 0.0, refusal: 0.0, batched_fraction: 0.0 };
    pub const BATCHED_UPLOADS: Self = Self { batched_fraction: 0.3, ..Self::UPLOADS };
    /// Saturated cores, which run a whole cycle in one unit.
    pub const CYCLES: Self =
        Self { upload: 0.6, read: 0.3, deletion: 0.1, refusal: 0.07, batched_fraction: 0.3 };
}

pub struct Cluster {
    gateways: Vec<Admission>,
    pub costs: Mutex<Costs>,
    pub queue_end: Mutex<Instant>,
    /// Two syncs account for this latency.
    pub unloaded_latency_ms: Arc<AtomicU64>,
    round_trip: Duration,
    /// A queue that other gateways keep.
    pub extra_latency_ms: AtomicU64,
    /// Requests for the shards below this one time out.
    pub stalled_shard_count: AtomicU64,
    next_key: AtomicU64,
    random: Mutex<StdRng>,
}

#[derive(Clone, Copy)]
pub struct Clients {
    pub access_key: &'static str,
    pub rate: u32,
    pub duration_seconds: u32,
    pub retry_count: u32,
    pub marks_retries: bool,
    pub mean_upload_ms: u64,
    /// Uniform if `None`.
    pub shard_id: Option<ShardId>,
    /// Whether each upload is followed by a deletion, and by a read-back through another gateway.
    pub runs_cycles: bool,
    /// Without this, first attempts precede the retries of the same millisecond.
    pub shuffles_arrivals: bool,
}

impl Clients {
    pub fn new(rate: u32, duration_seconds: u32) -> Self {
        Self {
            access_key: "main",
            rate,
            duration_seconds,
            retry_count: 0,
            marks_retries: true,
            mean_upload_ms: 0,
            shard_id: None,
            runs_cycles: false,
            shuffles_arrivals: false,
        }
    }

    pub fn new_cycles(rate: u32, duration_seconds: u32) -> Self {
        Self { runs_cycles: true, shuffles_arrivals: true, ..Self::new(rate, duration_seconds) }
    }
}

#[derive(Debug, Default)]
pub struct Summary {
    pub success_count: u32,
    /// Successes within 100 ms of their first attempt.
    pub timely_count: u32,
    /// Successes whose last attempt took over 500 ms.
    pub slow_success_count: u32,
    pub retry_success_count: u32,
    pub refusal_count: u32,
    /// Refusals that took over 100 ms, or that followed the body.
    pub late_refusal_count: u32,
    /// Excludes waits for the client.
    pub max_answer_duration: Duration,
    pub failed_read_count: u32,
    pub failed_deletion_count: u32,
}

impl Cluster {
    pub fn new(unloaded_latency_ms: u64) -> Arc<Self> {
        Self::with_round_trip(unloaded_latency_ms, Duration::ZERO)
    }

    pub fn with_costs(costs: Costs) -> Arc<Self> {
        let cluster = Self::new(25);
        *cluster.costs.lock() = costs;
        cluster
    }

    pub fn with_round_trip(unloaded_latency_ms: u64, round_trip: Duration) -> Arc<Self> {
        let unloaded_latency_ms = Arc::new(AtomicU64::new(unloaded_latency_ms));
        let create_gateway = |_| {
            let latency_ms = unloaded_latency_ms.clone();
            let get_cluster_latencies = move || {
                let latency = convert_ms(latency_ms.load(Relaxed)).div_f64(4.2);
                ClusterLatencies { storage_sync: latency, index_sync: latency, round_trip }
            };
            Admission::new(SHARD_COUNT.into(), &[], Arc::new(get_cluster_latencies))
        };
        Arc::new(Self {
            gateways: (0..GATEWAY_COUNT).map(create_gateway).collect(),
            costs: Costs::UPLOADS.into(),
            queue_end: Instant::now().into(),
            unloaded_latency_ms,
            round_trip,
            extra_latency_ms: 0.into(),
            stalled_shard_count: 0.into(),
            next_key: 0.into(),
            random: StdRng::seed_from_u64(read_seed()).into(),
        })
    }

    pub fn set_seed(&self, seed: u64) {
        self.set_absolute_seed(read_seed() + seed);
    }

    /// Ignores `SEED_OFFSET`.
    pub fn set_absolute_seed(&self, seed: u64) {
        *self.random.lock() = StdRng::seed_from_u64(seed);
    }

    /// Draws from half to one and a half times `mean_ms`.
    fn draw_duration(&self, mean_ms: u64) -> Duration {
        convert_ms(mean_ms).mul_f64(self.random.lock().random_range(0.5..1.5))
    }

    /// Returns when the work leaves the queue.
    fn queue_work(&self, select_cost: impl Fn(&Costs) -> f64) -> Instant {
        let costs = *self.costs.lock();
        let mut queue_end = self.queue_end.lock();
        let now = Instant::now();
        let batch_size = (*queue_end - now + convert_ms(30)).div_duration_f64(convert_ms(60));
        let factor = 1.0 - costs.batched_fraction + costs.batched_fraction / batch_size;
        let duration = (Duration::from_secs(1) / CAPACITY).mul_f64(select_cost(&costs) * factor);
        *queue_end = now.max(*queue_end) + duration;
        *queue_end
    }

    /// Returns whether the upload was stored.
    async fn store_upload(&self, context: &RequestContext, shard_id: ShardId) -> bool {
        let Ok(Some(mut slot)) = context.admit_chunk(200_000, context.get_deadline()).await else {
            return false;
        };
        if u64::from(shard_id.0) < self.stalled_shard_count.load(Relaxed) {
            context.keep_slot(Some(slot));
            sleep_until(context.get_deadline()).await;
            context.record_shard_failure();
            return false;
        }
        let end = self.queue_work(|costs| costs.upload)
            + 3 * self.round_trip
            + convert_ms(self.extra_latency_ms.load(Relaxed))
            + self.draw_duration(self.unloaded_latency_ms.load(Relaxed));
        sleep_until(end.min(context.get_deadline())).await;
        let is_stored = end <= context.get_deadline();
        slot.outcome = if is_stored { SlotOutcome::Success } else { SlotOutcome::Timeout };
        is_stored
    }

    pub fn get_gateway(&self, client_index: u32) -> &Admission {
        &self.gateways[client_index as usize % GATEWAY_COUNT]
    }

    /// Runs a read or a deletion, and returns whether it succeeded.
    async fn run_request(&self, client_index: u32, class: RequestClass) -> bool {
        let request = AdmissionRequest {
            class,
            access_key: "main",
            object_key: None,
            is_retry: false,
            size: RequestSize::Unit,
        };
        let context = &RequestContext::start_now();
        if self.get_gateway(client_index).admit_request(context, request, None).await.is_err() {
            return false;
        }
        let end = match class {
            RequestClass::Read => self.queue_work(|costs| costs.read),
            _ => self.queue_work(|costs| costs.deletion) + self.draw_duration(12),
        };
        sleep_until(end.min(context.get_deadline())).await;
        context.record_work(&[class]);
        end <= context.get_deadline()
    }

    async fn finish_cycle(&self, client_index: u32, summary: &Mutex<Summary>) {
        let read_back = async {
            sleep(self.draw_duration(450)).await;
            self.run_request(client_index + 1, RequestClass::Read).await
        };
        let (is_read, is_deleted) =
            tokio::join!(read_back, self.run_request(client_index, RequestClass::Mutation));
        let mut summary = summary.lock();
        summary.failed_read_count += u32::from(!is_read);
        summary.failed_deletion_count += u32::from(!is_deleted);
    }

    async fn run_upload(&self, client_index: u32, clients: Clients, summary: &Mutex<Summary>) {
        let key = self.next_key.fetch_add(1, Relaxed).to_string();
        let first_start = Instant::now();
        let gateway = self.get_gateway(client_index);
        let shard_id = ShardId(self.random.lock().random_range(0..SHARD_COUNT));
        let shard_id = clients.shard_id.unwrap_or(shard_id);
        for attempt_index in 0..=clients.retry_count {
            if clients.shuffles_arrivals {
                sleep(self.draw_duration(2)).await;
            }
            let request = AdmissionRequest {
                class: RequestClass::Upload,
                access_key: clients.access_key,
                object_key: Some(&key),
                is_retry: attempt_index > 0 && clients.marks_retries,
                size: RequestSize::Unit,
            };
            let start = Instant::now();
            let mut upload_duration = Duration::ZERO;
            let is_stored = async {
                let context = &RequestContext::start_now();
                if gateway.admit_request(context, request, Some(shard_id)).await.is_err() {
                    self.queue_work(|costs| costs.refusal);
                    return false;
                }
                if clients.mean_upload_ms > 0 {
                    upload_duration = self.draw_duration(clients.mean_upload_ms);
                    context.exclude_from_timeout(sleep(upload_duration)).await;
                }
                self.store_upload(context, shard_id).await
            }
            .await;
            {
                let summary = &mut *summary.lock();
                let answer_duration = start.elapsed() - upload_duration;
                summary.max_answer_duration = summary.max_answer_duration.max(answer_duration);
                if is_stored {
                    summary.success_count += 1;
                    summary.timely_count += u32::from(first_start.elapsed() <= convert_ms(100));
                    summary.slow_success_count += u32::from(answer_duration > convert_ms(500));
                    summary.retry_success_count += u32::from(attempt_index > 0);
                } else {
                    summary.refusal_count += 1;
                    summary.late_refusal_count += u32::from(start.elapsed() > convert_ms(100));
                }
            }
            if is_stored && clients.runs_cycles {
                self.finish_cycle(client_index, summary).await;
            }
            if is_stored {
                return;
            }
            sleep(self.draw_duration(500)).await;
        }
    }

    /// Starts uploads at a fixed rate. Returns after the last start, and its result after their ends.
    pub async fn start_load(
        self: &Arc<Self>,
        clients: Clients,
    ) -> impl Future<Output = Summary> + use<> {
        let start = Instant::now();
        let summary = Arc::new(Mutex::new(Summary::default()));
        let mut tasks = Vec::new();
        for index in 0..clients.rate * clients.duration_seconds {
            sleep_until(start + Duration::from_secs(index.into()) / clients.rate).await;
            let cluster = self.clone();
            let summary = summary.clone();
            tasks.push(tokio::spawn(
                async move { cluster.run_upload(index, clients, &summary).await },
            ));
        }
        async move {
            for task in tasks {
                task.await.unwrap();
            }
            let summary = std::mem::take(&mut *summary.lock());
            assert!(summary.max_answer_duration < Duration::from_secs(2), "{summary:?}");
            summary
        }
    }

    pub async fn run_load(self: &Arc<Self>, clients: Clients) -> Summary {
        self.start_load(clients).await.await
    }

    /// Starts reads at a fixed rate, and returns how many failed.
    pub async fn run_reads(&self, rate: u32, duration_seconds: u32) -> usize {
        let results = join_all((0..rate * duration_seconds).map(|index| async move {
            sleep(Duration::from_secs(index.into()) / rate).await;
            self.run_request(index, RequestClass::Read).await
        }));
        results.await.into_iter().filter(|has_succeeded| !has_succeeded).count()
    }

    /// Each client starts an upload when its previous one ends. They use `gateway_count` gateways.
    pub async fn run_closed_loop(
        &self,
        client_count: u32,
        gateway_count: u32,
        duration: Duration,
    ) -> Summary {
        let summary = Mutex::default();
        let end = Instant::now() + duration;
        let shared_summary = &summary;
        join_all((0..client_count).map(|index| async move {
            while Instant::now() < end {
                self.run_upload(index % gateway_count, Clients::new(1, 1), shared_summary).await;
            }
        }))
        .await;
        summary.into_inner()
    }
}
