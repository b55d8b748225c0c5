"""`release-reclamation --accept-data-loss` must end an operator's hold while a shard has no leader.

Otherwise the other shards' bytes are not freed either. --control keeps every shard available.
"""

import time

from known_support import create_bucket
from recovery_cluster import IS_CONTROL, Cluster, run_case


def find_violation():
    with Cluster(index_count=6) as cluster:
        create_bucket(cluster.create_cluster())
        cluster.run_admin("hold-reclamation")
        voters = cluster.list_voters()
        if not IS_CONTROL:
            cluster.stop_nodes(*next(names for names in voters if not names & voters[0]))
        time.sleep(6)
        result = cluster.run_admin("release-reclamation", "--accept-data-loss", check=False)
        return result.returncode != 0, result.output


run_case(find_violation)
