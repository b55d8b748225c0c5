"""Runs the lifecycle load with a webhook or a second site, and reports how far behind that is.

The second site is another local cluster, on the client's cores. Unrecognized arguments are those of
lifecycle.py. The delay runs from a change's commit to the target's acknowledgement.
"""

import argparse
import asyncio
import contextlib
import json
import re
import subprocess
import threading
import time
from collections.abc import Iterator
from dataclasses import asdict, dataclass, replace

import lifecycle
from local_cluster import LocalCluster, wait_until
from measure import warm_memory
from systems import RunningSystem, Setup, start_system

STAGES = {"webhook": "event_delivery", "replication": "replication"}


@dataclass(frozen=True)
class MetricSample:
    time: float
    values: dict[str, float]


def run_command(cluster: LocalCluster, *arguments: str) -> str:
    command = [cluster.binary, *arguments, f"--cluster={cluster.directory}"]
    return subprocess.check_output(command, text=True)


async def acknowledge_requests(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
        while length := re.search(rb"content-length: (\d+)", await reader.readuntil(b"\r\n\r\n")):
            await reader.readexactly(int(length[1]))
            writer.write(b"HTTP/1.1 204 No Content\r\n\r\n")
    writer.close()


def subscribe_webhook(system: RunningSystem, cluster: LocalCluster) -> None:
    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(asyncio.start_server(acknowledge_requests, "127.0.0.1", 0))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/"
    run_command(cluster, "admin", "create-target", "hook", f"--webhook={url}")
    events = ["s3:ObjectCreated:*", "s3:ObjectRemoved:*"]
    rules = [{"QueueArn": "arn:groupstore:target:::hook", "Events": events}]
    system.create_client().put_bucket_notification_configuration(
        Bucket=lifecycle.BUCKET, NotificationConfiguration={"QueueConfigurations": rules}
    )


@contextlib.contextmanager
def replicate_bucket(cluster: LocalCluster, setup: Setup) -> Iterator[None]:
    with start_system(replace(setup, server_cpus=setup.client_cpus)) as site:
        site.create_client().create_bucket(Bucket=lifecycle.BUCKET)
        endpoint = json.loads(site.manifest_file.read_text())["endpoints"][0]
        options = [f"--s3-endpoint={endpoint}", f"--credential-file={site.manifest_file}"]
        options += [f"--ca-file={path}" for path in site.client_variables.values()]
        run_command(cluster, "admin", "create-target", "site", *options)
        run_command(cluster, "admin", "replicate", lifecycle.BUCKET, "--target=site")
        yield
        run_command(cluster, "admin", "compare", lifecycle.BUCKET, "--target=site")


@contextlib.contextmanager
def sample_metrics(cluster: LocalCluster) -> Iterator[list[MetricSample]]:
    samples: list[MetricSample] = []
    is_stopped = threading.Event()

    def sample_periodically() -> None:
        while not is_stopped.wait(1):
            samples.append(MetricSample(time.monotonic(), cluster.sum_metrics("gateway")))

    thread = threading.Thread(target=sample_periodically)
    thread.start()
    try:
        yield samples
    finally:
        is_stopped.set()
        thread.join()


def describe_delays(stage: str, start: MetricSample, end: MetricSample) -> dict[str, float]:
    """Each quantile is the upper bound of its histogram bucket."""
    pattern = rf'groupstore_stage_seconds_bucket{{stage="{stage}",le="(.+)"}}'
    counts = {
        float(match[1]): count - start.values.get(name, 0)
        for name, count in end.values.items()
        if (match := re.fullmatch(pattern, name))
    }
    total = counts[float("inf")]
    delays = {"per_second": float(round(total / (end.time - start.time)))}
    for name, fraction in {"p50_ms": 0.5, "p99_ms": 0.99, "max_ms": 1}.items():
        bound = min(bound for bound, count in counts.items() if count >= fraction * total)
        delays[name] = round(1000 * bound, 0)
    return delays


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("consumer", choices=[*STAGES, "none"])
    own_options, other_arguments = parser.parse_known_args()
    options, bench_arguments = lifecycle.parse_options(other_arguments)
    fields = {name: value for name, value in vars(options).items() if name in asdict(Setup())}
    fields["cluster_arguments"] = f"--storage-args=--group-size=256MiB {options.cluster_arguments}"
    setup = Setup(**fields, uses_tls=not options.plaintext)
    with start_system(setup) as system, contextlib.ExitStack() as stack:
        cluster = system.cluster
        assert cluster, "only groupstore has a feed"
        system.create_client().create_bucket(Bucket=lifecycle.BUCKET)
        lifecycle.configure_bucket(system, options)
        if own_options.consumer == "webhook":
            subscribe_webhook(system, cluster)
        elif own_options.consumer == "replication":
            stack.enter_context(replicate_bucket(cluster, setup))
        warm_memory(options.warm_gibibytes)
        with sample_metrics(cluster) as metrics:
            arguments = lifecycle.list_bench_arguments(options) + bench_arguments
            report, samples = lifecycle.run_bench(system, setup, options, arguments)
        lifecycle.print_results(report, samples, options)
        if stage := STAGES.get(own_options.consumer):
            start, end = (
                min(metrics, key=lambda metric: abs(metric.time - sample.time))
                for sample in (samples[0], samples[-1])
            )
            print("delay", lifecycle.format_fields(describe_delays(stage, start, end)), flush=True)
            status = ("status", "--json")
            wait_until(
                lambda: json.loads(run_command(cluster, *status))["feeds"][0]["is_caught_up"]
            )


if __name__ == "__main__":
    main()
