"""Runs the commands of docs/migration.md in one shell, while objects change at MinIO."""

import io
import json
import os
import random
import re
import subprocess
from pathlib import Path

from boto3.s3.transfer import TransferConfig
from feed_cluster import FeedCluster
from minio_server import PROGRAM_DIRECTORY, MinioServer

from local_cluster import BINARY, REPOSITORY
from s3_clients import create_client, list_keys, read_object, set_versioning

BUCKET = "photos"
END_MARKER = "end of the step"
COMPARED_FIELDS = ["Metadata", "ContentType", "CacheControl"]
# MinIO omits the keys below another object from its listings.
UNLISTED_KEYS = ["kept/thumbnail", "kept/thumbnail/small", "kept/a b/é", "deleted/thumbnail"]
UNLISTED_KEYS += ["kept/sizes/small"]
UNLISTED_DIRECTORY_KEYS = ["kept/sizes/", "kept/empty/", "kept/empty/nested/", "kept/thumbnail/"]


def run_step(shell, commands):
    """Returns the standard output and the standard error."""
    shell.stdin.write(f"{{ {commands}\n}} </dev/null\necho; echo {END_MARKER}\n")
    shell.stdin.flush()
    lines = []
    for line in shell.stdout:
        if line == f"{END_MARKER}\n":
            print(*lines)
            return "".join(lines)
        lines.append(line)
    raise AssertionError(f"the shell has exited with output={lines}")


def read_objects(client):
    objects = {}
    for key in [*list_keys(client, BUCKET), *UNLISTED_KEYS, *UNLISTED_DIRECTORY_KEYS]:
        response = client.get_object(Bucket=BUCKET, Key=key)
        tags = client.get_object_tagging(Bucket=BUCKET, Key=key)["TagSet"]
        objects[key] = {name: response.get(name) for name in COMPARED_FIELDS}
        objects[key] |= {"Body": hash(response["Body"].read()), "Tags": tags}
    return objects


def upload_parts(client, key, seed):
    config = TransferConfig(multipart_threshold=5 << 20, multipart_chunksize=5 << 20)
    body = io.BytesIO(random.Random(seed).randbytes(6 << 20))
    client.upload_fileobj(body, BUCKET, key, {"Tagging": "album=a"}, Config=config)


def create_variables(directory, minio, cluster):
    variables = {
        "PATH": f"{PROGRAM_DIRECTORY}:{Path(BINARY).parent}:{os.environ['PATH']}",
        "HOME": str(directory),
        "MC_UPDATE": "off",
        "AWS_EC2_METADATA_DISABLED": "true",
        "GROUPSTORE_CLUSTER": str(cluster.directory),
        "OLD_DRIVES": str(minio.directory / "data"),
    }
    for name, server in [("OLD", minio), ("NEW", cluster)]:
        variables[f"{name}_URL"] = server.manifest["endpoints"][0]
        variables[f"{name}_ACCESS_KEY"] = server.manifest["access_key"]
        variables[f"{name}_SECRET_KEY"] = server.manifest["secret_key"]
    return variables


def test_the_documented_steps_copy_every_change(tmp_path):
    document = (REPOSITORY / "docs/migration.md").read_text()
    connect, copy, *final_copies, verify, cut_over = re.findall(r"```sh\n(.*?)```", document, re.S)
    application_key = {"access_key": "application-access", "secret_key": "application-secret-key"}
    (tmp_path / "application-key.json").write_text(json.dumps(application_key))
    with (
        MinioServer(tmp_path / "minio") as minio,
        FeedCluster(tmp_path / "cluster") as cluster,
        subprocess.Popen(
            ["bash"],
            cwd=tmp_path,
            env=create_variables(tmp_path, minio, cluster),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        ) as shell,
    ):
        (tmp_path / "old-key.json").write_text(json.dumps(minio.key))
        old, new = minio.create_client(), cluster.create_client()
        minio.create_bucket(BUCKET)
        set_versioning(old, BUCKET, "Enabled")
        rule = {"ID": "logs", "Status": "Enabled", "Filter": {"Prefix": "logs/"}}
        rule["Expiration"] = {"Days": 30}
        old.put_bucket_lifecycle_configuration(
            Bucket=BUCKET, LifecycleConfiguration={"Rules": [rule]}
        )
        attributes = {"Metadata": {"camera": "x 100"}, "Tagging": "album=a"}
        attributes |= {"ContentType": "image/jpeg", "CacheControl": "max-age=60"}
        for key in ["kept", "deleted", "tagged", "overwritten", "a b+c%é ", "album/photo"]:
            old.put_object(Bucket=BUCKET, Key=key, Body=b"first", **attributes)
        for key in [*UNLISTED_KEYS, "kept/deleted"]:
            old.put_object(Bucket=BUCKET, Key=key, Body=key.encode(), **attributes)
        for key in [*UNLISTED_DIRECTORY_KEYS, "kept/deleted/"]:
            old.put_object(Bucket=BUCKET, Key=key, **attributes)
        for key in ["kept/deleted", "kept/deleted/"]:
            old.delete_object(Bucket=BUCKET, Key=key)
        old.put_object(Bucket=BUCKET, Key="directory/")
        old.put_object(Bucket=BUCKET, Key="expiring", Expires="2037-10-21T07:28:00Z")
        upload_parts(old, "video", seed=1)

        run_step(shell, connect)
        run_step(shell, copy)
        # An overwrite during the copy leaves the old bytes with a later time.
        upload_parts(old, "video", seed=2)
        upload_parts(new, "video", seed=1)
        old.put_object(Bucket=BUCKET, Key="overwritten", Body=b"other", **attributes)
        old.put_object(Bucket=BUCKET, Key="added", Body=b"added")
        old.delete_object(Bucket=BUCKET, Key="deleted")
        tagging = {"TagSet": [{"Key": "album", "Value": "b"}]}
        old.put_object_tagging(Bucket=BUCKET, Key="tagged", Tagging=tagging)
        *earlier_steps, copy_unlisted = final_copies
        run_step(shell, "".join(earlier_steps))
        assert "thumbnail" in run_step(shell, verify)
        run_step(shell, copy_unlisted)
        assert read_objects(new) == read_objects(old)
        assert not [key for key in list_keys(new, BUCKET) if key.startswith("kept/deleted")]

        # Every object here is recent, so the comparison of metadata must also find this by itself.
        assert (tmp_path / "stale-keys.json").read_text().splitlines()[-1] == '"tagged"'
        output = run_step(shell, verify)
        assert " 0 differences found" in output
        assert "kept/" not in output
        differences = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
        assert differences == [{"key": "expiring", "difference": "metadata"}]
        # The keys below a directory key must not count as its copy.
        new.delete_object(Bucket=BUCKET, Key="kept/sizes/")
        assert "kept/sizes/" in run_step(shell, verify)

        run_step(shell, cut_over)
        (new_rule,) = new.get_bucket_lifecycle_configuration(Bucket=BUCKET)["Rules"]
        assert new_rule["Expiration"] == rule["Expiration"]
        assert read_object(create_client(cluster, key=application_key), BUCKET, "kept") == b"first"
