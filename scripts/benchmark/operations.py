"""Times each S3 operation with one boto3 client, and prints a table.

A time runs from sending a request to the end of its response, so it excludes the SDK's own work.
Each cell is the median and the maximum in milliseconds, and the systems alternate in every round.
"""

import argparse
import contextlib
import os
import statistics
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from benchmark.systems import RunningSystem, add_setup_arguments, create_setup, start_system

BODY_SIZES = {"200 KiB": 200 << 10, "32 MiB": 32 << 20}
KEY_COUNT = 1000
PART_COUNT = 10


class TimedClient:
    def __init__(self, system: RunningSystem) -> None:
        self.client = system.create_client(
            max_pool_connections=32, s3={"payload_signing_enabled": False}
        )
        self.event_times: dict[str, float] = {}
        for event in ("before-send", "before-parse"):
            self.client.meta.events.register(f"{event}.s3", self.record_event)
        self.durations_ms: dict[str, list[float]] = defaultdict(list)
        self.bucket = ""

    def record_event(self, event_name: str, **_: object) -> None:
        self.event_times[event_name.split(".")[0]] = time.perf_counter()

    def time_call(self, operation: str, label: str = "", **arguments: object) -> Any:
        response = getattr(self.client, operation)(Bucket=self.bucket, **arguments)
        if response["ResponseMetadata"]["RetryAttempts"]:
            raise RuntimeError(f"operation={operation} was retried, so its time is unknown")
        duration = self.event_times["before-parse"] - self.event_times["before-send"]
        if "Body" in response:
            start = time.perf_counter()
            response["Body"] = response["Body"].read()
            duration += time.perf_counter() - start
        name = self.client.meta.method_to_api_mapping[operation]
        self.durations_ms[f"{name} | {label}"].append(duration * 1000)
        return response

    def time_objects(self, label: str, body: bytes) -> None:
        self.time_call("put_object", label, Key="a", Body=body)
        self.time_call("copy_object", label, Key="b", CopySource=f"{self.bucket}/a")
        assert self.time_call("get_object", label, Key="b")["Body"] == body
        partial = self.time_call("get_object", f"1 KiB of {label}", Key="a", Range="bytes=-1024")
        assert partial["Body"] == body[-1024:]
        self.time_call("head_object", label, Key="a")
        self.time_call("get_object_attributes", label, Key="a", ObjectAttributes=["ETag"])
        tagging = {"TagSet": [{"Key": "album", "Value": "7"}]}
        self.time_call("put_object_tagging", label, Key="a", Tagging=tagging)
        assert self.time_call("get_object_tagging", label, Key="a")["TagSet"] == tagging["TagSet"]
        in_place = {"Key": "a", "CopySource": f"{self.bucket}/a", "MetadataDirective": "REPLACE"}
        self.time_call("copy_object", f"new metadata on {label}", **in_place)
        for key in "ab":
            self.time_call("delete_object", label, Key=key)

    def time_uploads(self) -> None:
        upload, aborted = (
            {"Key": "a", "UploadId": self.time_call("create_multipart_upload", Key="a")["UploadId"]}
            for _ in range(2)
        )
        parts, body = [], os.urandom(5 << 20)
        for number in range(1, PART_COUNT + 1):
            part = self.time_call("upload_part", "5 MiB", **upload, PartNumber=number, Body=body)
            parts.append({"PartNumber": number, "ETag": part["ETag"]})
        label = f"{PART_COUNT} parts"
        assert len(self.time_call("list_parts", label, **upload)["Parts"]) == PART_COUNT
        self.time_call("list_multipart_uploads", Prefix="a")
        self.time_call(
            "complete_multipart_upload", label, **upload, MultipartUpload={"Parts": parts}
        )
        source = {"CopySource": f"{self.bucket}/a", "CopySourceRange": f"bytes=1-{5 << 20}"}
        self.time_call("upload_part_copy", "5 MiB", **aborted, **source, PartNumber=1)
        self.time_call("abort_multipart_upload", **aborted)
        self.time_call("list_objects_v2", "1 key")
        self.time_call("delete_objects", "1 key", Delete={"Objects": [{"Key": "a"}]})

    def time_listings(self) -> None:
        keys = [{"Key": f"{number:04}/photo"} for number in range(KEY_COUNT)]
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda key: self.client.put_object(Bucket=self.bucket, **key), keys))
        label = f"{KEY_COUNT:,} keys"
        for operation in ("list_objects", "list_objects_v2"):
            assert len(self.time_call(operation, label)["Contents"]) == KEY_COUNT
        assert len(self.time_call("list_object_versions", label)["Versions"]) == KEY_COUNT
        grouped = self.time_call("list_objects_v2", f"{KEY_COUNT:,} prefixes", Delimiter="/")
        assert len(grouped["CommonPrefixes"]) == KEY_COUNT
        self.time_call("delete_objects", label, Delete={"Objects": keys})

    def run_round(self, bucket: str) -> None:
        self.bucket = bucket
        for operation in ("create_bucket", "head_bucket", "get_bucket_location"):
            self.time_call(operation)
        for label, size in BODY_SIZES.items():
            self.time_objects(label, os.urandom(size))
        self.time_uploads()
        self.time_listings()
        self.time_call("delete_bucket")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--systems", nargs="+", help="the columns: names of systems, or paths of binaries")
    add("--round-count", type=int, default=5)
    add_setup_arguments(parser)


def run_subcommand(options: argparse.Namespace) -> None:
    names = options.systems or [options.system]
    setups = [create_setup(options).select_system(name) for name in names]
    with contextlib.ExitStack() as stack:
        clients = [TimedClient(stack.enter_context(start_system(setup))) for setup in setups]
        for round_index in range(options.round_count):
            for client in clients:
                client.run_round(f"round-{round_index}")
    print("| Operation | Input |", *(f"{name} |" for name in names))
    print("|---|---|" + "--:|" * len(setups))
    for name in clients[0].durations_ms:
        samples = [client.durations_ms[name] for client in clients]
        cells = [f"{statistics.median(values):.1f} ({max(values):.1f})" for values in samples]
        print("|", " | ".join([name, *cells]), "|")
