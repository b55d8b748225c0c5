"""A rolling SIGTERM restart of the index must fail no request.

Three of eight storage nodes stay down after a restart of all index nodes, so no group gets a
verdict. The index nodes then restart in turn. --control has two storage nodes down.
"""

import collections
import itertools
import signal
import threading
import time

from known_support import create_bucket
from recovery_cluster import IS_CONTROL, Cluster, get_error_code, run_case


def find_violation():
    with Cluster(storage_count=8, shard_count=8) as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        time.sleep(3)
        cluster.stop_nodes(*cluster.storage_names[: 2 if IS_CONTROL else 3], *cluster.index_names)
        cluster.start_nodes(*cluster.index_names)
        time.sleep(15)
        counts, stop = collections.Counter(), threading.Event()

        def upload_objects():
            for number in itertools.takewhile(lambda _: not stop.wait(0.02), itertools.count()):
                try:
                    client.put_object(Bucket="photos", Key=str(number), Body=bytes(10_000))
                    counts["ok"] += 1
                except Exception as error:
                    counts[get_error_code(error)] += 1

        thread = threading.Thread(target=upload_objects)
        thread.start()
        time.sleep(3)
        earlier_counts = dict(counts)
        for name in cluster.index_names:
            cluster.stop_nodes(name, signal_number=signal.SIGTERM)
            cluster.start_nodes(name)
            time.sleep(8)
        stop.set()
        thread.join()
        return set(counts) != {"ok"}, f"PUTs before: {earlier_counts}; in all: {dict(counts)}"


run_case(find_violation)
