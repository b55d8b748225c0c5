"""Objects that only the target has must stay. "Deleting a key that a site does not have yet changes
nothing."

A client deletes a key that the versioned source bucket never had. --control leaves versioning off.
"""

from sites import BUCKET, IS_CONTROL, Site, connect_sites, read_body, run_case, wait_until_caught_up


def check_foreign_object(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700))
    if not IS_CONTROL:
        first.enable_versioning()
    connect_sites(first, second)
    second.client.put_object(Bucket=BUCKET, Key="photo", Body=b"only copy")
    wait_until_caught_up(first)
    first.client.delete_object(Bucket=BUCKET, Key="photo")
    wait_until_caught_up(first)
    body = read_body(second.client, "photo")
    return body == b"only copy", f"the object that only the target had has body={body}"


run_case(check_foreign_object)
