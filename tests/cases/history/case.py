"""Runs one case on a temporary local cluster, and exits with its verdict."""

import sys
import tempfile
import traceback

from support import Cluster
from verdict import report_verdict


def run_case(check_behaviour, *cluster_arguments, storage_node_count=6):
    """`check_behaviour(cluster, is_control)` returns whether the behaviour is
    correct, and a description.
    """
    try:
        with (
            tempfile.TemporaryDirectory() as directory,
            Cluster(
                f"{directory}/cluster", f"--storage-nodes={storage_node_count}", *cluster_arguments
            ) as cluster,
        ):
            is_correct, description = check_behaviour(cluster, "--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"the set-up failed: {error!r}")
        sys.exit(2)
    sys.exit(report_verdict(is_correct, description))
