"""An accepted object must be replicated and deleted, and `compare` must print each different key.

One object has 85 metadata entries (330 bytes of the 2 KiB allowed). --control gives it 40.
"""

import time

from sites import BUCKET, IS_CONTROL, Minio, Site, list_keys, run_case, wait_until_caught_up


def check_headers(directory, stack):
    site = stack.enter_context(Site(directory / "first", 17500))
    minio = stack.enter_context(Minio(directory / "minio", 17900))
    site.create_target(minio.endpoints[0], minio.credential)
    site.start_replication()
    metadata = {f"k{number}": "v" for number in range(40 if IS_CONTROL else 85)}
    site.client.put_object(Bucket=BUCKET, Key="exif", Body=b"private", Metadata=metadata)
    wait_until_caught_up(site)
    minio.client.put_object(Bucket=BUCKET, Key="only-at-target", Body=b"x")
    comparison = site.run_command("admin", "compare", BUCKET, "--target", "other", "--metadata")
    site.client.delete_object(Bucket=BUCKET, Key="exif")
    time.sleep(30)
    is_deleted, is_reported = (
        "exif" not in list_keys(minio.client),
        "only-at-target" in comparison.stdout,
    )
    return is_deleted and is_reported, (
        f"is_deleted_at_target={is_deleted}, compare printed the extra key: {is_reported}, "
        f"dead_letter_reason={site.get_feed()['dead_letter_reason']}"
    )


run_case(check_headers)
