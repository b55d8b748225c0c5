"""The target must converge to the current bytes, metadata and tags.

The target was seeded with the same bytes by a copy that drops tags and metadata, before
`replicate`. --control starts with an empty target.
"""

from sites import BUCKET, IS_CONTROL, Site, connect_sites, run_case, wait_until_caught_up


def check_first_copy(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700))
    for key, options in {
        "tags": {"Tagging": "album=a"},
        "metadata": {"Metadata": {"camera": "x"}},
    }.items():
        first.client.put_object(Bucket=BUCKET, Key=key, Body=b"photo", **options)
        if not IS_CONTROL:
            second.client.put_object(Bucket=BUCKET, Key=key, Body=b"photo")
    connect_sites(first, second)
    wait_until_caught_up(first)
    differences, status = first.list_differences(), first.get_status()
    return not differences, (
        f"caught up, health={status['health']}, "
        f"skipped_count={status['feeds'][0]['skipped_count']}, "
        f"differences={differences}"
    )


run_case(check_first_copy)
