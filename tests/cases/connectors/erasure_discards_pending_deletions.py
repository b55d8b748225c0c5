"""R1, R4: the deletions of an erasure must reach a target whose outage is within the retention.

The target answers 503 while `admin erase` removes 600 objects of one shard, about one minute.
The target is MinIO. With --failback it is the first of two groupstores, which wrote the objects,
and the second site erases them. --control deletes the objects with DeleteObjects instead.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from sites import (
    BUCKET,
    IS_CONTROL,
    Minio,
    Proxy,
    Site,
    connect_sites,
    list_keys,
    run_case,
    wait_until_caught_up,
)


def check_deletions(directory, stack):
    source = stack.enter_context(Site(directory / "source", 17500, shard_count=1))
    if "--failback" in sys.argv:
        writer = target = stack.enter_context(Site(directory / "target", 17700, shard_count=1))
        proxy = connect_sites(source, target)
        connect_sites(target, source)
    else:
        writer, target = source, stack.enter_context(Minio(directory / "minio", 17900))
        proxy = Proxy(target.endpoints[0])
        source.create_target(proxy.url, target.credential)
        source.start_replication()
    keys = [f"users/42/{number}" for number in range(600)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda x: writer.client.put_object(Bucket=BUCKET, Key=x, Body=b"x"), keys))
    wait_until_caught_up(writer, source)
    assert len(list_keys(target.client)) == len(keys)
    proxy.on_request = lambda *_: 503
    if IS_CONTROL:
        source.client.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": x} for x in keys]})
        time.sleep(70)
        proxy.on_request = lambda *_: None
    else:
        with ThreadPoolExecutor(1) as pool:
            erasure = pool.submit(source.run_admin, "erase", f"{BUCKET}/users/42/")
            deadline = time.monotonic() + 90
            while not erasure.done() and time.monotonic() < deadline:
                time.sleep(0.5)
            proxy.on_request = lambda *_: None
            print(erasure.result())
    wait_until_caught_up(writer, source, timeout_seconds=120)
    remaining_count, feed = len(list_keys(target.client)), source.get_feed()
    description = (
        f"the target has {remaining_count} of {len(keys)} removed objects, with is_caught_up, "
        f"gap_count={feed['gap_count']} and skipped_count={feed['skipped_count']}"
    )
    return not remaining_count, f"FAIL: {description}" if remaining_count else description


run_case(check_deletions)
