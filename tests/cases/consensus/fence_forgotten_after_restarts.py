"""A replaced index process must stay fenced after its peers have restarted.

Trigger: index-0 is paused, and a copy of its directory replaces it. index-1 and index-2 restart
with SIGTERM, one at a time. index-0 resumes during a partition between {index-0, index-2,
gateway-0} and {the copy, index-1, gateway-1}. --control omits the two restarts. With --together
all three restart at once, and with --before-copy the two restart before the copy starts.

--unsaved implies --before-copy. Before its pause, index-0 restarts while its peers cannot write
their file `processes`, as on a full disk. With --control they can. With --own-disk as well,
index-0 cannot write its own.
"""

import shutil
import signal
import sys
import time

from harness import Cluster, poll_until, run, run_case, wait_until

IS_UNSAVED = "--unsaved" in sys.argv
RESTARTS_BEFORE_COPY = IS_UNSAVED or "--before-copy" in sys.argv


def restart_in_turn(nodes):
    for node in nodes:
        node.stop(signal.SIGTERM)
        node.start()
        wait_until(node.is_ready)
        time.sleep(2)


def restart_together(nodes):
    for node in nodes:
        node.stop(signal.SIGKILL)
    for node in nodes:
        node.start()
    wait_until(lambda: all(node.is_ready() for node in nodes))
    time.sleep(2)


def check_fence(is_control):
    with Cluster(init_arguments=["--shards=8"]) as cluster:
        original, second, third = cluster.index_nodes
        cluster.store_objects(["/photos"], None)
        for gateway_index in range(2):
            cluster.send_requests("PUT", ["/photos/first"], b"x", gateway_index)
        if IS_UNSAVED:
            # A directory at the path of the temporary file makes each write fail.
            unsaved_nodes = [second, third, *([original] if "--own-disk" in sys.argv else [])]
            for node in () if is_control else unsaved_nodes:
                (node.directory / "processes.tmp").mkdir()
            restart_in_turn([original])
            wait_until(cluster.is_healthy)
        copy = cluster.create_node("index", original.name)
        original.process.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        shutil.copytree(original.directory, copy.directory)
        # gateway-0 keeps the address of the original.
        isolated = [(cluster.gateways[0], node) for node in (copy, second, third)]
        cluster.cut_links(isolated)
        if RESTARTS_BEFORE_COPY:
            restart_in_turn([second, third])
        copy.start()
        wait_until(copy.is_ready)
        if "--together" in sys.argv:
            restart_together([copy, second, third])
        elif not is_control and not RESTARTS_BEFORE_COPY:
            restart_in_turn([second, third])
        sides = [[original, third, cluster.gateways[0]], [copy, second, cluster.gateways[1]]]
        pairs = [(left, right) for left in sides[0] for right in sides[1]]
        cluster.cut_links(pairs + [(right, left) for left, right in pairs])
        # A closed socket has no group ID, so its retransmissions would cross the partition.
        ports = ",".join(str(node.port) for node in (original, second, third, copy))
        for rule in ("meta skgid >= 0 accept", f"tcp dport {{ {ports} }} drop"):
            run("nft", f"add rule inet faults output {rule}")
        time.sleep(2)
        original.process.send_signal(signal.SIGCONT)
        time.sleep(10)
        acknowledged = []
        for gateway_index in range(2):
            paths = [f"/photos/side-{gateway_index}-{number}" for number in range(64)]
            responses = cluster.send_requests("PUT", paths, b"x", gateway_index)
            results = zip(paths, responses, strict=True)
            acknowledged.append([path for path, (status, _) in results if status == 200])
        cluster.cut_links([])
        time.sleep(8)
        exit_codes = [node.process.poll() for node in (original, second, third, copy)]
        for node in [second, third] + [original] * (not copy.is_running()):
            node.is_running() or node.start()
        paths = acknowledged[0] + acknowledged[1]

        def list_statuses():
            return [status for status, _ in cluster.send_requests("GET", paths)]

        poll_until(lambda: set(list_statuses()) <= {200, 404}, 20)
        statuses = list_statuses()
        panicked = [node.name for node in cluster.nodes if "panicked" in node.log_file.read_text()]
        return set(statuses) <= {200} and not panicked, (
            f"acknowledged_put_counts={[len(side) for side in acknowledged]}, "
            f"readable_count={statuses.count(200)}, no_such_key_count={statuses.count(404)}, "
            f"exit_codes={exit_codes}, panicked={panicked}"
        )


run_case(check_fence)
