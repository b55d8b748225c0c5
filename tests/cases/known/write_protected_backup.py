"""An intact backup must verify after `chmod -R a-w` (D5). `restore` opens it in the same way.

The command runs without root's CAP_DAC_OVERRIDE, like any other user. --control leaves the
files writable.
"""

import subprocess

from recovery_cluster import IS_CONTROL, Cluster, run_case


def find_violation():
    with Cluster(storage_count=3) as cluster:
        cluster.create_cluster()
        cluster.run_admin("backup", directory := cluster.directory / "backup")
        if not IS_CONTROL:
            subprocess.run(["chmod", "-R", "a-w", directory], check=True)
        command = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"]
        command += [cluster.binary, "admin", "verify-backup", directory]
        result = subprocess.run(command, capture_output=True, text=True, timeout=30, check=False)
        assert "setpriv" not in result.stderr, result.stderr
        has_violation = result.returncode != 0
        return (
            has_violation,
            f"{'FAIL ' * has_violation}verify-backup exits {result.returncode}: {result.stderr!r}",
        )


run_case(find_violation)
