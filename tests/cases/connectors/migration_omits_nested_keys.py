"""The migration must carry every object over, or its verification must fail.

MinIO has `photo/N` and `photo/N/thumbnail`. --control names the second `photo/N.thumbnail`.
"""

from migration_steps import COPY, COPY_REST, VERIFY, Migration
from sites import BUCKET, IS_CONTROL, Minio, Site, read_body, run_case


def check_migration(directory, stack):
    site = stack.enter_context(Site(directory / "first", 17500))
    minio = stack.enter_context(Minio(directory / "minio", 17900))
    suffixes = ["", ".thumbnail" if IS_CONTROL else "/thumbnail"]
    keys = [f"photo/{number}{suffix}" for number in range(10) for suffix in suffixes]
    for key in keys:
        minio.client.put_object(Bucket=BUCKET, Key=key, Body=key.encode())
    migration = Migration(directory, minio, site)
    migration.run_step(COPY + COPY_REST)
    output = migration.run_step(VERIFY)
    print(output)
    assert all(read_body(minio.client, key) == key.encode() for key in keys)
    is_verified = " 0 differences found" in output and '"difference"' not in output
    missing_count = sum(read_body(site.client, key) is None for key in keys)
    return not (is_verified and missing_count), (
        f"step 4 passed: {is_verified}; {missing_count} of {len(keys)} objects that MinIO "
        "serves are missing"
    )


run_case(check_migration)
