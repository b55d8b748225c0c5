"""A bucket that one cluster replicates to another."""

import json
import socket
import uuid
from contextlib import contextmanager
from dataclasses import dataclass
from http.client import HTTPResponse
from urllib.parse import urlsplit

from feed_cluster import FeedCluster
from site_proxy import SiteProxy

from local_cluster import wait_until
from s3_clients import list_keys, list_versions, send_unsigned_request

COMPARED_FIELDS = ["ETag", "Metadata", "ContentType", "CacheControl", "ContentEncoding"]


class Replication:
    """One bucket at two sites, with a target whose key can use only that bucket."""

    def __init__(self, source, destination, url=None, bucket=None, target_options=()):
        self.source, self.destination = source, destination
        self.bucket = destination.create_bucket(source.create_bucket(bucket))
        self.source_client = source.create_client()
        self.destination_client = destination.create_client()
        self.target = f"site-{uuid.uuid4()}"
        self.url = url or destination.manifest["endpoints"][0]
        self.create_target(*target_options)

    def create_target(self, *options):
        """Gives the target a new key of the destination."""
        if isinstance(self.destination, FeedCluster):
            grant = ["--replicate", self.bucket]
            self.key = self.destination.read_json("admin", "create-key", str(uuid.uuid4()), *grant)
        else:
            self.key = self.destination.key
        credential_file = self.source.directory / f"{self.target}.json"
        credential_file.write_text(json.dumps(self.key))
        options = ["--s3-endpoint", self.url, f"--credential-file={credential_file}", *options]
        self.source.read_json("admin", "create-target", self.target, *options)

    def start(self, *options):
        self.source.read_json("admin", "replicate", self.bucket, "--target", self.target, *options)
        return self

    def put_object(self, key, body=b"", **arguments):
        self.source_client.put_object(Bucket=self.bucket, Key=key, Body=body, **arguments)

    def delete_object(self, key):
        self.source_client.delete_object(Bucket=self.bucket, Key=key)

    def upload_parts(self, key, parts, **arguments):
        target = {"Bucket": self.bucket, "Key": key}
        client, descriptions = self.source_client, []
        target["UploadId"] = client.create_multipart_upload(**target, **arguments)["UploadId"]
        for number, body in enumerate(parts, 1):
            etag = client.upload_part(**target, PartNumber=number, Body=body)["ETag"]
            descriptions.append({"PartNumber": number, "ETag": etag})
        client.complete_multipart_upload(**target, MultipartUpload={"Parts": descriptions})

    def set_tag(self, key, value):
        tagging = {"TagSet": [{"Key": "album", "Value": value}]}
        self.source_client.put_object_tagging(Bucket=self.bucket, Key=key, Tagging=tagging)

    def wait_until_caught_up(self):
        return self.source.wait_until_caught_up(self.bucket)

    def list_differences(self, *options):
        result = self.source.run("admin", "compare", self.bucket, "--target", self.target, *options)
        differences = {
            x["key"]: x["difference"] for x in map(json.loads, result.stdout.splitlines())
        }
        assert (result.returncode != 0) == bool(differences), result.stderr
        return differences

    def read_objects(self, client):
        objects = {}
        for key in list_keys(client, self.bucket):
            response = client.get_object(Bucket=self.bucket, Key=key)
            objects[key] = {name: response.get(name) for name in COMPARED_FIELDS} | {
                "Body": response["Body"].read(),
                "Tags": client.get_object_tagging(Bucket=self.bucket, Key=key)["TagSet"],
            }
        return objects

    def check_convergence(self):
        """Returns the bodies of the objects, which must be alike at both sites."""
        self.wait_until_caught_up()
        objects = self.read_objects(self.source_client)
        assert self.read_objects(self.destination_client) == objects
        return {key: fields["Body"] for key, fields in objects.items()}


@dataclass
class TwoSites:
    forward: Replication
    forward_proxy: SiteProxy
    backward: Replication
    backward_proxy: SiteProxy

    def check_convergence(self):
        """A change that arrives at a site can cause one more write in the other direction."""
        for replication in [self.forward, self.backward] * 2:
            replication.wait_until_caught_up()
        return self.forward.check_convergence()


@contextmanager
def replicate_through_proxy(source, destination, hides_groupstore=False):
    with SiteProxy(destination.manifest["endpoints"][0], hides_groupstore) as proxy:
        replication = Replication(source, destination, proxy.url).start()
        yield replication, proxy
        arguments = [replication.bucket, "--target", replication.target]
        source.read_json("admin", "stop-replication", *arguments)


def wait_for_recheck(replication, proxy, key):
    proxy.forwarded_requests.clear()
    wait_until(lambda: ("HEAD", f"/{replication.bucket}/{key}") in proxy.forwarded_requests)
    replication.wait_until_caught_up()


def put_raw_headers(replication, key, header_lines):
    """A presigned URL need not cover content headers, so they can have any bytes."""
    parameters = {"Bucket": replication.bucket, "Key": key}
    url = urlsplit(replication.source_client.generate_presigned_url("put_object", parameters))
    head = f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: 0"
    with socket.create_connection((url.hostname, url.port), timeout=60) as connection:
        connection.sendall(b"\r\n".join([head.encode(), *header_lines, b"", b""]))
        response = HTTPResponse(connection)
        response.begin()
        assert response.status == 200, response.read()


def post_fields(replication, key, fields):
    conditions = [{name: value} for name, value in fields.items()]
    form = replication.source_client.generate_presigned_post(
        replication.bucket, key, fields, conditions
    )
    response = send_unsigned_request(
        "POST", form["url"], fields=form["fields"] | {"file": ("f", b"")}
    )
    assert response.status == 204, response.data


def check_stable_replicas(replication, key_count):
    """No difference is reported, and a resynchronization writes nothing."""
    client, bucket = replication.destination_client, replication.bucket
    feed = replication.source.wait_for_feed(bucket, lambda x: x["is_caught_up"] or x["error"])
    assert (feed["error"], feed["skipped_count"]) == (None, 0), feed
    differences = replication.list_differences("--metadata")
    assert differences == {}, differences
    versions = list_versions(client, bucket)
    assert len(versions) == key_count
    replication.start("--resync").wait_until_caught_up()
    assert list_versions(client, bucket) == versions
