"""`undelete` must restore the version that was current at --at, however often it was deleted and
recovered.

A key is deleted and recovered, by removing its marker, 17 times. --control does that 10 times.
"""

import time

from known_support import create_bucket
from recovery_cluster import IS_CONTROL, Cluster, put_objects, read_object, run_case


def find_violation():
    with Cluster() as cluster:
        client = cluster.create_cluster()
        create_bucket(client, is_versioned=True)
        put_objects(client, "photos", {"photo": b"photo"})
        target = {"Bucket": "photos", "Key": "photo"}
        for number in range(10 if IS_CONTROL else 17):
            marker_id = client.delete_object(**target)["VersionId"]
            time.sleep(0.05)
            client.delete_object(**target, VersionId=marker_id)
            time.sleep(0.05)
            if number == 0:
                time.sleep(2)
                timestamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
                assert read_object(client, "photos", "photo") == b"photo"
                time.sleep(2)
        client.delete_object(**target)
        output = cluster.run_admin("undelete", "photos/photo", "--at", timestamp).output
        result = read_object(client, "photos", "photo")
        return result != b"photo", f"undelete exits 0 with {output}; a GET returns {result}"


run_case(find_violation)
