//! Gateways in simulated time, before a cluster that is one queue followed by a fixed delay.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};

use super::scope::{admit_chunk, exclude_from_timeout, get_deadline, share_timeout};
use super::*;

const SHARD_COUNT: u16 = 32;
const GATEWAY_COUNT: usize = 3;
/// Uploads per second.
const CAPACITY: u32 = 3000;

fn convert_ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

struct Cluster {
    gateways: Vec<Admission>,
    queue_end: Mutex<Instant>,
    /// Two syncs account for this latency.
    unloaded_latency_ms: Arc<AtomicU64>,
    round_trip: Duration,
    /// A queue that other gateways keep.
    extra_latency_ms: AtomicU64,
    /// Requests for the shards below this one time out.
    stalled_shard_count: AtomicU64,
    next_key: AtomicU64,
    random: Mutex<StdRng>,
}

#[derive(Clone, Copy)]
struct Clients {
    access_key: &'static str,
    rate: u32,
    duration_seconds: u32,
    retry_count: u32,
    marks_retries: bool,
    mean_upload_ms: u64,
    /// Uniform if `None`.
    shard_id: Option<ShardId>,
}

impl Clients {
    fn new(rate: u32, duration_seconds: u32) -> Self {
        Self {
            access_key: "main",
            rate,
            duration_seconds,
            retry_count: 0,
            marks_retries: true,
            mean_upload_ms: 0,
            shard_id: None,
        }
    }
}

#[derive(Debug, Default)]
struct Summary {
    success_count: u32,
    /// Successes within 100 ms of their first attempt.
    timely_count: u32,
    retry_success_count: u32,
    refusal_count: u32,
    /// Refusals that took over 100 ms, or that followed the body.
    late_refusal_count: u32,
    /// Excludes waits for the client.
    max_answer_duration: Duration,
}

impl Cluster {
    fn new(unloaded_latency_ms: u64) -> Arc<Self> {
        Self::with_round_trip(unloaded_latency_ms, Duration::ZERO)
    }

    fn with_round_trip(unloaded_latency_ms: u64, round_trip: Duration) -> Arc<Self> {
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
            queue_end: Instant::now().into(),
            unloaded_latency_ms,
            round_trip,
            extra_latency_ms: 0.into(),
            stalled_shard_count: 0.into(),
            next_key: 0.into(),
            random: StdRng::seed_from_u64(0).into(),
        })
    }

    /// Draws from half to one and a half times `mean_ms`.
    fn draw_duration(&self, mean_ms: u64) -> Duration {
        convert_ms(mean_ms).mul_f64(self.random.lock().random_range(0.5..1.5))
    }

    /// Returns whether the upload was stored.
    async fn store_upload(&self, shard_id: ShardId) -> bool {
        let Ok(Some(mut slot)) = admit_chunk(200_000, get_deadline()).await else { return false };
        if u64::from(shard_id.0) < self.stalled_shard_count.load(Relaxed) {
            sleep_until(get_deadline()).await;
            return false;
        }
        let end = {
            let mut queue_end = self.queue_end.lock();
            *queue_end = Instant::now().max(*queue_end) + Duration::from_secs(1) / CAPACITY;
            let extra_latency =
                3 * self.round_trip + convert_ms(self.extra_latency_ms.load(Relaxed));
            *queue_end + extra_latency + self.draw_duration(self.unloaded_latency_ms.load(Relaxed))
        };
        sleep_until(end.min(get_deadline())).await;
        slot.is_sample = true;
        end <= get_deadline()
    }

    async fn run_upload(&self, client_index: u32, clients: Clients, summary: &Mutex<Summary>) {
        let key_number = self.next_key.fetch_add(1, Relaxed);
        let first_start = Instant::now();
        let gateway = &self.gateways[client_index as usize % GATEWAY_COUNT];
        let shard_id = ShardId(self.random.lock().random_range(0..SHARD_COUNT));
        let shard_id = clients.shard_id.unwrap_or(shard_id);
        let key = key_number.to_string();
        for attempt_index in 0..=clients.retry_count {
            let request = AdmissionRequest {
                class: RequestClass::Upload,
                access_key: clients.access_key,
                object_key: Some(&key),
                is_retry: attempt_index > 0 && clients.marks_retries,
            };
            let start = Instant::now();
            let mut upload_duration = Duration::ZERO;
            let is_stored = share_timeout(async {
                if gateway.admit_request(request, Some(shard_id)).await.is_err() {
                    return false;
                }
                if clients.mean_upload_ms > 0 {
                    upload_duration = self.draw_duration(clients.mean_upload_ms);
                    exclude_from_timeout(sleep(upload_duration)).await;
                }
                self.store_upload(shard_id).await
            })
            .await;
            {
                let summary = &mut *summary.lock();
                let answer_duration = start.elapsed() - upload_duration;
                summary.max_answer_duration = summary.max_answer_duration.max(answer_duration);
                if is_stored {
                    summary.success_count += 1;
                    summary.timely_count += u32::from(first_start.elapsed() <= convert_ms(100));
                    summary.retry_success_count += u32::from(attempt_index > 0);
                    return;
                }
                summary.refusal_count += 1;
                summary.late_refusal_count += u32::from(start.elapsed() > convert_ms(100));
            }
            sleep(self.draw_duration(500)).await;
        }
    }

    /// Starts uploads at a fixed rate. Returns after the last start, and its result after their ends.
    async fn start_load(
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

    async fn run_load(self: &Arc<Self>, clients: Clients) -> Summary {
        self.start_load(clients).await.await
    }
}

