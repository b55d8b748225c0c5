"""Two-way sites must become equal.

Each request between the sites takes 0.5 s. The second site overwrites a key, and the first then
deletes its current version, which makes the previous one current. --control lets the first site PUT
those bytes instead.
"""

import time

from sites import BUCKET, IS_CONTROL, Site, connect_sites, read_body, run_case, wait_until_caught_up


def check_convergence(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700))
    first.enable_versioning()
    second.enable_versioning()
    proxies = [connect_sites(first, second), connect_sites(second, first)]
    version_ids = {}
    for key in [f"photo-{number}" for number in range(20)]:
        first.client.put_object(Bucket=BUCKET, Key=key, Body=b"version 1")
        version_ids[key] = first.client.put_object(Bucket=BUCKET, Key=key, Body=b"version 2")[
            "VersionId"
        ]
    wait_until_caught_up(first, second)
    for proxy in proxies:
        proxy.on_request = lambda *_: time.sleep(0.5)
    for key, version_id in version_ids.items():
        second.client.put_object(Bucket=BUCKET, Key=key, Body=b"version 3")
        time.sleep(0.01)
        if IS_CONTROL:
            first.client.put_object(Bucket=BUCKET, Key=key, Body=b"version 1")
        else:
            first.client.delete_object(Bucket=BUCKET, Key=key, VersionId=version_id)
    for _ in range(5):
        wait_until_caught_up(first, second)
    bodies = [[read_body(site.client, key) for site in (first, second)] for key in version_ids]
    differences = [pair for pair in bodies if pair[0] != pair[1]]
    return (
        not differences,
        f"both sites are caught up, and {len(differences)} of 20 keys differ {differences[:1]}",
    )


run_case(check_convergence)
