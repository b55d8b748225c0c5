"""`undelete` must leave a key that did not exist at --at as it is, also if 0.3.0 wrote it.

tests/fixtures/upgrade_fixture.py ran: PUT, suspend, DELETE, time T, PUT, enable.
"""

from case import run_case
from support import Cluster, extract_fixture


def check_undelete(directory, _is_control):
    with Cluster(extract_fixture("format-3-upgrade.tar.xz", directory)) as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 5})
        photo = {"Bucket": "albums", "Key": "photo"}
        assert client.get_object(**photo)["Body"].read() == b"current"
        timestamp = (cluster.directory / "absent-at.txt").read_text()
        result = cluster.run_command("admin", "undelete", "albums/photo", "--at", timestamp)
        body = client.get_object(**photo)["Body"].read()
        return body == b"current", f"undelete: exit_code={result.returncode}; a GET returns {body}"


run_case(check_undelete)
