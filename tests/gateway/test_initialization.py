"""The credential file of `groupstore cluster init`."""

import json
import subprocess

from local_cluster import BINARY


def test_credential_file_appears_only_with_a_key_that_the_cluster_accepts(cluster, tmp_path):
    addresses = ",".join(node["rpc_address"] for node in cluster.list_nodes("index"))
    command = [BINARY, "cluster", "init", f"--secret-file={cluster.manifest['secret_file']}"]
    command += [f"--index-nodes={addresses}", f"--credential-file={tmp_path}/root.json"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert "already initialized" in result.stderr
    assert list(tmp_path.iterdir()) == []

    # This is the state after a command that was interrupted once the cluster had its key.
    credential = {name: cluster.manifest[name] for name in ("access_key", "secret_key")}
    (tmp_path / "root.json.pending").write_text(json.dumps(credential))
    subprocess.run(command, check=True)
    assert [path.name for path in tmp_path.iterdir()] == ["root.json"]
    assert json.loads((tmp_path / "root.json").read_text()) == credential
