"""A deletion of a delete marker that is reported as done must remove the marker.

The request has the condition that the marker's LastModified is the listed one, which holds.
A refusal is also correct. With --control the request has no condition.
"""

from botocore.exceptions import ClientError
from case import run_case
from support import Cluster


def check_behaviour(directory, is_control):
    with Cluster(directory / "cluster", "--storage-nodes=3", "--shards=4") as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="photos")
        client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
        for key in ("batch", "single"):
            client.put_object(Bucket="photos", Key=key, Body=b"photo")
            client.delete_object(Bucket="photos", Key=key)
        batch, single = client.list_object_versions(Bucket="photos")["DeleteMarkers"]

        entry = {"Key": "batch", "VersionId": batch["VersionId"]}
        entry |= {} if is_control else {"LastModifiedTime": batch["LastModified"]}
        response = client.delete_objects(Bucket="photos", Delete={"Objects": [entry]})
        acknowledged_keys = {item["Key"] for item in response.get("Deleted", [])}
        condition = {} if is_control else {"IfMatchLastModifiedTime": single["LastModified"]}
        try:
            client.delete_object(
                Bucket="photos", Key="single", VersionId=single["VersionId"], **condition
            )
            acknowledged_keys.add("single")
        except ClientError:
            pass

        markers = client.list_object_versions(Bucket="photos").get("DeleteMarkers", [])
        marked_keys = {marker["Key"] for marker in markers}
        return not acknowledged_keys & marked_keys, (
            f"acknowledged_keys={sorted(acknowledged_keys)}, marked_keys={sorted(marked_keys)}"
        )


run_case(check_behaviour)
