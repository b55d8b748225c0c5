"""An access key that uses under a quarter of what the busiest one does must not be shed.

One key sends 30 PUTs of 200 KB per second. Another has 40 clients that send 8 MiB each, the part
size of `aws s3 cp`, and so uses over ten times the bytes and slots. The control has 4 such clients.
With PHOTO_RATE=2 UPLOAD_MIB=64, the first key also has only a tenth of the requests.
"""

import os

from load import (
    Background,
    Client,
    create_key,
    format_cpu_usage,
    format_timeline,
    probe_photos,
    read_cpu_ticks,
    run_admin,
    run_case,
    run_closed_loop,
    start_cluster,
    summarize_samples,
)
from support import MIB

CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", "40"))
UPLOAD_SIZE = int(os.environ.get("UPLOAD_MIB", "8")) * MIB
PHOTO_RATE = float(os.environ.get("PHOTO_RATE", "30"))


def check_case(is_control):
    with start_cluster(
        "--gateways=1", "--sync-latency-ms=2..10", "--gateway-args=--memory-budget 16GiB"
    ) as cluster:
        for node in cluster.list_nodes("storage"):
            run_admin(cluster, "set-disk-bandwidth", "25MB", "--node", node["name"])
        credentials, photo_credentials = (
            create_key(cluster, "backup"),
            create_key(cluster, "photos"),
        )

        async def upload_objects():
            client = Client(cluster.endpoints[0], credentials)

            def upload_object(_):
                return client.send_request("PUT", f"/photos/{os.urandom(8).hex()}", UPLOAD_SIZE)

            return await run_closed_loop(
                4 if is_control else CLIENT_COUNT, 20, upload_object, ramp_seconds=2
            )

        ticks = read_cpu_ticks()
        probe = Background(probe_photos, cluster.endpoints, photo_credentials, PHOTO_RATE, 20)
        uploads, puts = Background(upload_objects).get_result(), probe.get_result()["put"]
        print("large:", summarize_samples(uploads), format_timeline(uploads))
        print("photos:", summarize_samples(puts), format_timeline(puts), format_cpu_usage(ticks))
    byte_fraction = (
        len(puts) * 200_000 / sum(sample.sent for sample in uploads if sample.status == 200)
    )
    refused_count, large_refused_count = (
        sum(sample.status != 200 for sample in samples) for samples in (puts, uploads)
    )
    return refused_count > 0 and byte_fraction < 0.25, (
        f"the key that offered {byte_fraction:.0%} of the bytes that the busiest one stored "
        f"had {refused_count} of "
        f"{len(puts)} PUTs refused; the busiest had {large_refused_count} of {len(uploads)}"
    )


run_case(check_case)
