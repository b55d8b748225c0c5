"""One shard is slow, and then fails a backlog. Run with `-s` to see each phase's latencies."""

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


def summarize_phases(name, samples, phases):
    """Prints each phase's latencies, and returns its fraction of failed requests."""
    failure_rates = {}
    for phase, (start, end) in phases.items():
        selected = [sample[1:] for sample in samples if start - sample[1] <= sample[0] < end]
        latencies_ms = sorted(round(latency * 1000) for latency, _ in selected)
        failure_count = sum(status != 200 for _, status in selected)
        failure_rates[phase] = failure_count / len(selected)
        print(
            f"{name}, {phase}: count={len(selected)} {failure_count=} "
            f"median_ms={latencies_ms[len(selected) // 2]} max_ms={latencies_ms[-1]}"
        )
    return failure_rates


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
        failure_rates = {
            name: summarize_phases(name, sampler.result(), phases)
            for name, sampler in samplers.items()
        }
    assert not any(failure_rates["health checks"].values())
    for name, phase in itertools.product(samplers, ["no fault", "slow follower", "slow leader"]):
        assert failure_rates[name][phase] == 0, (name, phase)
    assert not any(failure_rates["other shards"].values())
