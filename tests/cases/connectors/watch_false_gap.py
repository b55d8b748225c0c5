"""A valid cursor must continue exactly after its line, without a gap.

`replicate --resync` runs beside a watcher with --keep 8s. The watcher prints a line 13 s later, and
is continued from that line at once. --control runs no resync.
"""

import json
import os
import subprocess
import time

from sites import BUCKET, IS_CONTROL, Site, connect_sites, run_case


def check_cursor(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    connect_sites(first, stack.enter_context(Site(directory / "second", 17700)))
    command = [first.binary, "admin", "watch", BUCKET, "--keep=8s"]
    options = {"env": os.environ | {"GROUPSTORE_CLUSTER": str(first.directory)}, "text": True}
    options |= {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    watcher = subprocess.Popen(command, **options)
    stack.callback(watcher.kill)
    next(line for line in watcher.stderr if line.startswith("Watching"))
    if not IS_CONTROL:
        first.start_replication("--resync")
    time.sleep(13)
    first.client.put_object(Bucket=BUCKET, Key="photo", Body=b"x")
    cursor = json.loads(watcher.stdout.readline())["cursor"]
    output = subprocess.run(
        ["timeout", "3", *command, "--cursor", cursor], check=False, **options
    ).stdout
    gap_count = output.count("groupstore:Gap")
    return (
        not gap_count,
        f"a cursor that is under 1 s old, and missed nothing, got {gap_count} gap lines",
    )


run_case(check_cursor)
