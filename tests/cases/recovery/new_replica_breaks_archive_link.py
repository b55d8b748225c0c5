"""A restore shortly after the documented `recover-quorum` procedure must lose only seconds.

Step 5 starts empty index nodes, which become leaders before the shards' new snapshots are complete.
The disks are limited to 5 MB/s, as in archive_stops_during_first_snapshot. --control omits step 5.
--idle lets the survivor forget its archived changes first, so that it does not archive them again.
"""

import contextlib
import sys
import time

from botocore.exceptions import BotoCoreError, ClientError
from recovery_cluster import IS_CONTROL, Cluster, print_progress, retry_request, run_case


def find_violation():
    with Cluster(storage_count=3, shard_count=16) as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        cluster.fill_index(80_000)
        time.sleep(65 if "--idle" in sys.argv else 4)
        for name in cluster.storage_names:
            # A node that restarts itself reads its file again.
            with (cluster.directory / f"{name}.toml").open("a") as file:
                file.write('disk_bandwidth = "5MB"\n')
        cluster.destroy_nodes(*cluster.index_names[1:])
        time.sleep(3)
        cluster.run_recovery("recover-quorum")
        if not IS_CONTROL:
            cluster.index_names[1:] = ["index-3", "index-4"]
            cluster.start_nodes(*cluster.index_names[1:])
        acknowledged_at, deadline = {}, time.monotonic() + 18
        while time.monotonic() < deadline:
            with contextlib.suppress(BotoCoreError, ClientError):
                client.put_object(Bucket="photos", Key=(key := f"key-{time.time()}"), Body=b"x")
                acknowledged_at[key] = time.monotonic()
            time.sleep(0.02)
        print_progress("status:", cluster.get_status()["problems"])
        for line in cluster.restore_index().splitlines():
            if "archive is" in line or "later changes" in line:
                print_progress(line[:90])
        listing = retry_request(lambda: client.list_objects_v2(Bucket="photos"))
        lost_keys = acknowledged_at.keys() - {item["Key"] for item in listing.get("Contents", [])}
        loss_seconds = deadline - min(map(acknowledged_at.get, lost_keys), default=deadline)
        return loss_seconds > 10, (
            f"{len(lost_keys)} of {len(acknowledged_at)} acknowledged PUTs are lost; "
            f"loss_seconds={loss_seconds:.1f}"
        )


run_case(find_violation)
