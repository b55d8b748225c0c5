"""A webhook on loopback that counts the events of a bucket, for lifecycle.py."""

import contextlib
import math
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from systems import RunningSystem

TARGET_NAME = "counter"


@contextlib.contextmanager
def count_events(system: RunningSystem, bucket: str) -> Iterator[list[int]]:
    """Subscribes to creations and removals. Yields a list that gets each delivery's event count."""
    if system.cluster is None:
        raise ValueError("events are measured only on groupstore")
    event_counts: list[int] = []

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            event_counts.append(body.count(b'"eventName"'))
            self.send_response_only(204)
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket.listen(1024)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        arguments = [f"--webhook=http://127.0.0.1:{server.server_port}/"]
        arguments.append(f"--cluster={system.cluster.directory}")
        system.cluster.run_admin("create-target", TARGET_NAME, *arguments).check_returncode()
        subscription = {
            "QueueArn": f"arn:groupstore:target:::{TARGET_NAME}",
            "Events": ["s3:ObjectCreated:*", "s3:ObjectRemoved:*"],
        }
        system.create_client().put_bucket_notification_configuration(
            Bucket=bucket, NotificationConfiguration={"QueueConfigurations": [subscription]}
        )
        try:
            yield event_counts
        finally:
            server.shutdown()


def measure_delays_ms(system: RunningSystem) -> dict[str, float]:
    """Returns upper bounds of the median and p99 time from a commit to its event's delivery."""
    prefix = 'groupstore_stage_seconds_bucket{stage="event_delivery",le="'
    metrics = system.cluster.sum_metrics("gateway") if system.cluster else {}
    counts = {
        float(name.removeprefix(prefix).removesuffix('"}')): count
        for name, count in metrics.items()
        if name.startswith(prefix)
    }

    def find_bound_ms(fraction: float) -> float:
        bounds = [bound for bound, count in counts.items() if count >= fraction * counts[math.inf]]
        return round(1000 * min(bounds, default=math.inf), 1)

    return {"p50": find_bound_ms(0.5), "p99": find_bound_ms(0.99)}
