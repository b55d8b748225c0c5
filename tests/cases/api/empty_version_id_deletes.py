"""DeleteObjects with an empty VersionId must not delete the current object."""

from api_support import BUCKET, create_cluster, get_error_code
from case import run_case


def check_behaviour(directory, is_control):
    version_id = "invalid" if is_control else ""
    with create_cluster(directory) as cluster:
        client = cluster.create_client()
        observations, is_correct = [], True
        for versioning in ("Unversioned", "Suspended", "Enabled"):
            bucket = f"{BUCKET}-{versioning.lower()}"
            client.create_bucket(Bucket=bucket)
            if versioning != "Unversioned":
                client.put_bucket_versioning(
                    Bucket=bucket, VersioningConfiguration={"Status": versioning}
                )
            client.put_object(Bucket=bucket, Key="photo", Body=b"current")
            single_code = get_error_code(
                client.delete_object, Bucket=bucket, Key="photo", VersionId=version_id
            )
            result = client.delete_objects(
                Bucket=bucket, Delete={"Objects": [{"Key": "photo", "VersionId": version_id}]}
            )
            read_code = get_error_code(client.get_object, Bucket=bucket, Key="photo")
            version_count = len(client.list_object_versions(Bucket=bucket).get("Versions", []))
            is_correct &= read_code is None
            batch_result = "Deleted" if "Deleted" in result else result["Errors"][0]["Code"]
            observations.append(
                f"{versioning}: DeleteObject={single_code}, DeleteObjects={batch_result}, "
                f"GET={read_code or 200}, {version_count=}"
            )
        return is_correct, "; ".join(observations)


run_case(check_behaviour)
