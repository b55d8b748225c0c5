"""`encrypt-objects` must refuse while the only backup lacks the current key, also if 0.3.0 took it.

tests/fixtures/upgrade_fixture.py wrote the objects and the backup.
"""

import collections
import shutil
import signal
import time

from support import extract_fixture, wait_until

from cases import LocalCluster, is_ready, read_object, run_case

KEYS = [str(index) for index in range(10)]


def restore_backup(cluster, backup_directory):
    for node in reversed(cluster.manifest["nodes"]):
        cluster.stop_node(node, signal.SIGTERM)
    secret = ("--secret-file", cluster.manifest["secret_file"])
    cluster.run_checked("admin", "prepare-restore", *secret)
    for node in cluster.list_nodes("index"):
        shutil.rmtree(node["data_directory"])
    for node in cluster.list_nodes("index") + cluster.list_nodes("storage"):
        cluster.start_node(node)
    time.sleep(3)
    addresses = ",".join(node["rpc_address"] for node in cluster.list_nodes("index"))
    cluster.run_checked(
        "admin",
        "restore",
        str(backup_directory),
        "--index-nodes",
        addresses,
        "--accept-data-loss",
        *secret,
    )
    cluster.start_node(cluster.list_nodes("gateway")[0])
    wait_until(lambda: all(map(is_ready, cluster.manifest["nodes"])))
    cluster.run_command("admin", "fsck")


def check_backup(directory):
    with LocalCluster(extract_fixture("format-3-upgrade.tar.xz", directory)) as cluster:
        cluster.run_checked("admin", "rotate-data-key")
        exit_code = cluster.run_command("admin", "encrypt-objects", "--rekey").returncode
        restore_backup(cluster, cluster.directory / "backup")
        results = collections.Counter(
            read_object(cluster.create_client(), "photos", key) for key in KEYS
        )
        return (
            set(results) == {b"photo"},
            f"encrypt-objects: exit code {exit_code}; GETs after restoring the only backup: "
            f"{dict(results)}",
        )


run_case(check_backup)
