"""A `cluster init` that is refused, because the cluster is initialized, must change nothing.

The cluster has 8 shards, and the repeated command omits --shards (default 32). With
--more-replicas, the cluster has five index nodes and three replicas, and the repeated command has
--index-replicas=5. --control repeats the original settings.
"""

import sys
import time

from cases import IS_CONTROL, LocalCluster, is_ready, run_case

ADDS_REPLICAS = "--more-replicas" in sys.argv
SETTINGS = (
    ["--shards=8"] if IS_CONTROL else ["--shards=8", "--index-replicas=5"] if ADDS_REPLICAS else []
)


def check_repeated_init(directory):
    with LocalCluster(
        directory,
        "--storage-nodes=3",
        "--gateways=1",
        "--shards=8",
        f"--index-nodes={5 if ADDS_REPLICAS else 3}",
    ) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="users/42/a.jpg", Body=b"photo")
        arguments = [
            "cluster",
            "init",
            "--secret-file",
            cluster.manifest["secret_file"],
            f"--credential-file={directory}/root.json",
        ]
        arguments += [
            "--index-nodes",
            ",".join(node["rpc_address"] for node in cluster.list_nodes("index")),
        ]
        result = cluster.run_command(*arguments, *SETTINGS)
        assert result.returncode != 0, "the second init was accepted"
    with LocalCluster(directory) as cluster:
        time.sleep(20)
        erase = cluster.run_command("admin", "erase", "photos/users/42/")
        reclaim = cluster.run_command("admin", "reclaim")
        status, readiness = (
            cluster.get_status(),
            [is_ready(node) for node in cluster.list_nodes("index")],
        )
        is_correct = (len(status["groups"]), erase.returncode, reclaim.returncode) == (
            9,
            0,
            0,
        ) and all(readiness)
        return is_correct, (
            f"init: {result.stderr.strip()!r}; after a restart of all nodes: "
            f"{len(status['groups'])} Raft groups, {status['health']} "
            f"{status['problems'][:1]}; index /readyz: {readiness}; exit codes of erase and "
            f"reclaim: {erase.returncode}, {reclaim.returncode}"
        )


run_case(check_repeated_init)
