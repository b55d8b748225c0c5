"""One shard is slow, and then fails a backlog. Run with `-s` to see each phase's latencies.

A busy machine may refuse any request, so this test requires that most succeed. That none fails is
checked on simulated time, in `crates/simulation/tests/consensus/failover.rs`.
"""

import contextlib
import itertools
import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor

from checked_cluster import CheckedCluster, run_commands
from shard_load import STALL_THROTTLE, partition_keys, presign_puts, sample_latencies, send_backlog

from local_cluster import wait_until
from s3_clients import create_client

BACKLOG_LENGTH = 15_000


def select_samples(samples, start, end):
    return [sample for sample in samples if start - sample.seconds <= sample.start < end]


def print_phases(name, samples, phases):
    for phase, interval in phases.items():
        selected = select_samples(samples, *interval)
        latencies_ms = sorted(round(sample.seconds * 1000) for sample in selected) or [0]
        failure_count = sum(sample.status != 200 for sample in selected)
        print(
            f"{name}, {phase}: count={len(selected)} {failure_count=} "
            f"median_ms={latencies_ms[len(selected) // 2]} max_ms={latencies_ms[-1]}"
        )


def test_slow_replicas_and_a_failed_backlog_spare_other_shards(tmp_path):
    phases, context = {}, multiprocessing.get_context("spawn")

    @contextlib.contextmanager
    def record_phase(name):
        start = time.monotonic()
        yield
        phases[name] = start, time.monotonic()

    with CheckedCluster(tmp_path / "data") as cluster, contextlib.ExitStack() as stack:
        clients = [create_client(cluster, index) for index in (0, 1)]
        clients[0].create_bucket(Bucket="photos")
        slow_urls, other_urls = (
            presign_puts(clients, keys) for keys in partition_keys(cluster, "photos")
        )
        health_urls = [f"http://{node['metrics_address']}/readyz" for node in cluster.list_nodes()]
        manager = stack.enter_context(context.Manager())
        start_barrier, is_stopped = signals = manager.Barrier(4, timeout=120), manager.Event()
        pool = stack.enter_context(ProcessPoolExecutor(4, context))
        stack.callback(is_stopped.set)
        samplers = {
            "slow shard": pool.submit(sample_latencies, "PUT", slow_urls, *signals),
            "other shards": pool.submit(sample_latencies, "PUT", other_urls, *signals),
            "health checks": pool.submit(sample_latencies, "GET", health_urls, *signals),
        }
        start_barrier.wait()
        stack.enter_context(cluster.check_promises(duration_seconds=22))
        with record_phase("no fault"):
            time.sleep(1)

        _, followers = cluster.find_replicas()
        limits = "--added-latency-ms=500", "--entries-per-second=50"
        with record_phase("slow follower"), cluster.throttle_first_shard(followers[:1], *limits):
            time.sleep(2)
        leader, _ = cluster.find_replicas(max_lag=4)
        with record_phase("slow leader"), cluster.throttle_first_shard([leader], *limits):
            time.sleep(2)
            wait_until(lambda: cluster.find_replicas()[0] != leader)

        pending_urls = dict(zip(range(BACKLOG_LENGTH), itertools.cycle(slow_urls)))

        def send_pending(fault_commands=()):
            statuses, latencies = pool.submit(send_backlog, pending_urls, fault_commands).result()
            for request_id, status in statuses.items():
                if status == 200:
                    del pending_urls[request_id]
            waiter_count = sum(latency > 1 for latency in latencies)
            print(f"{len(statuses)=} {len(pending_urls)=} {waiter_count=} {max(latencies)=:.3f}")
            return len(pending_urls)

        index_nodes = cluster.list_nodes("index")
        stall_commands = cluster.list_throttle_commands(index_nodes, STALL_THROTTLE)
        with record_phase("backlog"):
            assert send_pending(stall_commands) == BACKLOG_LENGTH
        with record_phase("failed retry"):
            assert send_pending() == BACKLOG_LENGTH
        run_commands(cluster.list_throttle_commands(index_nodes))
        with record_phase("successful retry"):
            wait_until(lambda: send_pending() == 0)

        is_stopped.set()
        samples = {name: sampler.result() for name, sampler in samplers.items()}
    for name in samples:
        print_phases(name, samples[name], phases)
    for name, first_phase, last_phase in [
        *((name, "slow follower", "slow leader") for name in samples),
        ("other shards", "backlog", "failed retry"),
        ("health checks", "backlog", "failed retry"),
    ]:
        selected = select_samples(samples[name], phases[first_phase][0], phases[last_phase][1])
        statuses = [sample.status for sample in selected]
        assert statuses.count(200) > len(statuses) / 2, (name, first_phase)
