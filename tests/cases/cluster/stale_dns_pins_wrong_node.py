"""Nodes with host names restart with each other's IP addresses, and DNS follows 3 s later.

Expected: the cluster serves again once the names resolve correctly. Two of three index nodes
restart; with `--storage`, four of seven storage nodes. `--control` updates the names first.
"""

import collections
import os
import signal
import subprocess
import sys
import time

from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    map_concurrently,
    print_progress,
    put_objects,
    read_object,
    retry_request,
    run_case,
)

PORTS = {"index": 7000, "storage": 7001}


class NamedCluster(Cluster):
    def set_addresses(self, ip_addresses):
        self.ip_addresses = ip_addresses
        for name, ip_address in ip_addresses.items():
            port = PORTS[name.partition("-")[0]]
            self.addresses[name, "rpc"] = f"{name}.example:{port}"
            self.node_keys[name] = {
                "rpc_address": f"{ip_address}:{port}",
                "advertise_address": self.addresses[name, "rpc"],
                "allow_root_filesystem": True,
            }

    def publish_names(self):
        lines = [f"{ip_address} {name}.example\n" for name, ip_address in self.ip_addresses.items()]
        (self.directory / "hosts").write_text("".join(lines))


def find_violation():
    with NamedCluster(storage_count=7) as cluster:
        names = cluster.index_names + cluster.storage_names
        cluster.set_addresses({name: f"127.0.1.{i}" for i, name in enumerate(names, 1)})
        cluster.publish_names()
        subprocess.run(["mount", "--bind", cluster.directory / "hosts", "/etc/hosts"], check=True)
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        bodies = {f"photo/{number}": os.urandom(100_000) for number in range(24)}
        put_objects(client, "photos", bodies)

        def count_reads():
            results = map_concurrently(
                lambda key: read_object(client, "photos", key, 0), bodies, len(bodies)
            )
            pairs = zip(results, bodies.values(), strict=True)
            return collections.Counter("ok" if got == body else got[:20] for got, body in pairs)

        moved = cluster.storage_names[:4] if "--storage" in sys.argv else cluster.index_names[1:]
        cluster.stop_nodes(*moved, signal_number=signal.SIGTERM)
        old = cluster.ip_addresses
        cluster.set_addresses(old | {name: old[moved[i - 1]] for i, name in enumerate(moved)})
        if IS_CONTROL:
            cluster.publish_names()
        cluster.spawn_nodes(*moved)
        deadline = time.monotonic() + 3
        while time.monotonic() < deadline:
            count_reads()
        cluster.publish_names()
        deadline = time.monotonic() + 40
        while time.monotonic() < deadline and (results := count_reads()) != {"ok": len(bodies)}:
            time.sleep(1)
        status = cluster.get_status()
        print_progress(status["health"], status["problems"])
        return results != {"ok": len(bodies)}, f"GETs after the names were correct: {dict(results)}"


run_case(find_violation)
