"""A cursor must be valid for --keep.

A watcher with --keep 60s ends. A second one with --keep 30s runs 33 s later, and the first
continues after 42 s. --control runs no second watcher.
"""

import json
import os
import subprocess
import time

from sites import BUCKET, IS_CONTROL, Site, run_case


def run_watcher(site, seconds, *options):
    command = [site.binary, "admin", "watch", BUCKET, *options]
    environment = os.environ | {"GROUPSTORE_CLUSTER": str(site.directory)}
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    process = subprocess.Popen(command, env=environment, text=True, **pipes)
    cursor = next(line for line in process.stderr if line.startswith("Watching")).split()[-1]
    time.sleep(seconds)
    process.terminate()
    return cursor, [json.loads(line)["event"] for line in process.communicate()[0].splitlines()]


def check_cursor(directory, stack):
    site = stack.enter_context(Site(directory / "first", 17500))
    start = time.monotonic()
    cursor, _ = run_watcher(site, 0, "--keep=60s")
    for number in range(10):
        site.client.put_object(Bucket=BUCKET, Key=f"photo-{number}", Body=b"x")
    time.sleep(33)
    time.sleep(1) if IS_CONTROL else run_watcher(site, 1, "--keep=30s")
    time.sleep(8)
    age_seconds = time.monotonic() - start
    assert age_seconds < 55
    _, events = run_watcher(site, 3, "--keep=60s", "--cursor", cursor)
    put_count, gap_count = events.count("s3:ObjectCreated:Put"), events.count("groupstore:Gap")
    return (put_count, gap_count) == (10, 0), (
        f"a cursor of {age_seconds:.0f} s with --keep 60s got {put_count} of 10 events and "
        f"{gap_count} gaps"
    )


run_case(check_cursor)
