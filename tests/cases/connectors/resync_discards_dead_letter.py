"""A dead letter must be retried until it is copied, or an operator skips it.

MinIO refuses deletions for a while, so one becomes a dead letter. `replicate --resync` is run, and
then the refusals end. --control runs no resync.
"""

import time

from sites import BUCKET, IS_CONTROL, Minio, Proxy, Site, list_keys, run_case, wait_until_caught_up
from support import wait_until


def check_dead_letters(directory, stack):
    site = stack.enter_context(Site(directory / "first", 17500))
    minio = stack.enter_context(Minio(directory / "minio", 17900))
    proxy = Proxy(minio.endpoints[0])
    site.create_target(proxy.url, minio.credential)
    site.start_replication()
    keys = [f"photo-{number}" for number in range(10)]
    for key in keys:
        site.client.put_object(Bucket=BUCKET, Key=key, Body=b"private")
    wait_until_caught_up(site)
    proxy.on_request = lambda method, _: 403 if method == "DELETE" else None
    for key in keys:
        site.client.delete_object(Bucket=BUCKET, Key=key)
    wait_until(lambda: site.get_feed()["dead_letter_count"] == len(keys))
    if not IS_CONTROL:
        site.start_replication("--resync")
    time.sleep(5)
    letter_count = site.get_feed()["dead_letter_count"]
    proxy.on_request = lambda *_: None
    site.run_admin("retry-dead-letters", BUCKET, "--target", "other")
    for _ in range(4):
        wait_until_caught_up(site)
    remaining_count = len(list_keys(minio.client))
    return not remaining_count, (
        f"{letter_count} of {len(keys)} dead letters were kept, and "
        f"{remaining_count} deleted objects remain at MinIO with is_caught_up=true"
    )


run_case(check_dead_letters)
