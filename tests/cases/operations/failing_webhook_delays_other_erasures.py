"""An erasure's removal must start at once, also while 24 erasures of another bucket wait for a
failing webhook.

--control has a working webhook.
"""

import time

from cases import IS_CONTROL, SMALL_CLUSTER, LocalCluster, Webhook, read_object, run_case


def check_removal(directory):
    with LocalCluster(directory, *SMALL_CLUSTER) as cluster:
        client, webhook = cluster.create_client(), Webhook(200 if IS_CONTROL else 503)
        for bucket in ("photos", "other"):
            client.create_bucket(Bucket=bucket)
        cluster.run_checked("admin", "create-target", "worker", "--webhook", webhook.url)
        webhook.subscribe_bucket(client, "photos")
        for index, bucket in enumerate(["photos"] * 24 + ["other"]):
            client.put_object(Bucket=bucket, Key=f"users/{index}/a.jpg", Body=b"photo")
            cluster.run_checked("admin", "erase", f"{bucket}/users/{index}/", "--no-wait")
        time.sleep(40)
        body, erasures = (
            read_object(client, "other", "users/24/a.jpg"),
            cluster.get_status()["erasures"],
        )
        return (
            body == "NoSuchKey",
            f"GET in the other bucket after 40 s: {body!r}; "
            f"removing_count={erasures['removing_count']}, blockers={erasures['blockers']}",
        )


run_case(check_removal)
