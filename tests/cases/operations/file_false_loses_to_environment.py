"""`allow_public_acls = false` in the configuration file must override
GROUPSTORE_ALLOW_PUBLIC_ACLS=true.

--control leaves the variable unset.
"""

import requests
from botocore.exceptions import ClientError

from cases import IS_CONTROL, SMALL_CLUSTER, LocalCluster, run_case


def check_precedence(directory):
    with LocalCluster(directory / "cluster", *SMALL_CLUSTER) as cluster:
        config_file = directory / "gateway.toml"
        config_file.write_text("allow_public_acls = false\n")
        environment = {} if IS_CONTROL else {"GROUPSTORE_ALLOW_PUBLIC_ACLS": "true"}
        cluster.restart_node(
            cluster.list_nodes("gateway")[0], f"--config={config_file}", environment=environment
        )
        client = cluster.create_client()
        client.create_bucket(Bucket="photos")
        try:
            client.put_object(Bucket="photos", Key="a.jpg", Body=b"photo", ACL="public-read")
            outcome = "accepted"
        except ClientError as error:
            outcome = error.response["Error"]["Code"]
        status = requests.get(f"{cluster.endpoints[0]}/photos/a.jpg", timeout=10).status_code
        return status == 403, f"PUT with public-read: {outcome}; anonymous GET: {status}"


run_case(check_precedence)
