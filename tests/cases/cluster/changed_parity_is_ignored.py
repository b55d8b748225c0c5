"""`cluster up --parity=2` must give that parity, or say that it does not.

Trigger: the directory was created with --parity=0. --control creates it with --parity=2.
"""

import json
import os
import subprocess
import tempfile
from pathlib import Path

from harness import run, run_case, wait_until


def check_parity(is_control):
    binary = os.environ["GROUPSTORE_BIN"]
    with tempfile.TemporaryDirectory() as directory:
        for parity in (2 if is_control else 0, 2):
            manifest_file = Path(directory, "cluster.json")
            manifest_file.unlink(missing_ok=True)
            command = [
                binary,
                "cluster",
                "up",
                f"--data-dir={directory}",
                f"--parity={parity}",
                "--shards=4",
            ]
            launcher = subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            )
            try:
                wait_until(
                    lambda path=manifest_file, process=launcher: (
                        path.exists() or process.poll() is not None
                    )
                )
                if launcher.poll() is not None:
                    output = launcher.stdout.read()
                    assert "parity" in output, output
                    return True, "the changed parity is refused"
                settings = json.loads(
                    run(binary, "admin", "show-map", f"--cluster={directory}").stdout
                )["settings"]
            finally:
                launcher.terminate()
                launcher.wait()
        counts = [
            int(text.split(":")[1].split(",")[0].strip(" }"))
            for text in json.dumps(settings).split("parity")[1:]
        ]
        has_warning = "parity" in launcher.stdout.read()
        return counts == [
            2
        ] or has_warning, f"requested parity=2, got {counts}, has_warning={has_warning}"


run_case(check_parity)
