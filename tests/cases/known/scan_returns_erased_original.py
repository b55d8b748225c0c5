"""The other site's scan must send no erased object back.

Both sites are equal and caught up. The first erases a prefix while its link is down, and the
second runs --resync. "seeded" was at both sites before the replication. "promoted" was deleted and
undeleted at the second site within the lag.
--control keeps only "plain".
"""

from sites import BUCKET, IS_CONTROL, Site, connect_sites, run_case, wait_until_caught_up


def check_erasure(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500, "--gateways=1", shard_count=1))
    second = stack.enter_context(Site(directory / "second", 17700, "--gateways=1", shard_count=1))
    for site in (second, first):
        site.enable_versioning()
        if not IS_CONTROL:
            site.client.put_object(Bucket=BUCKET, Key="alice/seeded", Body=b"erased")
    backward_proxy, forward_proxy = connect_sites(second, first), connect_sites(first, second)
    second.client.put_object(Bucket=BUCKET, Key="alice/plain", Body=b"erased")
    if not IS_CONTROL:
        target = {"Bucket": BUCKET, "Key": "alice/promoted"}
        second.client.put_object(Body=b"erased", **target)
        wait_until_caught_up(first, second)
        backward_proxy.on_request = lambda *_: 503
        second.client.delete_object(
            VersionId=second.client.delete_object(**target)["VersionId"], **target
        )
        backward_proxy.on_request = lambda *_: None
    wait_until_caught_up(first, second)
    assert not first.list_differences()
    forward_proxy.on_request = lambda *_: 503
    first.run_admin("erase", f"{BUCKET}/alice/", "--delivery-timeout=1s")
    second.start_replication("--resync")
    wait_until_caught_up(second)
    forward_proxy.on_request = lambda *_: None
    for _ in range(2):
        wait_until_caught_up(first, second)
    versions = first.client.list_object_versions(Bucket=BUCKET).get("Versions", [])
    keys = [version["Key"] for version in versions]
    return not versions, f"after the erasure, the first site has versions of {keys=}"


run_case(check_erasure)
