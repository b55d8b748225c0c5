"""Under concurrent DeleteObjects, a gateway must keep to its memory budget and answer within 2 s.

500 clients delete 1,000 keys per request, and wait 1 s after a refusal. The control has 8 clients.
With at least 3 cores, the gateway has one to itself, and so do the clients.
"""

import os

from load import (
    Background,
    Client,
    create_key,
    format_cpu_usage,
    format_timeline,
    probe_photos,
    read_access_log,
    read_cpu_ticks,
    read_memory_mib,
    run_case,
    run_closed_loop,
    separate_cores,
    start_cluster,
    summarize_samples,
)
from support import create_md5_header

BUDGET_MIB = 1024
CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", "500"))


def check_case(is_control):
    gateway_arguments = (
        f"--gateway-args=--memory-budget {BUDGET_MIB}MiB --access-log {{tmp}}/access.log"
    )
    with start_cluster("--gateways=1", "--sync-latency-ms=2..10", gateway_arguments) as cluster:
        credentials, photo_credentials = (
            create_key(cluster, "cleanup"),
            create_key(cluster, "photos"),
        )
        client_cores = separate_cores(cluster)
        client_count = 8 if is_control else CLIENT_COUNT

        def create_targets(index):
            return "".join(f"<Object><Key>{index}/{key}</Key></Object>" for key in range(1000))

        bodies = [
            f"<Delete><Quiet>true</Quiet>{create_targets(index)}</Delete>".encode()
            for index in range(client_count)
        ]

        async def delete_objects():
            client = Client(cluster.endpoints[0], credentials)

            def send_batch(index):
                return client.send_request(
                    "POST", "/photos?delete=", bodies[index], create_md5_header(bodies[index])
                )

            return await run_closed_loop(client_count, 20, send_batch, ramp_seconds=2)

        ticks = read_cpu_ticks()
        probe = Background(
            probe_photos, cluster.endpoints, photo_credentials, 4, 20, cores=client_cores
        )
        deletions = Background(delete_objects, cores=client_cores).get_result()
        probes = probe.get_result()
        for name, samples in ({"delete": deletions} | probes).items():
            print(f"{name}:", summarize_samples(samples), format_timeline(samples))
        peak_mib = read_memory_mib(cluster.list_nodes("gateway")[0])
        logged_seconds = max(line["duration_us"] for line in read_access_log(cluster)) / 1e6
        print(format_cpu_usage(ticks))
    late_count = sum(sample.latency > 2 for sample in deletions + probes["put"])
    return peak_mib > BUDGET_MIB or logged_seconds > 2, (
        f"peak resident memory {peak_mib} MiB with a budget of {BUDGET_MIB} MiB; "
        f"{late_count} answers took over 2 s; "
        f"the longest in the gateway's own access log took {logged_seconds:.1f} s"
    )


run_case(check_case)
