"""Writes must not stall in a spike of three times a rate that is served in full.

Needs 4 cores, better 6: one is the gateway's. The script measures its capacity for HTTPS PUTs,
offers 80% of that, and three times as much for 12 s, with the two retries of an SDK. The control
has no spike. Needs up to 20 GiB of memory. SIZE=3MB CONNECTIONS=1000 BASE_SECONDS=4 shows it with
fewer clients.
"""

import itertools
import os
import re
import subprocess
import tempfile

from load import (
    ALL_CORES,
    Background,
    create_certificate,
    format_cpu_usage,
    format_timeline,
    pin_node,
    probe_photos,
    read_cpu_ticks,
    read_metrics,
    run_case,
    start_cluster,
    summarize_samples,
)

SIZE, CONNECTIONS = os.environ.get("SIZE", "200KB"), os.environ.get("CONNECTIONS", "12000")
BASE_SECONDS = int(os.environ.get("BASE_SECONDS", "10"))


def check_case(is_control):
    assert len(ALL_CORES) >= 4, "needs 4 cores"
    directory = tempfile.TemporaryDirectory()
    tls_flags, tls_context = (
        ("", None) if os.environ.get("SCHEME") == "http" else create_certificate(directory.name)
    )
    gateway_arguments = f"--gateway-args=--memory-budget 4GiB --threads 1 {tls_flags}"
    with start_cluster("--gateways=1", "--sync-latency-ms=2..10", gateway_arguments) as cluster:
        middle = len(ALL_CORES) // 2
        for node in cluster.manifest["nodes"]:
            pin_node(node, ALL_CORES[:1] if node["role"] == "gateway" else ALL_CORES[1:middle])
        command = [
            "taskset",
            "-c",
            ",".join(map(str, ALL_CORES[middle:-1])),
            cluster.binary,
            "bench",
            "--bucket=photos",
        ]
        command += [f"--cluster={cluster.manifest_file}", f"--size={SIZE}", "--warmup-seconds=0"]

        def measure_rates(*flags):
            """Returns the PUTs that succeeded in each second."""
            result = subprocess.run(
                [*command, *flags],
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                timeout=90,
            )
            return [
                int(rate) for rate in re.findall(r"^ *\d+ s +(\d+)/s", result.stdout, re.MULTILINE)
            ]

        rate = int(0.8 * max(measure_rates("--connections=100", "--duration-seconds=4")))
        ticks = read_cpu_ticks()
        probe_arguments = (
            cluster.endpoints,
            cluster.credentials,
            4,
            18 + 2 * BASE_SECONDS,
            200_000,
            tls_context,
        )
        probe = Background(probe_photos, *probe_arguments, cores=ALL_CORES[-1:])
        flags = [
            f"--rate={rate}",
            f"--connections={CONNECTIONS}",
            "--retries=2",
            "--max-send-delay-ms=50",
        ]
        spike_flags = [
            f"--duration-seconds={12 + 2 * BASE_SECONDS}",
            f"--spike-rate={3 * rate}",
            "--spike-seconds=12",
        ]
        rates = measure_rates(*flags, *(["--duration-seconds=8"] if is_control else spike_flags))
        print(f"successful PUTs per second: {rates}", format_cpu_usage(ticks), sep="\n")
        print(read_metrics(cluster.list_nodes("gateway")[0], "refusals"))
        probes = probe.get_result()
        for name, samples in probes.items():
            print(
                f"independent probe, {name}:", summarize_samples(samples), format_timeline(samples)
            )
    spike_rate = sum(rates if is_control else rates[BASE_SECONDS + 3 :][:8]) / 8
    later_rates = rates[BASE_SECONDS + 12 :]
    stalled_seconds = len(
        list(itertools.takewhile(lambda later_rate: later_rate < rate / 2, later_rates))
    )
    return spike_rate < rate / 4, (
        f"at a base rate of {rate} PUT/s, {spike_rate:.0f} PUT/s succeeded "
        f"{'without' if is_control else 'in'} the spike; "
        f"it stayed under half of the base rate for {stalled_seconds} of the "
        f"{len(later_rates)} s after it; "
        f"the probe's longest answer took {max(sample.latency for sample in probes['put']):.1f} s"
    )


run_case(check_case)
