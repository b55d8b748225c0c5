"""`encrypt-objects` must refuse until the latest backup holds the current data key, also after that
backup was restored. Otherwise a second restore of it lists objects that cannot be read.

--control leaves the first restore out.
"""

import os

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


def find_violation():
    with Cluster() as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        bodies = {f"key-{number}": os.urandom(30_000) for number in range(40)}
        put_objects(client, "photos", bodies)
        backup_directory = cluster.directory / "backup"
        cluster.run_admin("backup", backup_directory)
        if not IS_CONTROL:
            cluster.restore_index(backup_directory=backup_directory)
            cluster.run_admin("release-reclamation")
            wait_until(lambda: cluster.get_status()["health"] == "healthy")
        cluster.run_admin("rotate-data-key")
        result = cluster.run_admin("encrypt-objects", "--rekey", check=False)
        print_progress(f"encrypt-objects exits with {result.returncode}: {result.output}")
        cluster.restore_index(backup_directory=backup_directory)
        cluster.run_admin("fsck", check=False)
        results = read_objects(client, "photos", bodies)
        lost_count = sum(results[key] != body for key, body in bodies.items())
        return lost_count > 0 or result.returncode == 0, (
            f"encrypt-objects exited with {result.returncode}; after a restore of the latest "
            "backup, "
            f"{lost_count} of {len(bodies)} unchanged objects are unreadable"
        )


run_case(find_violation)
