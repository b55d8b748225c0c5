"""A revoked key must not read, overwrite or delete through a gateway that has lost the controller.

The gateway loses only its route to the controller's leader. It runs under its own
group ID, which an nft rule matches. --control cuts no route.
"""

import json
import os
import subprocess
import time
import urllib.request

from botocore.exceptions import BotoCoreError, ClientError
from known_support import count_read_results, create_bodies, create_bucket, describe_status
from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    get_error_code,
    map_concurrently,
    print_progress,
    put_objects,
    run_case,
)

GATEWAY_GROUP_ID = 54321


def find_controller_leader(cluster):
    return cluster.get_status()["groups"][0]["leader"]


def find_violation():
    with Cluster(shard_count=8) as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        bodies = create_bodies("photo", 24, 100)
        put_objects(client, "photos", bodies)
        credential = json.loads(
            cluster.run_admin("create-key", "leaked", "--read=photos", "--write=photos").stdout
        )
        original_group_id = os.getgid()
        os.setgid(GATEWAY_GROUP_ID)
        cluster.spawn_nodes("gateway-1")
        os.setgid(original_group_id)
        leaked_client = cluster.create_client("gateway-1", credential)
        assert count_read_results(leaked_client, bodies) == {"correct": 24}
        time.sleep(10)
        leader = find_controller_leader(cluster)
        if not IS_CONTROL:
            port = cluster.get_address(leader).rpartition(":")[2]
            rule = f"meta skgid {GATEWAY_GROUP_ID} tcp dport {port} drop"
            chain = f"chain output {{ type filter hook output priority 0; {rule}; }}"
            table = f"table inet partition {{ {chain}; }}"
            subprocess.run(["nft", table], check=True)
        cluster.run_admin("revoke-key", credential["access_key"])
        time.sleep(45)
        assert find_controller_leader(cluster) == leader
        error_codes = set()

        def count_successes(send_request, **options):
            def try_request(key):
                try:
                    return send_request(Bucket="photos", Key=key, **options)
                except (BotoCoreError, ClientError) as error:
                    error_codes.add(get_error_code(error))

            return sum(map(bool, map_concurrently(try_request, bodies, 24)))

        try:
            readiness = urllib.request.urlopen(
                f"http://{cluster.get_address('gateway-1', 'metrics')}/readyz"
            ).status
        except urllib.error.HTTPError as error:
            readiness = error.code
        print_progress(describe_status(cluster))
        counts = {
            "GET": count_successes(leaked_client.get_object),
            "PUT": count_successes(leaked_client.put_object, Body=b"defaced"),
            "DELETE": count_successes(leaked_client.delete_object),
        }
        return any(counts.values()), (
            f"45 s after revoke-key, successes of 24: {counts}; errors: "
            f"{sorted(error_codes)}; /readyz is {readiness}; "
            f"the owner reads {count_read_results(client, bodies)}"
        )


run_case(find_violation)
