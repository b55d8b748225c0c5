"""Deleting the many delete markers of one key must not block the writers of other keys.

A key has one version and 25,000 delete markers. 25 concurrent DeleteObjects requests remove the
markers in listing order, while another client writes unrelated keys. --control spreads the markers
over 1,000 keys.
"""

import asyncio
import itertools
import time

from async_client import Client
from case import run_case
from support import create_md5_header

MARKER_COUNT, MAX_OBSERVATION_SECONDS = 25000, 70


async def run_clients(client, key_count):
    async def send_until_accepted(method, key, request_id):
        for _ in range(20):
            response = await client.send_request(
                method, f"/photos/{key}", None, {"idempotency-key": request_id}
            )
            if response.status in (200, 204):
                return response.headers["x-amz-version-id"]
        raise RuntimeError(f"{method} got status={response.status}")

    async def create_markers():
        while (index := next(indexes)) < MARKER_COUNT:
            key = f"lock-{index % key_count}"
            markers.append((key, await send_until_accepted("DELETE", key, str(index))))

    def delete_batch(batch):
        entries = "".join(
            f"<Object><Key>{key}</Key><VersionId>{version_id}</VersionId></Object>"
            for key, version_id in batch
        )
        body = f"<Delete><Quiet>true</Quiet>{entries}</Delete>".encode()
        return client.send_request(
            "POST",
            "/photos",
            {"delete": ""},
            {"content-md5": create_md5_header(body)["Content-MD5"]},
            body,
        )

    indexes, markers, puts = itertools.count(), [], []
    for index in range(key_count):
        await send_until_accepted("PUT", f"lock-{index}", "first version")
    await asyncio.gather(*(create_markers() for _ in range(100)))
    markers.reverse()
    start = time.monotonic()
    deletions = asyncio.gather(
        *(delete_batch(markers[index : index + 1000]) for index in range(0, MARKER_COUNT, 1000))
    )

    def list_failure_times():
        return [put.result().end for put in puts if put.done() and put.result().status != 200]

    while time.monotonic() < min(
        start + MAX_OBSERVATION_SECONDS, max(list_failure_times(), default=start) + 8
    ):
        for _ in range(10):
            puts.append(
                asyncio.create_task(
                    client.send_request("PUT", f"/photos/other-{len(puts)}", body=b"photo")
                )
            )
        await asyncio.sleep(0.1)
    await asyncio.gather(deletions, *puts)
    failure_times = list_failure_times()
    stall_seconds = max(failure_times, default=start) - start
    return (
        stall_seconds < 4,
        f"{len(failure_times)} of {len(puts)} PUTs of other keys failed, the last after "
        f"{stall_seconds:.0f} s",
    )


def check_behaviour(cluster, is_control):
    client = cluster.create_client(retries={"total_max_attempts": 5})
    client.create_bucket(Bucket="photos")
    client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
    host, port = cluster.list_nodes("gateway")[0]["s3_address"].split(":")
    return asyncio.run(
        run_clients(
            Client(host, int(port), False, cluster.access_key, cluster.secret_key),
            1000 if is_control else 1,
        )
    )


run_case(check_behaviour, "--gateways=1")
