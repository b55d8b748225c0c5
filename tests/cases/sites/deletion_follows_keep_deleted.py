"""`--keep-deleted` deletes nothing, and after `stop-replication` "The target keeps its objects".

The target has 40 objects. A resync runs, and its requests are delayed by about 2 s. The operator
runs `replicate --keep-deleted` (with --stop: `stop-replication`), and after it has returned, a
client deletes the objects. --control waits 10 s between the command and the deletions.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from sites import BUCKET, IS_CONTROL, Site, connect_sites, list_keys, run_case, wait_until_caught_up


def check_target(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700))
    proxy = connect_sites(first, second)
    keys = [f"photo-{number:04}" for number in range(40)]
    pool = stack.enter_context(ThreadPoolExecutor(16))
    list(pool.map(lambda key: first.client.put_object(Bucket=BUCKET, Key=key, Body=b"x"), keys))
    wait_until_caught_up(first)
    assert list_keys(second.client) == keys
    is_released = threading.Event()

    def delay_object_request(_, path):
        if "photo-" in path:
            is_released.wait(20)

    proxy.on_request = delay_object_request
    first.start_replication("--resync")
    time.sleep(2)
    if "--stop" in sys.argv:
        first.run_admin("stop-replication", BUCKET, "--target", "other")
    else:
        first.start_replication("--keep-deleted")
    time.sleep(10 if IS_CONTROL else 0)
    first.client.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys]})
    is_released.set()
    time.sleep(4)
    deleted_count = len(keys) - len(list_keys(second.client))
    return (
        not deleted_count,
        f"{deleted_count} of {len(keys)} objects were deleted at the target, expected 0",
    )


run_case(check_target)
