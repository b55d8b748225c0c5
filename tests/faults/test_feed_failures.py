"""Versions, events and a second site agree while the processes of both sites pause and crash."""

import json
import time

from checked_cluster import CheckedCluster, check_history, pause_nodes
from test_node_failures import PAUSE_SECONDS
from version_recorder import VersionRecorder

from cluster_health import wait_until_healthy
from local_cluster import wait_until


def test_every_write_has_its_version_its_event_and_its_replica(tmp_path):
    with CheckedCluster(tmp_path / "primary") as cluster, CheckedCluster(tmp_path / "site") as site:
        wait_until_healthy(cluster)
        recorder = VersionRecorder(cluster, site)

        def wait_for_writes():
            put_count = recorder.success_counts["put_object"]
            wait_until(lambda: recorder.success_counts["put_object"] > put_count + 20)

        with recorder.subscribe_targets():
            with recorder.run_clients():
                for owner, nodes in [
                    (cluster, cluster.list_nodes("gateway")[:1]),
                    (site, site.list_nodes("gateway")),
                    (cluster, cluster.list_nodes()),
                ]:
                    wait_for_writes()
                    with pause_nodes(nodes):
                        time.sleep(PAUSE_SECONDS)
                    wait_for_writes()
                    with owner.crash_nodes(nodes):
                        time.sleep(0.7)
                    owner.wait_until_ready()
                wait_for_writes()
            wait_until(lambda: cluster.run("admin", "reclaim").returncode == 0)
            history = recorder.complete_history()
        history_file = tmp_path / "history.json"
        history_file.write_text(json.dumps(history))
        check_history(f"--load-history={history_file}")
        cluster.wait_for_full_redundancy()
