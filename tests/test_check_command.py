"""`groupstore check` against a running cluster, and on saved histories."""

import json
import subprocess

from local_cluster import BINARY


def run_check(*arguments):
    command = [BINARY, "check", "--json", "--max-answer-ms=0", *arguments]
    result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    return result.returncode, json.loads(result.stdout)


def test_a_recorded_history_passes_until_a_write_is_lost(cluster, tmp_path):
    history_file = tmp_path / "history.json"
    exit_code, report = run_check(
        f"--cluster={cluster.manifest_file}",
        f"--save-history={history_file}",
        "--duration-seconds=3",
        "--rate=500",
        "--key-count=50",
    )
    assert (exit_code, report["violations"]) == (0, [])
    for operation in ("put", "delete", "get", "head", "list", "sweep"):
        assert report["requests"][operation]["success_count"] > 0
    assert report["repeated_attempt_count"] > 0
    assert run_check(f"--load-history={history_file}") == (0, report)

    history = json.loads(history_file.read_text())
    for key_history in history["keys"].values():
        key_history["reads"][-1]["observation"] = {"State": "Absent"}
    history_file.write_text(json.dumps(history))
    exit_code, report = run_check(f"--load-history={history_file}")
    assert exit_code == 1
    assert report["violations"][0]["kind"] == "not_linearizable"
