"""Runs `groupstore bench` once, optionally with a node failure, and prints a summary.

Unrecognized arguments are passed to `groupstore bench`.
"""

import argparse
import contextlib
import json
import os
import signal

from benchmark.host import warm_memory
from benchmark.load_generator import measure_load, print_report
from benchmark.systems import RunningSystem, add_setup_arguments, create_setup, start_system

FAULTS = [
    f"{victim}:{action}"
    for victim in ("storage", "follower", "leader")
    for action in ("kill", "pause", "slow")
]
FAULT_SECOND = 1


def inject_fault(system: RunningSystem, fault: str) -> int:
    """Returns the PID of the victim. Leader and follower refer to the last shard."""
    victim, action = fault.split(":")
    cluster = system.get_cluster()
    node = cluster.list_nodes("storage")[0]
    if victim != "storage":
        leader = json.loads(system.run_command("status", "--json"))["groups"][-1]["leader"]
        node = next(
            node
            for node in cluster.list_nodes("index")
            if (node["name"] == leader) == (victim == "leader")
        )
    if action == "slow":
        cluster.run_admin(
            "set-sync-latency", f"--node={node['rpc_address']}", "200..1000"
        ).check_returncode()
    else:
        os.kill(node["pid"], signal.SIGKILL if action == "kill" else signal.SIGSTOP)
    return int(node["pid"])


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_setup_arguments(parser)
    parser.add_argument("--warm-gibibytes", type=int, default=16, help="at least the bytes written")
    parser.add_argument("--fault", choices=FAULTS, help="injected in the second measured second")
    parser.set_defaults(bench_arguments=[])


def run_subcommand(options: argparse.Namespace) -> None:
    setup = create_setup(options)
    if options.fault and options.fault.startswith("follower"):
        # With many shards, every index node leads some of them.
        setup = setup.add_cluster_arguments("--shards=1")
    with start_system(setup) as system, contextlib.ExitStack() as stack:

        def handle_second(second: int) -> None:
            if options.fault and second == FAULT_SECOND:
                victim_pid = inject_fault(system, options.fault)
                if options.fault.endswith("pause"):
                    stack.callback(os.kill, victim_pid, signal.SIGKILL)

        warm_memory(options.warm_gibibytes)
        print_report(measure_load(system, options.bench_arguments, handle_second))
