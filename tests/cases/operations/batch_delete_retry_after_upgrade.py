"""A DeleteObjects that succeeded before an upgrade must change nothing when it is resent afterward.

tests/fixtures/upgrade_fixture.py sent it to 0.2.0, and then uploaded the key again.
"""

from support import create_md5_header, extract_fixture

from cases import LocalCluster, read_object, run_case


def delete_objects(cluster):
    body = b"<Delete><Object><Key>a.jpg</Key><VersionId>null</VersionId></Object></Delete>"
    status, _, document = cluster.send_request(
        "POST", "/photos?delete=", body, create_md5_header(body) | {"Idempotency-Key": "request-1"}
    )
    return status, b"<Deleted>" in document


def check_retry(directory):
    cluster_directory = extract_fixture("format-2-upgrade.tar.xz", directory)
    with LocalCluster(cluster_directory) as cluster:
        cluster.wait_until_healthy()
        assert read_object(cluster.create_client(), "photos", "a.jpg") == b"newer"
        response = delete_objects(cluster)
        body = read_object(cluster.create_client(), "photos", "a.jpg")
        return (
            body == b"newer",
            f"the retry got (status, is_deleted)={response}; GET of the newer write: {body!r}",
        )


run_case(check_retry)
