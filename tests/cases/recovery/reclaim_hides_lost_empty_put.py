"""`list-lost-writes` must name a lost empty PUT although `reclaim` ran before the loss.

--control leaves out `reclaim`.
"""

from recovery_cluster import IS_CONTROL, Cluster, put_objects, retry_request, run_case


def find_violation():
    with Cluster() as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        cluster.run_admin("backup", cluster.directory / "backup")
        bodies = {f"key-{number}": b"x" * (number % 2) for number in range(20)}
        put_objects(client, "photos", bodies)
        if not IS_CONTROL:
            cluster.run_admin("reclaim")
        cluster.restore_index(backup_directory=cluster.directory / "backup")
        listed_keys = cluster.list_lost_keys("list-lost-writes --since 2020-01-01T00:00:00Z")
        sizes = [len(bodies[key]) for key in bodies.keys() - listed_keys]
        return bool(sizes), f"{len(sizes)} of {len(bodies)} lost PUTs are omitted; sizes={sizes}"


run_case(find_violation)
