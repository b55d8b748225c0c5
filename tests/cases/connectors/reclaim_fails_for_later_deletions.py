"""`reclaim` exits with 1 only for a name that was deleted before it started (docs/maintenance.md).

The bucket replicates to a healthy MinIO, whose PUTs take 0.5 s. Only after the pass has started, a
client writes temporary objects and deletes each 0.4 s later. --control deletes nothing.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from sites import BUCKET, IS_CONTROL, Minio, Proxy, Site, run_case, wait_until_caught_up


def check_reclaim(directory, stack):
    site = stack.enter_context(
        Site(directory / "site", 17500, "--gateways=1", "--storage-args=--sync-latency-ms 100")
    )
    minio = stack.enter_context(Minio(directory / "minio", 17900))
    proxy = Proxy(minio.endpoints[0])
    proxy.on_request = lambda method, _: time.sleep(0.5 * (method == "PUT"))
    site.create_target(proxy.url, minio.credential)
    site.start_replication()
    site.client.put_object(Bucket=BUCKET, Key="kept", Body=b"x")
    wait_until_caught_up(site)

    def write_temporary_objects(number):
        time.sleep(0.5)
        for index in itertools.takewhile(lambda _: not reclaim.done(), itertools.count()):
            site.client.put_object(Bucket=BUCKET, Key=f"tmp/{number}-{index}", Body=b"x")
            time.sleep(0.4)
            if not IS_CONTROL:
                site.client.delete_object(Bucket=BUCKET, Key=f"tmp/{number}-{index}")

    start = time.monotonic()
    with ThreadPoolExecutor(9) as pool:
        reclaim = pool.submit(site.run_command, "admin", "reclaim")
        list(pool.map(write_temporary_objects, range(8)))
    result = reclaim.result()
    seconds, errors = time.monotonic() - start, result.stderr.partition("Error")[2][:200]
    return not result.returncode, f"exit code {result.returncode} after {seconds:.1f} s: {errors}"


run_case(check_reclaim)
