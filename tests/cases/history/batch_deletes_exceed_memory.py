"""Concurrent DeleteObjects requests must keep a gateway within its --memory-budget.

400 clients delete 1,000 keys per request for 8 seconds. --control names one key per request.
"""

import collections
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from case import run_case
from support import create_md5_header

BUDGET_MIB, CLIENT_COUNT = 256, 400


def check_behaviour(cluster, is_control):
    cluster.create_client(retries={"total_max_attempts": 5}).create_bucket(Bucket="photos")
    end_time, latencies_by_status = time.monotonic() + 8, collections.defaultdict(list)

    def delete_batches(client_index):
        entries = "".join(
            f"<Object><Key>{client_index}/{index}</Key></Object>"
            for index in range(1 if is_control else 1000)
        )
        body = f"<Delete><Quiet>true</Quiet>{entries}</Delete>".encode()
        while (start := time.monotonic()) < end_time:
            status = cluster.send_request("POST", "/photos?delete", body, create_md5_header(body))[
                0
            ]
            latencies_by_status[status].append(time.monotonic() - start)
            time.sleep(0 if status == 200 else 1)

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(delete_batches, range(CLIENT_COUNT)))
    process_status = Path(f"/proc/{cluster.list_nodes('gateway')[0]['pid']}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", process_status)[1]) >> 10
    summary = {
        status: f"{len(latencies)} within {max(latencies):.1f} s"
        for status, latencies in latencies_by_status.items()
    }
    return (
        peak_mib <= BUDGET_MIB,
        f"peak_resident_mib={peak_mib} budget_mib={BUDGET_MIB} responses={summary}",
    )


run_case(
    check_behaviour,
    "--gateways=1",
    "--sync-latency-ms=2..10",
    f"--gateway-args=--memory-budget={BUDGET_MIB}MiB",
)
