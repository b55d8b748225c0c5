"""A second restore from an outdated secret must not issue a disk ID that the first one issued.

A backup is restored without storage-0, and storage-4 joins. The same backup is then restored from
the offline copy of the secret. storage-0 and the new storage-5 start first, and the others later.
--control prepares the second restore from the current secret.
"""

import time

from known_support import count_read_results, create_bodies, create_bucket
from recovery_cluster import IS_CONTROL, Cluster, print_progress, put_objects, run_case


def get_disk_ids(cluster):
    cluster_map = cluster.get_map()
    nodes = {
        node_id: node.get("descriptor", node)["name"]
        for node_id, node in cluster_map["nodes"].items()
    }
    return {nodes[str(disk["node_id"])]: disk_id for disk_id, disk in cluster_map["disks"].items()}


def find_violation():
    with Cluster() as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        put_objects(client, "photos", bodies := create_bodies("backed-up", 30))
        cluster.run_admin("backup", backup := cluster.directory / "backup")
        offline_secret = cluster.secret_file.read_bytes()
        cluster.restore_index(backup_directory=backup, storage_names=cluster.storage_names[1:])
        cluster.start_nodes("storage-4")
        time.sleep(7)
        put_objects(client, "photos", create_bodies("between", 60))
        first_disk_id = get_disk_ids(cluster)["storage-4"]
        cluster.stop_nodes(*cluster.processes)
        if not IS_CONTROL:
            cluster.secret_file.write_bytes(offline_secret)
        cluster.restore_index(backup_directory=backup, storage_names=["storage-0"])
        cluster.start_nodes("storage-5")
        second_disk_id = get_disk_ids(cluster)["storage-5"]
        cluster.start_nodes("storage-6")
        time.sleep(7)
        put_objects(client, "photos", early_bodies := create_bodies("early", 60))
        cluster.start_nodes(*cluster.storage_names[1:], "storage-4")
        time.sleep(8)
        print_progress(
            get_disk_ids(cluster),
            {name: process.poll() for name, process in cluster.processes.items()},
        )
        put_objects(client, "photos", late_bodies := create_bodies("late", 60))
        for command in (
            ("fsck", "--read-data"),
            ("release-reclamation",),
            ("reclaim",),
            ("fsck", "--read-data", "--strict"),
        ):
            result = cluster.run_admin(*command, check=False)
            print_progress(command, result.returncode, result.output[-200:])
        results = count_read_results(client, bodies | early_bodies | late_bodies)
        return first_disk_id == second_disk_id or set(results) != {"correct"}, (
            f"storage-4 got disk_id={first_disk_id}, and storage-5 disk_id={second_disk_id}; "
            f"fsck exits {result.returncode}; reads: {results}"
        )


run_case(find_violation)
