"""`--keep-deleted` leaves an object at the target when it is deleted at the source.

Each key has 3 versions. A client deletes all versions in the order of ListObjectVersions (newest
first), one DELETE each 0.3 s. --control deletes the keys with delete markers instead.
"""

import collections
import time

from sites import BUCKET, IS_CONTROL, Site, read_body, run_case, wait_until_caught_up


def check_target(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700))
    first.enable_versioning()
    first.create_target(second.endpoints[0], second.create_credential())
    first.start_replication("--keep-deleted")
    keys = [f"document-{number}" for number in range(10)]
    for body in (b"oldest", b"middle", b"latest"):
        for key in keys:
            first.client.put_object(Bucket=BUCKET, Key=key, Body=body)
    wait_until_caught_up(first)
    assert all(read_body(second.client, key) == b"latest" for key in keys)
    for version in first.client.list_object_versions(Bucket=BUCKET)["Versions"]:
        options = {} if IS_CONTROL else {"VersionId": version["VersionId"]}
        first.client.delete_object(Bucket=BUCKET, Key=version["Key"], **options)
        time.sleep(0.3)
    wait_until_caught_up(first)
    counts = collections.Counter(read_body(second.client, key) for key in keys)
    return counts[b"latest"] == len(
        keys
    ), f"the target has {dict(counts)}, expected 10 of b'latest'"


run_case(check_target)
