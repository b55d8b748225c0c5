"""A recovery that undoes a DeleteBucket in the controller, but not in every shard, must leave a
bucket that either works or can be deleted and created again.

With --archive, a storage node pauses 2.7 s before the index is lost and restored from the archive.
By default, the controller is recovered from a replica that was down during the DeleteBucket.
--control leaves the pause, or the earlier stop of that replica, out.
"""

import collections
import signal
import sys
import time

from botocore.exceptions import ClientError
from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    get_error_code,
    map_concurrently,
    print_progress,
    retry_request,
    run_case,
    wait_until,
)


def get_outcome(send_request):
    try:
        retry_request(send_request, 10)
        return "OK"
    except ClientError as error:
        return get_error_code(error)


def restore_archive(cluster, client):
    wait_until(lambda: any(cluster.directory.glob("storage-*/index-0000-changes-*")))
    holder = sorted(cluster.directory.glob("storage-*/index-0000-changes-*"))[-1].parent.name
    # The shards are archived at each whole second.
    time.sleep(1.6 - time.time() % 1)
    if not IS_CONTROL:
        cluster.signal_nodes(signal.SIGSTOP, holder)
    time.sleep(0.3)
    client.create_bucket(Bucket="other")
    time.sleep(0.3)
    client.delete_bucket(Bucket="photos")
    time.sleep(2.4)
    cluster.restore_index()


def recover_quorum(cluster, client):
    survivor, *lost_names = sorted(cluster.list_voters()[0])
    if not IS_CONTROL:
        cluster.stop_nodes(survivor, signal_number=signal.SIGTERM)
    retry_request(lambda: client.delete_bucket(Bucket="photos"))
    time.sleep(1)
    cluster.destroy_nodes(*lost_names)
    if not IS_CONTROL:
        cluster.spawn_nodes(survivor)
    time.sleep(6)
    cluster.run_recovery("recover-quorum", "--ignore-archive")
    cluster.run_recovery("declare-intact", check=False)
    cluster.start_nodes(*lost_names)


def find_violation():
    is_quorum_case = "--archive" not in sys.argv
    with Cluster(index_count=5 if is_quorum_case else 3, storage_count=3) as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        time.sleep(5)
        (recover_quorum if is_quorum_case else restore_archive)(cluster, client)
        cluster.run_admin("fsck")
        cluster.run_admin("release-reclamation")
        time.sleep(30)

        def list_buckets():
            return [bucket["Name"] for bucket in client.list_buckets()["Buckets"]]

        print_progress("ListBuckets:", list_buckets())
        deletion = get_outcome(lambda: client.delete_bucket(Bucket="photos"))
        is_listed = "photos" in list_buckets()
        creation = get_outcome(lambda: client.create_bucket(Bucket="photos"))
        puts = collections.Counter(
            map_concurrently(
                lambda number: get_outcome(
                    lambda: client.put_object(Bucket="photos", Key=f"key-{number}", Body=b"x")
                ),
                range(40),
            )
        )
        listing = get_outcome(lambda: client.list_objects_v2(Bucket="photos"))
        return is_listed or listing != "OK" or set(puts) != {"OK"}, (
            f"DeleteBucket={deletion}, still in ListBuckets={is_listed}, CreateBucket={creation}, "
            f"PutObject={dict(puts)}, ListObjectsV2={listing}, "
            f"health={cluster.get_status()['health']}"
        )


run_case(find_violation)
