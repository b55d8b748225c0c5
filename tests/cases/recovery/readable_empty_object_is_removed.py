"""`remove-unreadable` must keep an empty object that a GET serves.

Three of six disks are lost, and the operator removes the unreadable objects.
--backup instead overwrites the empty objects, and restores an older backup.
--control loses no disk.
"""

import sys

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
    with Cluster(storage_count=6) as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        bodies = {f"directory-{number}/": b"" for number in range(300)}
        put_objects(client, "photos", bodies)
        if "--backup" in sys.argv:
            cluster.run_admin("backup", cluster.directory / "backup")
            put_objects(client, "photos", bodies)
            cluster.run_admin("reclaim")
            cluster.restore_index(backup_directory=cluster.directory / "backup")
        elif not IS_CONTROL:
            names = cluster.storage_names[:3]
            cluster.destroy_nodes(*names)
            cluster.start_nodes(*names)
        assert read_objects(client, "photos", bodies) == bodies
        print_progress("fsck:", cluster.run_admin("fsck", check=False).output[:300])

        def remove_objects():
            result = cluster.run_admin("remove-unreadable", "--accept-data-loss", check=False)
            print_progress(result.output[-200:])
            return result.returncode == 0

        wait_until(remove_objects, 20)
        lost_count = sum(body != b"" for body in read_objects(client, "photos", bodies).values())
        return lost_count > 0, f"{lost_count} of {len(bodies)} readable empty objects were removed"


run_case(find_violation)
