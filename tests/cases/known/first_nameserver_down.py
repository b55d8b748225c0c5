"""With host names, as in the production example, the cluster must serve while the first of two
nameservers is down.

The first nameserver stops answering, so each lookup takes glibc's default of 5 s, and succeeds.
Then the gateway restarts. --link-flap instead drops the RPC packets for 15 s, and restarts
nothing. --control keeps both nameservers up.
"""

import os
import signal
import socket
import subprocess
import sys
import threading
import time

from known_support import create_bucket
from recovery_cluster import IS_CONTROL, Cluster, put_objects, read_object, run_case

NAMESERVERS = ["127.0.0.53", "127.0.0.54"]
down_nameservers = set()


class NamedCluster(Cluster):
    def get_address(self, name, service="rpc"):
        address = super().get_address(name, service)
        return address.replace("127.0.0.1", f"{name}.cluster.test") if service == "rpc" else address


def serve_queries(server):
    """Answers each A query with 127.0.0.1, and any other with no record."""
    record = bytes.fromhex("c00c 0001 0001 00000e10 0004 7f000001")
    while True:
        query, peer = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        answer_count = int(question[-4:-2] == b"\0\1")
        header = query[:2] + bytes([0x81, 0x80, 0, 1, 0, answer_count, 0, 0, 0, 0])
        if server.getsockname()[0] not in down_nameservers:
            server.sendto(header + question + record * answer_count, peer)


def start_nameservers(directory):
    for address in NAMESERVERS:
        server = socket.socket(type=socket.SOCK_DGRAM)
        server.bind((address, 53))
        threading.Thread(target=serve_queries, args=[server], daemon=True).start()
    path = directory / "resolv.conf"
    path.write_text("".join(f"nameserver {address}\n" for address in NAMESERVERS))
    subprocess.run(["mount", "--bind", path, "/etc/resolv.conf"], check=True)


def drop_rpc_packets(cluster, client, duration_seconds):
    ports = ",".join(cluster.get_address(name).rpartition(":")[2] for name in cluster.processes)
    chain = f"type filter hook input priority 0; tcp dport {{ {ports} }} drop;"
    rules = f"table inet flap {{ chain input {{ {chain} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    read_object(client, "photos", "a.jpg", timeout_seconds=duration_seconds)
    subprocess.run(["nft", "delete", "table", "inet", "flap"], check=True)


def find_violation():
    keys = {"allow_root_filesystem": True}
    with NamedCluster(role_keys={"index": keys, "storage": keys}) as cluster:
        start_nameservers(cluster.directory)
        client = cluster.create_cluster()
        create_bucket(client)
        put_objects(client, "photos", {"a.jpg": b"photo"})
        if not IS_CONTROL:
            down_nameservers.add(NAMESERVERS[0])
        started_at = time.monotonic()
        socket.getaddrinfo("index-0.cluster.test", 7000)
        lookup_seconds = time.monotonic() - started_at
        if "--link-flap" in sys.argv:
            drop_rpc_packets(cluster, client, 15)
        else:
            cluster.stop_nodes("gateway-0", signal_number=signal.SIGTERM)
            cluster.spawn_nodes("gateway-0")
        body = read_object(client, "photos", "a.jpg", timeout_seconds=45)
        status = cluster.run_command("status", check=False)
        print(cluster.read_log("gateway-0")[-600:])
        has_violation = body != b"photo" or "no index node answers" in status.output
        return has_violation, (
            f"{'FAIL ' * has_violation}a lookup succeeds in {lookup_seconds:.1f} s; "
            f"GET within 45 s: {body!r}; "
            f"status exits {status.returncode}: {status.output[:160]!r}"
        )


if "--isolated" not in sys.argv:
    shell_command = 'ip link set lo up && exec "$@" --isolated'
    os.execvp(
        "unshare",
        ["unshare", "--net", "--mount", "sh", "-c", shell_command, "sh", sys.executable, *sys.argv],
    )
run_case(find_violation)
