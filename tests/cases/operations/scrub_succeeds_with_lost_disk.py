"""`admin scrub` must repair all damage, or exit with 1.

One of three storage nodes is down for longer than --repair-delay. --control keeps the default
delay, so it is only down.
"""

import time

from cases import IS_CONTROL, SMALL_CLUSTER, LocalCluster, run_case


def check_scrub(directory):
    with LocalCluster(
        directory, *SMALL_CLUSTER, f"--index-args=--repair-delay={'15m' if IS_CONTROL else '2s'}"
    ) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="photos")
        for index in range(30):
            client.put_object(Bucket="photos", Key=str(index), Body=b"photo")
        cluster.stop_node(cluster.list_nodes("storage")[0])
        time.sleep(20)
        result = cluster.run_command("admin", "scrub", timeout_seconds=120)
        count = cluster.get_status()["maintenance"]["degraded_chunk_count"]
        output = (result.stdout or result.stderr).strip().splitlines()[-1]
        return (
            result.returncode == 1,
            f"exit code {result.returncode}, {output!r}; status counts {count} of 30 chunks "
            "below full redundancy",
        )


run_case(check_scrub)
