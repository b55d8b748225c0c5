"""`admin reclaim` must erase the names of deleted objects, or say that it left them.

The trigger is a webhook that answers 503, or with --watch, an `admin watch` that has ended.
--control has a working webhook.
"""

import os
import subprocess
import sys
import time

from cases import IS_CONTROL, SMALL_CLUSTER, LocalCluster, Webhook, find_files_with, run_case

NAME = os.urandom(12).hex()


def check_reclaim(directory):
    with LocalCluster(directory, *SMALL_CLUSTER) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="photos")
        if "--watch" in sys.argv and not IS_CONTROL:
            watch = subprocess.Popen(
                [cluster.binary, "admin", "watch", "photos", f"--cluster={directory}"]
            )
            time.sleep(3)
            watch.terminate()
            watch.wait()
        else:
            webhook = Webhook(200 if IS_CONTROL else 503)
            cluster.run_checked("admin", "create-target", "worker", "--webhook", webhook.url)
            webhook.subscribe_bucket(client, "photos")
        client.put_object(Bucket="photos", Key=NAME, Body=b"photo")
        client.delete_object(Bucket="photos", Key=NAME)
        time.sleep(20)
        result = cluster.run_command("admin", "reclaim")
        paths = find_files_with(directory, NAME.encode())
        is_reported = result.returncode != 0 or "Not erased" in result.stdout
        return (
            is_reported or not paths,
            f"exit code {result.returncode}, {result.stdout.strip()!r}; the name is in {paths}",
        )


run_case(check_reclaim)
