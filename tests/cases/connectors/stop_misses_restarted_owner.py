"""`stop-replication` must invalidate the writes that are on their way to a groupstore, or warn.

Clients keep writing, each replicated PUT takes 4 s to arrive, and shard 0 stalls for the first 2 s
of the command, because two of its index nodes are paused. --control pauses none.
"""

import contextlib
import itertools
import os
import signal
import threading
import time

from sites import BUCKET, IS_CONTROL, Site, connect_sites, list_keys, run_case


def check_stop(directory, stack):
    source = stack.enter_context(
        Site(directory / "source", 17500, "--gateways=1", "--index-nodes=6", shard_count=2)
    )
    target = stack.enter_context(Site(directory / "target", 17700, "--gateways=1", shard_count=1))
    proxy = connect_sites(source, target)
    proxy.on_request = lambda method, _: time.sleep(4 * (method == "PUT"))
    numbers, results = itertools.count(), []

    def put_objects(has_ended):
        while not has_ended.wait(0.1):
            with contextlib.suppress(Exception):
                source.client.put_object(Bucket=BUCKET, Key=f"{-next(numbers) % 10**6}", Body=b"x")

    voters = next(x["voters"] for x in source.get_status()["groups"] if x["name"] == "0")

    def signal_nodes(signal_number):
        for node in source.list_nodes("index"):
            if node["name"] in voters[:2]:
                os.kill(node["pid"], signal_number)

    for _ in range(2):
        source.start_replication()
        has_ended = threading.Event()
        stack.callback(has_ended.set)
        threads = [threading.Thread(target=put_objects, args=[has_ended]) for _ in range(24)]
        for thread in threads:
            thread.start()
        time.sleep(1.5)
        if not IS_CONTROL:
            signal_nodes(signal.SIGSTOP)
            threading.Timer(2, signal_nodes, [signal.SIGCONT]).start()
        start = time.monotonic()
        result = source.run_command("admin", "stop-replication", BUCKET, "--target", "other")
        seconds = round(time.monotonic() - start, 1)
        previous_keys = set(list_keys(target.client))
        has_ended.set()
        time.sleep(5)
        late_count = len(set(list_keys(target.client)) - previous_keys)
        has_warning = result.returncode != 0 or "may still apply" in result.stderr
        results.append({"seconds": seconds, "late_count": late_count, "has_warning": has_warning})
    return not any(x["late_count"] and not x["has_warning"] for x in results), str(results)


run_case(check_stop)
