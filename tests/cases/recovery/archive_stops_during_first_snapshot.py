"""A restore from the archive must lose about 1 s of changes, or several just after another fault.

The index is restored, and is lost again 28 s later. The storage disks are limited to
5 MB/s, so that an index of 100,000 objects takes as long to copy as a large one does on real disks.
--quorum replaces the first restore with `recover-quorum`. --control leaves both out.
"""

import itertools
import sys
import threading
import time

from botocore.exceptions import BotoCoreError, ClientError
from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    print_progress,
    read_objects,
    retry_request,
    run_case,
)

MAX_LOSS_SECONDS = 10


def find_violation():
    with Cluster(storage_count=3, role_keys={"storage": {"fault_injection": True}}) as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        cluster.fill_index(100_000)
        time.sleep(5)
        print_progress("filled the index")
        for name in cluster.storage_names:
            cluster.run_admin("set-disk-bandwidth", "--node", cluster.get_address(name), "5MB")
            # A node that restarts itself reads its file again.
            with (cluster.directory / f"{name}.toml").open("a") as file:
                file.write('disk_bandwidth = "5MB"\n')
        cluster.role_keys["storage"] = {"disk_bandwidth": "5MB"}
        acknowledged_at, stop_event = {}, threading.Event()

        def write_objects():
            for number in itertools.takewhile(
                lambda _: not stop_event.wait(0.02), itertools.count()
            ):
                try:
                    client.put_object(Bucket="photos", Key=f"key-{number}", Body=b"photo")
                    acknowledged_at[f"key-{number}"] = time.monotonic()
                except (BotoCoreError, ClientError):
                    pass

        thread = threading.Thread(target=write_objects, daemon=True)
        thread.start()
        time.sleep(3)
        if "--quorum" in sys.argv and not IS_CONTROL:
            cluster.destroy_nodes(*cluster.index_names[1:])
            time.sleep(5)
            cluster.run_recovery("recover-quorum")
        elif not IS_CONTROL:
            cluster.restore_index()
        acknowledged_at.clear()
        time.sleep(28)
        print_progress("status:", cluster.get_status()["problems"])
        stop_event.set()
        thread.join()
        failed_at = time.monotonic()
        cluster.role_keys["storage"] = {}
        print_progress(summary := cluster.restore_index().splitlines()[0])
        results = read_objects(client, "photos", acknowledged_at)
        lost_times = [acknowledged_at[key] for key, body in results.items() if body == "NoSuchKey"]
        loss_seconds = failed_at - min(lost_times, default=failed_at)
        assert loss_seconds <= MAX_LOSS_SECONDS or "is incomplete" in summary, summary
        return loss_seconds > MAX_LOSS_SECONDS, (
            f"{len(lost_times)} of {len(results)} acknowledged PUTs are lost; "
            f"the oldest was acknowledged {loss_seconds:.1f} s before the failure"
        )


run_case(find_violation)
