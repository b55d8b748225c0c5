"""Without --prune, objects that only the target has must stay.

A gateway is restarted with SIGTERM while `replicate --resync` runs against MinIO.
--replace uses `create-target --replace` instead of the restart. --control does neither.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from sites import BUCKET, IS_CONTROL, Minio, Site, list_keys, run_case, wait_until_caught_up
from support import wait_until

OBJECT_COUNT = 6000


def check_foreign_objects(directory, stack):
    site = stack.enter_context(Site(directory / "first", 17500, shard_count=8))
    minio = stack.enter_context(Minio(directory / "minio", 17900))
    keys = [f"other-writer/{number}" for number in range(OBJECT_COUNT)]
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda x: minio.client.put_object(Bucket=BUCKET, Key=x, Body=b"only"), keys))
    site.create_target(minio.endpoints[0], minio.credential)
    site.start_replication()
    wait_until_caught_up(site)

    site.start_replication("--resync")
    wait_until(lambda: site.get_feed()["skipped_count"] > 0)
    if "--replace" in sys.argv and not IS_CONTROL:
        site.create_target(minio.endpoints[0] + "/", minio.credential, "--replace")
    elif not IS_CONTROL:
        gateway = site.list_nodes("gateway")[0]
        site.stop_node(gateway, signal.SIGTERM)
        site.start_node(gateway)
    wait_until_caught_up(site)
    time.sleep(8)
    wait_until_caught_up(site)
    lost_keys = sorted(set(keys) - set(list_keys(minio.client)))
    return not lost_keys, (
        f"{len(lost_keys)} of {OBJECT_COUNT} objects that only MinIO had were deleted "
        f"without --prune {lost_keys[:2]}"
    )


run_case(check_foreign_objects)
