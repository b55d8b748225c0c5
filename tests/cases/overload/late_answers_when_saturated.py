"""Every answer must arrive within 2 s, also when the offered load saturates the gateway's core.

Needs 4 cores: one each for the gateway, the other nodes, `groupstore bench`, and an independent
probe. The probe's requests are matched with the access log, which splits their time into before, in
and after the gateway's handler. The control offers 50 PUT/s. BENCH_FLAGS, SCHEME and RATE change
the load.
"""

import datetime
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

from load import (
    ALL_CORES,
    Background,
    Client,
    create_certificate,
    create_key,
    format_cpu_usage,
    pin_node,
    probe_health,
    read_access_log,
    read_cpu_ticks,
    read_metrics,
    run_case,
    run_open_loop,
    start_cluster,
    summarize_samples,
)

RATE = os.environ.get("RATE", "1000")
BENCH_FLAGS = (
    os.environ.get("BENCH_FLAGS", "--connections=1000 --size=3MB --retries=2")
    .replace("+", " ")
    .split()
)
DURATION_SECONDS = 15


def check_case(is_control):
    assert len(ALL_CORES) >= 4, "needs 4 cores"
    directory = tempfile.TemporaryDirectory()
    tls_flags, tls_context = (
        ("", None) if os.environ.get("SCHEME") == "http" else create_certificate(directory.name)
    )
    gateway_arguments = (
        f"--gateway-args=--memory-budget 4GiB --threads 1 --access-log {{tmp}}/access.log "
        f"{tls_flags}"
    )
    with start_cluster("--gateways=1", "--sync-latency-ms=2..10", gateway_arguments) as cluster:
        middle = len(ALL_CORES) // 2
        for node in cluster.manifest["nodes"]:
            pin_node(node, ALL_CORES[:1] if node["role"] == "gateway" else ALL_CORES[1:middle])
        os.sched_setaffinity(0, ALL_CORES[-1:])
        credentials = create_key(cluster, "probe")

        async def probe_gateway(name):
            key_credentials = cluster.credentials if name == "busy-key" else credentials
            client = Client(
                cluster.endpoints[0], key_credentials, tls_context, keeps_alive=name == "reused"
            )
            samples = {}

            async def run_cycle(index):
                key = f"{name}-{index}"
                samples["PUT", key] = await client.send_request("PUT", f"/photos/{key}", 200_000)
                if samples["PUT", key].status == 200:
                    samples["GET", key] = await client.send_request("GET", f"/photos/{key}")

            await run_open_loop(5, DURATION_SECONDS, run_cycle)
            return samples

        command = [
            "taskset",
            "-c",
            ",".join(map(str, ALL_CORES[middle:-1])),
            cluster.binary,
            "bench",
            "--bucket=photos",
        ]
        command += [
            f"--cluster={cluster.manifest_file}",
            f"--rate={50 if is_control else RATE}",
            "--warmup-seconds=0",
        ]
        command += [
            f"--duration-seconds={DURATION_SECONDS}",
            "--max-send-delay-ms=50",
            *BENCH_FLAGS,
        ]
        ticks, clock_offset = read_cpu_ticks(), time.time() - time.monotonic()
        probes = {name: Background(probe_gateway, name) for name in ("reused", "new", "busy-key")}
        health = Background(probe_health, cluster.manifest["nodes"], DURATION_SECONDS)
        bench = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        try:
            queue_lengths, tcp_memory_mib = [], []
            for _ in range(DURATION_SECONDS):
                time.sleep(1)
                listener = subprocess.check_output(
                    ["ss", "-Hltn", f"sport = :{cluster.base_port}"], text=True
                )
                queue_lengths.append(int(listener.split()[1]))
                tcp_memory_mib.append(
                    int(re.search(r"TCP:.* mem (\d+)", Path("/proc/net/sockstat").read_text())[1])
                    // 256
                )
            print(format_cpu_usage(ticks), f"\naccept {queue_lengths=} {tcp_memory_mib=}")
            print(bench.communicate(timeout=90)[0].partition("Stack backtrace")[0][-1700:])
        finally:
            bench.kill()
        probes = {name: probe.get_result() for name, probe in probes.items()}
        print("health:", summarize_samples(sum(health.get_result().values(), [])))
        counters = dict(
            zip(
                *(line.split() for line in Path("/proc/net/netstat").read_text().splitlines()[:2]),
                strict=False,
            )
        )
        print(
            {
                name: counters[name]
                for name in (
                    "ListenOverflows",
                    "TCPSynRetrans",
                    "TCPTimeouts",
                    "TCPMemoryPressures",
                    "TCPRcvQDrop",
                )
            }
        )
        print(read_metrics(cluster.list_nodes("gateway")[0], "refusals|evicted|max_conn"))
        time.sleep(1)
        lines = {(line["method"], line["key"]): line for line in read_access_log(cluster)}
    for name, samples in probes.items():
        for method in ("PUT", "GET"):
            print(
                f"{name} connection, {method}:",
                summarize_samples([samples[key] for key in samples if key[0] == method]),
            )
        for key, sample in sorted(samples.items(), key=lambda item: -item[1].latency)[:3]:
            if line := lines.get(key):
                end = datetime.datetime.fromisoformat(line["time"]).timestamp() - clock_offset
                in_gateway, receive = line["duration_us"] / 1e6, line["receive_us"] / 1e6
                before = end - in_gateway - sample.start
                print(
                    f"  {key} {sample.status} total={sample.latency:.2f} {before=:.2f} "
                    f"{in_gateway=:.2f} {receive=:.2f}"
                )
    samples = [sample for samples in probes.values() for sample in samples.values()]
    late_count = sum(sample.latency > 2 for sample in samples)
    return late_count > 0, (
        f"{late_count} of {len(samples)} probe requests took over 2 s, up to "
        f"{max(sample.latency for sample in samples):.1f} s"
    )


run_case(check_case)
