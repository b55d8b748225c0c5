//! The admission policy of several gateways, in simulated time.

mod model;
mod windows;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use groupstore_types::ShardId;
use model::{CAPACITY, Clients, Cluster, Costs, SHARD_COUNT, convert_ms};

use super::{AdmissionRequest, RequestClass, RequestSize};
use crate::RequestContext;
use crate::thresholds::IDLE_LIMIT;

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
    for seed in 0..5 {
        let cluster = Cluster::new(25);
        cluster.set_seed(seed);
        cluster.run_load(Clients::new(CAPACITY / 2, 2)).await;
        drop(cluster.start_load(Clients::new(3 * CAPACITY, 3)).await);
        let summary = cluster.run_load(Clients::new(3 * CAPACITY, 8)).await;
        assert!(summary.success_count >= 8 * CAPACITY * 99 / 100, "seed={seed} {summary:?}");
        assert!(summary.max_answer_duration <= convert_ms(80), "seed={seed} {summary:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn refusals_end_at_once_with_an_overload_that_leaves_no_retries() {
    let cluster = Cluster::new(25);
    drop(cluster.start_load(Clients::new(3 * CAPACITY, 4)).await);
    let summary = cluster.run_load(Clients::new(CAPACITY * 8 / 10, 1)).await;
    assert_eq!(summary.refusal_count, 0, "{summary:?}");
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
    for backlog_ms in [100, 300] {
        let cluster = Cluster::new(25);
        *cluster.queue_end.lock() += convert_ms(backlog_ms);
        drop(cluster.start_load(Clients::new(2 * CAPACITY, 25)).await);
        let summary = cluster.run_load(Clients::new(2 * CAPACITY, 4)).await;
        assert!(summary.timely_count > 4 * CAPACITY * 8 / 10, "{backlog_ms} ms: {summary:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn thousand_closed_loop_clients_are_not_refused() {
    let summary = Cluster::new(25).run_closed_loop(1000, 3, Duration::from_secs(12)).await;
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
    for (seed, stall_ms, causes_refusals) in [(0, 1200, false), (100, 1200, false), (0, 1600, true)]
    {
        let cluster = Cluster::new(25);
        cluster.set_seed(seed);
        let clients = Clients::new(CAPACITY * 9 / 10, 2);
        cluster.run_load(clients).await;
        cluster.extra_latency_ms.store(70, Relaxed);
        assert_eq!(cluster.run_load(clients).await.refusal_count, 0);
        *cluster.queue_end.lock() += convert_ms(stall_ms);
        let stalled = cluster.start_load(Clients { duration_seconds: 3, ..clients }).await;
        assert_eq!(cluster.run_load(clients).await.refusal_count, 0, "stall_ms={stall_ms}");
        assert_eq!(stalled.await.refusal_count > 0, causes_refusals, "stall_ms={stall_ms}");
    }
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

#[tokio::test(start_paused = true)]
async fn thousand_closed_loop_clients_of_a_slow_cluster_are_never_refused() {
    for gateway_count in [1, 3] {
        // 1,000 uploads per second, so each client waits for a second.
        let cluster = Cluster::with_costs(Costs { upload: 3.0, ..Costs::UPLOADS });
        let summary = cluster.run_closed_loop(1000, gateway_count, Duration::from_secs(5)).await;
        assert_eq!(summary.refusal_count, 0, "gateway_count={gateway_count}");
        assert!(summary.max_answer_duration > convert_ms(900), "{summary:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn retries_get_only_their_share_whether_or_not_they_are_marked() {
    for marks_retries in [true, false] {
        let cluster = Cluster::new(25);
        let clients = Clients {
            retry_count: 2,
            marks_retries,
            shuffles_arrivals: true,
            ..Clients::new(3 * CAPACITY, 3)
        };
        drop(cluster.start_load(clients).await);
        let overload = cluster.start_load(clients).await;
        drop(cluster.start_load(clients).await);
        let summary = overload.await;
        assert!(summary.retry_success_count < summary.success_count / 8, "{summary:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn load_that_only_larger_batches_sustain_is_not_refused_also_after_an_overload() {
    let cluster = Cluster::with_costs(Costs::CYCLES);
    let clients = Clients::new_cycles(CAPACITY * 115 / 100, 10);
    assert_eq!(cluster.start_load(clients).await.await.refusal_count, 0);
    drop(cluster.start_load(Clients::new_cycles(3 * CAPACITY, 5)).await);
    drop(cluster.start_load(Clients { duration_seconds: 2, ..clients }).await);
    assert_eq!(cluster.run_load(clients).await.refusal_count, 0);
}

#[tokio::test(start_paused = true)]
async fn overload_of_the_cores_keeps_goodput_and_fails_no_read_back_or_deletion() {
    struct Case {
        load_percent: u32,
        retry_count: u32,
        min_timely_percent: u32,
    }
    for Case { load_percent, retry_count, min_timely_percent } in [
        Case { load_percent: 150, retry_count: 2, min_timely_percent: 70 },
        Case { load_percent: 300, retry_count: 0, min_timely_percent: 80 },
        Case { load_percent: 300, retry_count: 2, min_timely_percent: 40 },
    ] {
        let cluster = Cluster::with_costs(Costs::CYCLES);
        drop(cluster.start_load(Clients::new_cycles(CAPACITY / 2, 2)).await);
        let clients =
            Clients { retry_count, ..Clients::new_cycles(CAPACITY * load_percent / 100, 30) };
        let summary = cluster.run_load(clients).await;
        assert!(summary.timely_count > 30 * CAPACITY * min_timely_percent / 100, "{summary:?}");
        assert_eq!((summary.failed_read_count, summary.failed_deletion_count), (0, 0));
    }
}

/// A known issue: a gateway that refuses nothing keeps long queues in the cluster. Which seeds show
/// it depends on the policy.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "too few uploads are timely")]
async fn overload_of_the_cores_keeps_goodput_with_another_seed() {
    let cluster = Cluster::with_costs(Costs::CYCLES);
    cluster.set_absolute_seed(20);
    drop(cluster.start_load(Clients::new_cycles(CAPACITY / 2, 2)).await);
    let clients = Clients { retry_count: 2, ..Clients::new_cycles(CAPACITY * 150 / 100, 30) };
    let summary = cluster.run_load(clients).await;
    let min_timely_count = 30 * CAPACITY * 70 / 100;
    assert!(summary.timely_count > min_timely_count, "too few uploads are timely: {summary:?}");
}

#[tokio::test(start_paused = true)]
async fn reads_are_not_refused_while_saturated_cores_delay_them_by_half_a_second() {
    let cluster = Cluster::with_costs(Costs::CYCLES);
    let clients = Clients::new_cycles(CAPACITY, 6);
    let keep_backlog = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        for _ in 0..300 {
            let backlog_end = tokio::time::Instant::now() + convert_ms(600);
            *cluster.queue_end.lock() = backlog_end;
            tokio::time::sleep(convert_ms(10)).await;
        }
    };
    let read_rate = CAPACITY;
    let (_, failed_read_count, ()) =
        tokio::join!(cluster.run_load(clients), cluster.run_reads(read_rate, 6), keep_backlog);
    assert_eq!(failed_read_count, 0);
}

#[tokio::test(start_paused = true)]
async fn slight_overload_refuses_the_oldest_waiters_and_serves_the_others_soon() {
    let cluster = Cluster::new(25);
    let clients = Clients::new(CAPACITY * 108 / 100, 20);
    drop(cluster.start_load(clients).await);
    let summary = cluster.run_load(Clients { duration_seconds: 10, ..clients }).await;
    assert!(summary.success_count > 10 * CAPACITY * 99 / 100, "{summary:?}");
    assert!(summary.slow_success_count < summary.success_count / 10, "{summary:?}");
}

#[tokio::test(start_paused = true)]
async fn refusals_end_within_two_seconds_of_a_long_slow_period() {
    for extra_latency_ms in [0, 70] {
        let cluster = Cluster::new(25);
        cluster.extra_latency_ms.store(extra_latency_ms, Relaxed);
        let clients = Clients { retry_count: 2, ..Clients::new(CAPACITY * 8 / 10, 2) };
        drop(cluster.start_load(clients).await);
        cluster.costs.lock().upload = 3.0;
        let slow = cluster.start_load(Clients { duration_seconds: 15, ..clients }).await;
        cluster.costs.lock().upload = 1.0;
        drop(cluster.start_load(clients).await);
        let summary = cluster.run_load(Clients { duration_seconds: 5, ..clients }).await;
        assert_eq!(summary.refusal_count, 0, "extra_latency_ms={extra_latency_ms}");
        // Meanwhile the newest waiter went first.
        let slow = slow.await;
        assert!(
            slow.refusal_count > 0 && slow.slow_success_count < slow.success_count / 3,
            "{slow:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_shard_is_refused_on_the_head_until_it_recovers() {
    let cluster = Cluster::new(25);
    let clients = Clients { shard_id: Some(ShardId(0)), ..Clients::new(CAPACITY / 3, 2) };
    cluster.stalled_shard_count.store(1, Relaxed);
    drop(cluster.start_load(clients).await);
    let stalled = cluster.run_load(clients).await;
    assert!(stalled.late_refusal_count < stalled.refusal_count / 10, "{stalled:?}");
    cluster.stalled_shard_count.store(0, Relaxed);
    cluster.run_load(Clients { rate: 3, ..clients }).await;
    assert_eq!(cluster.run_load(clients).await.refusal_count, 0);
}

#[tokio::test(start_paused = true)]
async fn overload_keeps_throughput_if_its_target_latency_is_unreachable() {
    let cluster = Cluster::new(25);
    cluster.extra_latency_ms.store(70, Relaxed);
    let summary = cluster.run_load(Clients::new(3 * CAPACITY, 15)).await;
    assert!(summary.success_count > 15 * CAPACITY * 90 / 100, "{summary:?}");
}

#[tokio::test(start_paused = true)]
async fn capacity_that_was_measured_on_slow_disks_is_forgotten() {
    let cluster = Cluster::with_costs(Costs { upload: 3.0, ..Costs::UPLOADS });
    cluster.extra_latency_ms.store(70, Relaxed);
    let clients = Clients::new(CAPACITY * 8 / 10, 5);
    drop(cluster.start_load(clients).await);
    cluster.costs.lock().upload = 1.0;
    drop(cluster.start_load(clients).await);
    assert_eq!(cluster.run_load(clients).await.refusal_count, 0);
}

#[tokio::test(start_paused = true)]
async fn light_load_is_served_although_the_latency_exceeds_the_target() {
    let cluster = Cluster::new(25);
    cluster.extra_latency_ms.store(400, Relaxed);
    assert_eq!(cluster.run_load(Clients::new(180, 20)).await.refusal_count, 0);
}

#[tokio::test(start_paused = true)]
async fn burst_after_an_overload_and_a_pause_is_not_refused() {
    let cluster = Cluster::new(25);
    cluster.run_load(Clients::new(3 * CAPACITY, 6)).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster.run_closed_loop(1000, 3, Duration::from_secs(1)).await.refusal_count, 0);
}

#[tokio::test(start_paused = true)]
async fn overload_of_cycles_is_recognized_after_a_higher_rate_of_cheaper_uploads() {
    let cluster = Cluster::with_costs(Costs { upload: 0.3, ..Costs::CYCLES });
    cluster.run_load(Clients::new(3 * CAPACITY, 2)).await;
    *cluster.costs.lock() = Costs::CYCLES;
    let clients = Clients { retry_count: 2, ..Clients::new_cycles(3 * CAPACITY, 10) };
    let summary = cluster.run_load(clients).await;
    assert!(summary.timely_count > 10 * CAPACITY * 30 / 100, "{summary:?}");
}

#[tokio::test(start_paused = true)]
async fn closed_loop_clients_wait_at_the_gate_only_if_a_quiet_key_gains_from_it() {
    let duration = Duration::from_secs(10);
    let alone =
        Cluster::with_costs(Costs::BATCHED_UPLOADS).run_closed_loop(1500, 3, duration).await;
    assert!(alone.success_count > 12 * CAPACITY, "{alone:?}");

    let cluster = Cluster::with_costs(Costs::BATCHED_UPLOADS);
    let (flood, quiet) = tokio::join!(cluster.run_closed_loop(1500, 3, duration), async {
        let quiet = Clients { access_key: "quiet", ..Clients::new(100, 5) };
        drop(cluster.start_load(quiet).await);
        cluster.run_load(quiet).await
    });
    assert_eq!((flood.refusal_count, quiet.timely_count), (0, 500), "{flood:?} {quiet:?}");
}

#[tokio::test(start_paused = true)]
async fn backlog_of_a_stall_drains_without_refusals_beside_a_quiet_key() {
    // With seed 55, one gateway has only stalled requests in the window that contains the stall.
    for seed in [0, 55] {
        let cluster = Cluster::with_costs(Costs::BATCHED_UPLOADS);
        cluster.set_seed(seed);
        let (summary, _, ()) = tokio::join!(
            cluster.run_load(Clients::new(CAPACITY * 115 / 100, 12)),
            cluster.run_load(Clients { access_key: "quiet", ..Clients::new(30, 12) }),
            async {
                tokio::time::sleep(Duration::from_secs(2)).await;
                *cluster.queue_end.lock() += convert_ms(900);
            },
        );
        assert_eq!(summary.refusal_count, 0, "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn cold_gateways_refuse_nothing_on_slow_disks() {
    // Each gateway needs 2,000 slots, and the first writes also wait for new groups.
    let cluster = Cluster::new(450);
    cluster.costs.lock().upload = 0.05;
    *cluster.queue_end.lock() += convert_ms(100);
    let summary = cluster.run_load(Clients::new(13_500, 4)).await;
    assert_eq!(summary.refusal_count, 0, "{summary:?}");
}

#[tokio::test(start_paused = true)]
async fn short_bursts_cause_no_refusal_at_a_load_that_needs_long_queues() {
    let cluster = Cluster::with_costs(Costs::BATCHED_UPLOADS);
    cluster.extra_latency_ms.store(70, Relaxed);
    let send_bursts = async {
        let mut refusal_count = 0;
        for _ in 0..2 {
            tokio::time::sleep(Duration::from_secs(4)).await;
            refusal_count += cluster.run_load(Clients::new(CAPACITY / 2, 1)).await.refusal_count;
        }
        refusal_count
    };
    let (summary, refusal_count) =
        tokio::join!(cluster.run_load(Clients::new(CAPACITY, 14)), send_bursts);
    assert_eq!(summary.refusal_count + refusal_count, 0);
}

#[tokio::test(start_paused = true)]
async fn heads_whose_bodies_follow_a_moment_later_keep_their_slots() {
    let cluster = Cluster::new(25);
    let request = AdmissionRequest {
        class: RequestClass::Upload,
        access_key: "main",
        object_key: None,
        is_retry: false,
        size: RequestSize::Unit,
    };
    let start = tokio::time::Instant::now();
    let is_admitted_at_once = async |_| {
        let context = &RequestContext::start_now();
        cluster.get_gateway(0).admit_request(context, request, None).await.unwrap();
        let has_waited = !start.elapsed().is_zero();
        context.exclude_from_timeout(tokio::time::sleep(convert_ms(1))).await;
        !has_waited
    };
    let results = futures::future::join_all((0..2000).map(is_admitted_at_once)).await;
    assert_eq!(results.into_iter().filter(|result| *result).count(), IDLE_LIMIT as usize);
}
