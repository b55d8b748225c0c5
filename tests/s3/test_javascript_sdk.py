import subprocess
from pathlib import Path

from s3_clients import create_environment


def test_javascript_sdk(cluster, bucket):
    target = {"S3_ENDPOINT": cluster.manifest["endpoints"][0], "S3_BUCKET": bucket}
    script = Path(__file__).parent / "javascript/sdk.test.js"
    subprocess.run(["node", script], env=create_environment(cluster) | target, check=True)