#[tokio::test(start_paused = true)]
async fn overload_keeps_goodput_with_marked_and_unmarked_retries_and_ends_within_two_seconds() {
    for marks_retries in [true, false] {
        let cluster = Cluster::new(25);
        cluster.run_load(Clients::new(CAPACITY / 2, 2)).await;
        let clients = Clients { retry_count: 2, marks_retries, ..Clients::new(3 * CAPACITY, 20) };
        let overload = cluster.start_load(clients).await;
        drop(cluster.start_load(Clients::new(CAPACITY * 8 / 10, 2)).await);
        let recovered = cluster.run_load(Clients::new(CAPACITY * 8 / 10, 2)).await;
        assert_eq!(recovered.timely_count, CAPACITY * 8 / 10 * 2);

        let summary = overload.await;
        let max_count = 20 * CAPACITY;
        assert!(summary.success_count > max_count * 99 / 100, "{summary:?}");
        assert!(summary.timely_count > max_count * 88 / 100, "{summary:?}");
        assert!(summary.retry_success_count > max_count * 2 / 100, "{summary:?}");
        assert!(summary.late_refusal_count < summary.refusal_count / 50, "{summary:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn established_overload_answers_every_request_within_80_ms() {
    let cluster = Cluster::new(25);
    cluster.run_load(Clients::new(CAPACITY / 2, 2)).await;
    drop(cluster.start_load(Clients::new(3 * CAPACITY, 3)).await);
    let summary = cluster.run_load(Clients::new(3 * CAPACITY, 8)).await;
    assert!(summary.success_count >= 8 * CAPACITY * 98 / 100, "{summary:?}");
    assert!(summary.max_answer_duration <= convert_ms(80), "{summary:?}");
}

#[tokio::test(start_paused = true)]
async fn threefold_spike_within_capacity_is_neither_refused_nor_delayed() {
    let cluster = Cluster::new(25);
    cluster.run_load(Clients::new(3 * CAPACITY, 3)).await;
    cluster.run_load(Clients::new(CAPACITY * 3 / 10, 2)).await;
    let summary = cluster.run_load(Clients::new(CAPACITY * 9 / 10, 2)).await;
    assert_eq!(summary.timely_count, CAPACITY * 9 / 10 * 2);
}

#[tokio::test(start_paused = true)]
async fn slow_disks_reach_their_capacity_also_after_a_change_under_load() {
    let clients = Clients::new(CAPACITY * 95 / 100, 5);
    assert_eq!(Cluster::new(250).run_load(clients).await.refusal_count, 0);
    for latency_ms in [60, 100, 250] {
        let cluster = Cluster::new(25);
        drop(cluster.start_load(clients).await);
        cluster.unloaded_latency_ms.store(latency_ms, Relaxed);
        drop(cluster.start_load(Clients { duration_seconds: 15, ..clients }).await);
        assert_eq!(cluster.run_load(clients).await.refusal_count, 0, "latency_ms={latency_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn overload_without_an_unloaded_sample_converges_to_the_target() {
    let cluster = Cluster::new(25);
    *cluster.queue_end.lock() += convert_ms(100);
    drop(cluster.start_load(Clients::new(2 * CAPACITY, 25)).await);
    let summary = cluster.run_load(Clients::new(2 * CAPACITY, 4)).await;
    assert!(summary.timely_count > 4 * CAPACITY * 8 / 10, "{summary:?}");
}

#[tokio::test(start_paused = true)]
async fn thousand_closed_loop_clients_are_not_refused() {
    let cluster = Cluster::new(25);
    let summary = Mutex::default();
    let end = Instant::now() + Duration::from_secs(12);
    let cluster = &cluster;
    let shared_summary = &summary;
    join_all((0..1000).map(|index| async move {
        while Instant::now() < end {
            cluster.run_upload(index, Clients::new(1, 1), shared_summary).await;
        }
    }))
    .await;
    let summary = summary.into_inner();
    assert!(summary.refusal_count == 0 && summary.success_count > 11 * CAPACITY, "{summary:?}");
}

#[tokio::test(start_paused = true)]
async fn timeouts_cut_a_limit_that_the_load_has_not_reached() {
    let cluster = Cluster::new(250);
    let clients = Clients::new(CAPACITY, 3);
    cluster.run_load(clients).await;
    cluster.unloaded_latency_ms.store(5000, Relaxed);
    drop(cluster.start_load(Clients { duration_seconds: 5, ..clients }).await);
    let summary = cluster.run_load(Clients { duration_seconds: 2, ..clients }).await;
    assert!(summary.late_refusal_count < summary.refusal_count / 10, "{summary:?}");
}

#[tokio::test(start_paused = true)]
async fn quiet_key_is_unaffected_by_a_flood_and_two_floods_share_equally() {
    let cluster = Cluster::new(25);
    cluster.run_load(Clients::new(CAPACITY / 2, 2)).await;
    let (large, small, quiet) = tokio::join!(
        cluster.run_load(Clients::new(3 * CAPACITY, 10)),
        cluster.run_load(Clients { access_key: "small", ..Clients::new(CAPACITY, 10) }),
        async {
            let quiet = Clients { access_key: "quiet", ..Clients::new(100, 2) };
            assert_eq!(cluster.run_load(quiet).await.refusal_count, 0);
            cluster.run_load(Clients { duration_seconds: 8, ..quiet }).await
        },
    );
    assert!(quiet.refusal_count == 0 && quiet.timely_count >= 792, "{quiet:?}");
    assert!(small.success_count * 10 > large.success_count * 6, "{small:?} {large:?}");
}

#[tokio::test(start_paused = true)]
async fn stalled_shards_do_not_block_the_others() {
    let cluster = Cluster::new(25);
    cluster.run_load(Clients::new(3 * CAPACITY, 2)).await;
    cluster.stalled_shard_count.store(1, Relaxed);
    let (_, healthy) = tokio::join!(
        cluster.run_load(Clients { shard_id: Some(ShardId(0)), ..Clients::new(3 * CAPACITY, 4) }),
        cluster.run_load(Clients { shard_id: Some(ShardId(31)), ..Clients::new(CAPACITY / 4, 4) }),
    );
    assert_eq!(healthy.timely_count, CAPACITY);

    cluster.stalled_shard_count.store(u64::from(SHARD_COUNT) / 3, Relaxed);
    let (_, healthy) = tokio::join!(
        cluster.run_load(Clients::new(CAPACITY * 7 / 10, 4)),
        cluster.run_load(Clients { shard_id: Some(ShardId(31)), ..Clients::new(100, 4) }),
    );
    assert_eq!(healthy.refusal_count, 0);
}

#[tokio::test(start_paused = true)]
async fn slow_uploaders_are_not_load_and_their_overload_is_refused_on_the_head() {
    let cluster = Cluster::new(25);
    let phones = Clients { mean_upload_ms: 4000, ..Clients::new(CAPACITY * 9 / 10, 10) };
    let normal = cluster.start_load(phones).await;
    let phones = Clients { rate: 3 * CAPACITY, ..phones };
    drop(cluster.start_load(phones).await);
    let overload = cluster.run_load(Clients { duration_seconds: 30, ..phones }).await;
    assert!(overload.success_count > 30 * CAPACITY * 85 / 100, "{overload:?}");
    assert!(overload.late_refusal_count < overload.success_count / 8, "{overload:?}");
    assert!(normal.await.success_count > CAPACITY * 9 * 8 / 10);
}

#[tokio::test(start_paused = true)]
async fn distant_cluster_reaches_its_capacity() {
    let cluster = Cluster::with_round_trip(25, convert_ms(70));
    let summary = cluster.run_load(Clients::new(CAPACITY * 95 / 100, 10)).await;
    assert_eq!(summary.refusal_count, 0);
}

#[tokio::test(start_paused = true)]
async fn refusals_end_with_a_stall_although_the_latency_exceeds_the_target_of_an_overload() {
    let cluster = Cluster::new(25);
    let clients = Clients::new(CAPACITY * 9 / 10, 2);
    cluster.run_load(clients).await;
    cluster.extra_latency_ms.store(70, Relaxed);
    assert_eq!(cluster.run_load(clients).await.refusal_count, 0);
    *cluster.queue_end.lock() += convert_ms(1200);
    let stalled = cluster.start_load(Clients { duration_seconds: 3, ..clients }).await;
    assert_eq!(cluster.run_load(clients).await.refusal_count, 0);
    assert!(stalled.await.refusal_count > 0);
}

#[tokio::test(start_paused = true)]
async fn gateway_recovers_from_an_overload_although_others_keep_the_latency_high() {
    let cluster = Cluster::new(25);
    let clients = Clients::new(CAPACITY * 8 / 10, 2);
    drop(cluster.start_load(Clients::new(3 * CAPACITY, 4)).await);
    cluster.extra_latency_ms.store(70, Relaxed);
    drop(cluster.start_load(Clients { duration_seconds: 4, ..clients }).await);
    assert_eq!(cluster.run_load(clients).await.refusal_count, 0);
}

#[tokio::test(start_paused = true)]
async fn flood_of_a_new_gateway_with_slow_disks_gets_no_request_of_a_quiet_key_refused() {
    let cluster = Cluster::new(25);
    *cluster.queue_end.lock() += convert_ms(500);
    let (_, quiet) = tokio::join!(
        cluster.run_load(Clients::new(10 * CAPACITY, 6)),
        cluster.run_load(Clients { access_key: "quiet", ..Clients::new(100, 6) }),
    );
    assert!(quiet.refusal_count == 0 && quiet.timely_count > 300, "{quiet:?}");
}
