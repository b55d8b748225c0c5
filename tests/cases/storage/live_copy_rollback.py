"""A directory is copied file by file while its node takes uploads, and later put back.

Expected: once `status` is healthy, the fragments that the copy lacks are rebuilt. `--control`
uploads nothing during the copy, only after it.
"""

import itertools
import shutil
import signal
import time

from disks import BUCKET, IS_CONTROL, create_retrying_client, put_objects, run_case, run_fsck
from support import KIB, Cluster, wait_until


def check_behaviour(directory, stack):
    flags = ["--shards=4", "--storage-nodes=7", "--storage-args=--group-size 8MiB"]
    cluster = stack.enter_context(Cluster(directory / "cluster", *flags))
    client = create_retrying_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    source, copy = cluster.directory / "storage-0", directory / "copy"
    numbers = itertools.count()

    def put_photos(count):
        put_objects(client, [f"photo/{next(numbers)}" for _ in range(count)], 200 * KIB)

    # The next group file exists from when the open one is half full.
    while len(list(source.glob("*.group"))) < 2:
        put_photos(8)
    copy.mkdir()
    for path in sorted(source.iterdir()):
        if path.exists():
            shutil.copy(path, copy)
        if path.suffix == ".group" and not IS_CONTROL:
            put_photos(150)
    put_photos(300 if IS_CONTROL else 10)

    node = cluster.list_nodes("storage")[0]
    cluster.stop_node(node, signal.SIGTERM)
    shutil.rmtree(source)
    copy.rename(source)
    cluster.start_node(node)
    time.sleep(20)
    wait_until(lambda: cluster.get_status()["health"] == "healthy")
    tolerated_count = cluster.get_status()["tolerated_storage_failures"]
    missing_count = run_fsck(cluster, "--check-only")["missing_fragment_count"]
    message = (
        f"health=healthy, survives={tolerated_count}; fsck missing_fragment_count={missing_count}"
    )
    return missing_count == 0, message


run_case(check_behaviour)
