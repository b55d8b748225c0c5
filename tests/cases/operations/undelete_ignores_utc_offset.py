"""`undelete --at` with a UTC offset must use that instant, or be refused.

The offset is +00:01, so that the case takes a minute; +02:00 behaves alike. --control gives the
same instant with Z.
"""

import time
from datetime import UTC, datetime, timedelta, timezone

from cases import IS_CONTROL, SMALL_CLUSTER, LocalCluster, read_object, run_case


def check_offset(directory):
    with LocalCluster(directory, *SMALL_CLUSTER) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="photos")
        client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
        client.put_object(Bucket="photos", Key="a.jpg", Body=b"current at --at")
        time.sleep(1)
        instant = datetime.now(UTC)
        time.sleep(1)
        client.put_object(Bucket="photos", Key="a.jpg", Body=b"written after --at")
        time.sleep(61)
        client.delete_object(Bucket="photos", Key="a.jpg")
        zone = UTC if IS_CONTROL else timezone(timedelta(minutes=1))
        text = instant.astimezone(zone).isoformat(timespec="milliseconds").replace("+00:00", "Z")
        result = cluster.run_command("admin", "undelete", "photos", "--at", text)
        body = read_object(client, "photos", "a.jpg")
        expected = b"current at --at" if result.returncode == 0 else "NoSuchKey"
        return (
            body == expected,
            f"--at {text}: exit code {result.returncode}, {''.join(result.stdout.split())}; "
            f"GET: {body!r}",
        )


run_case(check_offset)
