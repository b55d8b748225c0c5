"""docs/events.md, "Watch a bucket": a watcher must print a change, print a gap, or end.

`admin watch` and `mc watch` run while their bucket is deleted and created again. --control keeps
the bucket.
"""

import os
import subprocess
import time

from sites import BUCKET, IS_CONTROL, Site, run_case
from support import wait_until


def check_watchers(directory, stack):
    site = stack.enter_context(Site(directory / "first", 17500))
    environment = os.environ | {
        "GROUPSTORE_CLUSTER": str(site.directory),
        "MC_CONFIG_DIR": str(directory / "mc"),
    }
    environment |= {"MC_UPDATE": "off", "MINIO_UPDATE": "off"}
    alias_command = [
        "mc",
        "alias",
        "set",
        "site",
        site.endpoints[0],
        site.access_key,
        site.secret_key,
        "--api=s3v4",
    ]
    subprocess.run(alias_command, env=environment, check=True, capture_output=True)
    commands = {
        "admin": [site.binary, "admin", "watch", BUCKET],
        "mc": ["mc", "watch", "--json", f"site/{BUCKET}"],
    }
    processes = {}
    for name, command in commands.items():
        log = stack.enter_context((directory / f"{name}.log").open("w"))
        processes[name] = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        stack.callback(processes[name].kill)
    time.sleep(3)
    site.client.put_object(Bucket=BUCKET, Key="before", Body=b"x")
    site.client.delete_object(Bucket=BUCKET, Key="before")
    wait_until(
        lambda: all("before" in (directory / f"{name}.log").read_text() for name in commands), 10
    )
    if not IS_CONTROL:
        site.client.delete_bucket(Bucket=BUCKET)
        site.client.create_bucket(Bucket=BUCKET)
    for number in range(25):
        site.client.put_object(Bucket=BUCKET, Key=f"after-{number}", Body=b"x")
        time.sleep(1)
    results = {}
    for name, process in processes.items():
        output = (directory / f"{name}.log").read_text()
        results[name] = {
            "events": output.count("after-"),
            "gaps": output.count("Gap"),
            "has_ended": process.poll() is not None,
        }
    return all(
        any(result.values()) for result in results.values()
    ), f"after 25 PUTs in 25 s: {results}"


run_case(check_watchers)
