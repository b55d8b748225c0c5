"""`list-lost-writes` must name every PUT that a restore has lost, also one with an empty body.

--control writes bodies of one byte.
"""

import time

from recovery_cluster import IS_CONTROL, Cluster, put_objects, read_objects, retry_request, run_case


def find_violation():
    with Cluster() as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        put_objects(client, "photos", {f"key-{number}": b"old" for number in range(5)})
        time.sleep(7)
        bodies = {f"key-{number}": b"x" if IS_CONTROL else b"" for number in range(10)}
        # The shards are archived at each whole second.
        time.sleep(1.2 - time.time() % 1)
        put_objects(client, "photos", bodies)
        output = cluster.restore_index()
        cluster.run_admin("fsck")
        lost_keys = {
            key
            for key, body in read_objects(client, "photos", bodies).items()
            if body != bodies[key]
        }
        assert lost_keys, "the restore has lost no PUT"
        listed_keys = cluster.list_lost_keys(output)
        return not lost_keys <= listed_keys, (
            f"{len(lost_keys)} acknowledged PUTs are lost, and list-lost-writes names "
            f"{len(lost_keys & listed_keys)}"
        )


run_case(find_violation)
