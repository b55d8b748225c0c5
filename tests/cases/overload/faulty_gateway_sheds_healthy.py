"""A gateway with a slow network link must not make a healthy gateway refuse uploads.

The disks can take about 530 PUT/s. The healthy gateway gets a burst of 250 PUTs each second. The
other gets 250 PUT/s, and its link to the cluster carries about 50. The control leaves it idle.
With `--pause` its link is intact, and it is stopped for 90% of the time, as under a CPU quota.
"""

import asyncio
import os
import signal
import subprocess
import sys
import time

from load import (
    Background,
    Client,
    format_timeline,
    read_metrics,
    run_admin,
    run_case,
    run_open_loop,
    start_cluster,
    summarize_samples,
)
from support import wait_until

DURATION_SECONDS, BURST_COUNT, GROUP_ID = 24, 250, 20999


def throttle_link(cluster, node):
    """Restarts `node` under GROUP_ID, and shapes what that group sends to 60 Mbit/s."""
    cluster.stop_node(node)
    process = subprocess.Popen(node["command"], stderr=subprocess.DEVNULL, group=GROUP_ID)
    cluster.restarted_processes.append(process)
    wait_until(lambda: node["name"] in str(cluster.get_status()["nodes"]))
    time.sleep(4)
    port = cluster.endpoints[1].rpartition(":")[2]
    rule = f"meta skgid {GROUP_ID} tcp sport != {port} meta length > 1000 meta priority set 1:1"
    chain = f"chain output {{\ntype filter hook output priority 0;\n{rule}\n}}"
    subprocess.run(["nft", "-f", "-"], input=f"table inet t {{\n{chain}\n}}\n".encode(), check=True)
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 100mbit burst 128k quantum 65536",
    ):
        subprocess.run(["tc", *command.split()], check=True)


async def pause_repeatedly(pid):
    for _ in range(DURATION_SECONDS * 2):
        os.kill(pid, signal.SIGSTOP)
        await asyncio.sleep(0.45)
        os.kill(pid, signal.SIGCONT)
        await asyncio.sleep(0.05)


def check_case(is_control):
    with start_cluster("--sync-latency-ms=2..10", "--gateway-args=--memory-budget 2GiB") as cluster:
        for node in cluster.list_nodes("storage"):
            run_admin(cluster, "set-disk-bandwidth", "12MB", "--node", node["name"])
        gateways = cluster.list_nodes("gateway")
        if "--pause" in sys.argv:
            pauses = Background(pause_repeatedly, gateways[1]["pid"])
        else:
            throttle_link(cluster, gateways[1])

        async def upload_photos(endpoint, rate, burst_count):
            client = Client(endpoint, cluster.credentials)

            async def upload_burst(_):
                paths = [f"/photos/{os.urandom(8).hex()}" for _ in range(burst_count)]
                return await asyncio.gather(
                    *(client.send_request("PUT", p, 100_000) for p in paths)
                )

            bursts = await run_open_loop(rate, DURATION_SECONDS, upload_burst)
            return [sample for burst in bursts for sample in burst]

        healthy = Background(upload_photos, cluster.endpoints[0], 1, BURST_COUNT)
        faulty = Background(upload_photos, cluster.endpoints[1], 1 if is_control else 250, 1)
        time.sleep(DURATION_SECONDS - 4)
        print([read_metrics(node, "upload_limit|upload_target") for node in gateways])
        results = [healthy.get_result(), faulty.get_result()]
        if "--pause" in sys.argv:
            pauses.get_result()
        for samples in results:
            print(format_timeline(samples), summarize_samples(samples), sep="\n")
    samples = results[0][8 * BURST_COUNT :]
    refusal_count = sum(sample.status != 200 for sample in samples)
    return refusal_count > 50, f"the healthy gateway refused {refusal_count} of {len(samples)} PUTs"


run_case(check_case)
