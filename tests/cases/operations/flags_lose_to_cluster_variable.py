"""`--join` and `--secret-file` must select the cluster, also if GROUPSTORE_CLUSTER names another
one.

--control leaves GROUPSTORE_CLUSTER unset.
"""

import json
import os
import subprocess

from cases import IS_CONTROL, SMALL_CLUSTER, LocalCluster, read_object, run_case

KEY = "users/42/a.jpg"


def check_selected_cluster(directory):
    with (
        LocalCluster(directory / "exported", *SMALL_CLUSTER, base_port=17500) as exported,
        LocalCluster(directory / "named", *SMALL_CLUSTER, base_port=17600) as named,
    ):
        for cluster in (exported, named):
            cluster.create_client().create_bucket(Bucket="photos")
            cluster.create_client().put_object(Bucket="photos", Key=KEY, Body=b"photo")
        command = [named.binary, "admin", "erase", "photos/users/42/"]
        command += ["--join", ",".join(node["rpc_address"] for node in named.list_nodes("index"))]
        command += ["--secret-file", named.manifest["secret_file"]]
        variables = {} if IS_CONTROL else {"GROUPSTORE_CLUSTER": str(exported.manifest_file)}
        result = subprocess.run(
            command, env=os.environ | variables, capture_output=True, text=True, timeout=120
        )
        state = json.loads(result.stdout)["state"] if result.returncode == 0 else None
        in_exported, in_named = (
            read_object(cluster.create_client(), "photos", KEY) for cluster in (exported, named)
        )
        is_correct = in_exported == b"photo" and (state is None or in_named == "NoSuchKey")
        return (
            is_correct,
            f"state={state}; cluster of --join: {in_named!r}; other cluster: {in_exported!r}",
        )


run_case(check_selected_cluster)
