"""`encrypt-objects` must not rewrite objects under a key that the latest backup lacks.

`rotate-data-key` runs while `encrypt-objects --rekey` does. --control runs it afterward.
"""

import json
import os
import subprocess

from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    print_progress,
    put_objects,
    read_objects,
    retry_request,
    run_case,
    wait_until,
)


def has_rewritten_chunk(cluster):
    report = json.loads(cluster.run_admin("encrypt-objects", "--dry-run").output)
    return report["current_key_chunk_count"] > 0


def find_violation():
    latency = {"sync_latency_ms": "10"}
    with Cluster(role_keys={"storage": latency, "index": latency}) as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        bodies = {f"photo-{number}": os.urandom(2000) for number in range(400)}
        put_objects(client, "photos", bodies)
        cluster.run_admin("rotate-data-key")
        backup_directory = cluster.directory / "backup"
        cluster.run_admin("backup", backup_directory)
        command = [cluster.binary, "admin", "encrypt-objects", "--rekey", "--concurrency=1"]
        with subprocess.Popen(["timeout", "200", *command], env=cluster.get_environment()) as rekey:
            wait_until(lambda: has_rewritten_chunk(cluster))
            assert rekey.poll() is None, "encrypt-objects ended before the rotation"
            if IS_CONTROL:
                rekey.wait()
            cluster.run_admin("rotate-data-key", check=False)
        cluster.restore_index(backup_directory=backup_directory)
        print_progress(cluster.run_admin("fsck", check=False).output[-300:])
        results = read_objects(client, "photos", bodies)
        lost_count = sum(results[key] != body for key, body in bodies.items())
        return lost_count > 0, (
            f"encrypt-objects exits {rekey.returncode}; "
            f"{lost_count} unchanged objects are unreadable after a restore of the latest backup"
        )


run_case(find_violation)
