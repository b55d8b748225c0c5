"""The consumers of a bucket's change feed: a webhook that counts events, and a second site."""

import contextlib
import json
import math
import re
import threading
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from benchmark.load_generator import BUCKET
from benchmark.output import Fields
from benchmark.systems import RunningSystem, start_system
from local_cluster import wait_until


@dataclass(frozen=True)
class EventCounter:
    counts_by_delivery: list[int] = field(default_factory=list)

    def get_counts(self) -> Fields:
        counts = self.counts_by_delivery
        return {"event_count": sum(counts), "delivery_count": len(counts)}


@contextlib.contextmanager
def subscribe_counter(system: RunningSystem) -> Iterator[EventCounter]:
    """Subscribes a webhook on loopback to the bucket's creations and removals."""
    counter = EventCounter()

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            counter.counts_by_delivery.append(body.count(b'"eventName"'))
            self.send_response_only(204)
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket.listen(1024)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        webhook = f"--webhook=http://127.0.0.1:{server.server_port}/"
        system.run_command("admin", "create-target", "counter", webhook)
        subscription = {
            "QueueArn": "arn:groupstore:target:::counter",
            "Events": ["s3:ObjectCreated:*", "s3:ObjectRemoved:*"],
        }
        system.create_client().put_bucket_notification_configuration(
            Bucket=BUCKET, NotificationConfiguration={"QueueConfigurations": [subscription]}
        )
        try:
            yield counter
        finally:
            server.shutdown()


@contextlib.contextmanager
def replicate_bucket(system: RunningSystem) -> Iterator[None]:
    """Replicates to a new cluster on the client's CPUs, and at the end compares the two buckets."""
    setup = replace(system.setup, server_cpus=system.setup.client_cpus, cluster_directory="")
    with start_system(setup) as site:
        site.create_client().create_bucket(Bucket=BUCKET)
        endpoint = site.read_manifest()["endpoints"][0]
        arguments = [f"--s3-endpoint={endpoint}", f"--credential-file={site.manifest_file}"]
        arguments += [f"--ca-file={path}" for path in site.client_variables.values()]
        system.run_command("admin", "create-target", "site", *arguments)
        system.run_command("admin", "replicate", BUCKET, "--target=site")
        yield
        wait_until(lambda: are_feeds_caught_up(system))
        system.run_command("admin", "compare", BUCKET, "--target=site")


def are_feeds_caught_up(system: RunningSystem) -> bool:
    feeds = json.loads(system.run_command("status", "--json"))["feeds"]
    return all(feed["is_caught_up"] for feed in feeds)


def describe_delays(stage: str, start: dict[str, float], end: dict[str, float]) -> Fields:
    """Returns upper bounds, in ms, of the time from a commit to the target's acknowledgement.

    `start` and `end` are the gateways' metrics. Each bound is that of a histogram bucket.
    """
    pattern = rf'groupstore_stage_seconds_bucket{{stage="{stage}",le="(.+)"}}'
    counts = {
        float(match[1]): count - start.get(name, 0)
        for name, count in end.items()
        if (match := re.fullmatch(pattern, name))
    }

    def find_bound_ms(fraction: float) -> float:
        bounds = [
            bound for bound, count in counts.items() if count >= fraction * counts[math.inf] > 0
        ]
        return round(1000 * min(bounds, default=math.inf), 1)

    return {"p50": find_bound_ms(0.5), "p99": find_bound_ms(0.99), "max": find_bound_ms(1)}
