"""A scrub must repair the mirror's damage in every group, also after a part that cannot be read.

One bit is flipped in a part of each shard's mirror. The reads of one part of the controller's
fail: a symbolic link to itself stands for an I/O error. --control has only the flipped bits.
"""

import time

from known_support import create_bodies, create_bucket, create_mirror
from recovery_cluster import IS_CONTROL, Cluster, print_progress, put_objects, run_case


def find_violation():
    with Cluster(shard_count=12) as cluster:
        mirror = create_mirror(cluster)
        cluster.role_keys["index"] = {"archive_mirror": str(mirror)}
        client = cluster.create_cluster()
        create_bucket(client)
        put_objects(client, "photos", create_bodies("photo", 200, 100))
        time.sleep(12)
        directories = sorted(
            (mirror / "index-archive").iterdir(), key=lambda path: (len(path.name), path.name)
        )
        paths = [
            max(directory.iterdir(), key=lambda path: path.stat().st_size)
            for directory in directories
        ]
        damaged_contents = {}
        for path in paths[1:]:
            damaged_contents[path] = content = bytearray(path.read_bytes())
            content[len(content) // 2] ^= 1
            path.write_bytes(content)
        if not IS_CONTROL:
            paths[0].unlink()
            paths[0].symlink_to(paths[0].name)
        for _ in range(2):
            scrub = cluster.run_admin("scrub", check=False)
            print_progress(scrub.output[-400:])
            time.sleep(8)
        damaged = [
            path.parent.name
            for path in damaged_contents
            if path.exists() and path.read_bytes() == damaged_contents[path]
        ]
        return bool(damaged), (
            f"after two scrubs (exit {scrub.returncode}), the flipped bits remain in {damaged}; "
            f"the unreadable part remains: {paths[0].is_symlink()}"
        )


run_case(find_violation)
