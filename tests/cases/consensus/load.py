"""Records client operations and checks them.

Each register has one writer with rising values, so a read must return at least the highest value
that was acknowledged or read before it started. Each append is a PUT to a versioned bucket, resent
with its Idempotency-Key until it succeeds, and must become exactly one version.
"""

import asyncio
import collections
import hashlib
import itertools
import random
import re
import threading
import time

import aiohttp
from harness import wait_until
from yarl import URL

REGISTER_COUNT = 64
WRITER_COUNT = 8


class Load:
    def __init__(self, cluster, delay_seconds=0.02, metadata_bytes=0, is_verbose=True):
        self.cluster, self.delay_seconds = cluster, delay_seconds
        self.metadata_bytes, self.is_verbose = metadata_bytes, is_verbose
        self.floors, self.sent_values = [0] * REGISTER_COUNT, [0] * REGISTER_COUNT
        self.values_by_etag, self.unanswered_writes = {}, set()
        self.appends, self.pending_etags = [], set()
        self.counts, self.violations = collections.Counter(), []
        self.max_latency_seconds, self.is_running = 0, True

    def __enter__(self):
        self.cluster.store_objects(["/registers", "/appends"], None)
        document = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
        wait_until(
            lambda: (
                self.cluster.send_request("PUT", "/appends", document, {"versioning": ""})[0] == 200
            )
        )
        self.thread = threading.Thread(target=lambda: asyncio.run(self.run_clients()), daemon=True)
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_running = False
        self.thread.join()

    def count_failures(self):
        return sum(
            count for (_, status), count in list(self.counts.items()) if status not in (200, 404)
        )

    def record_violation(self, description):
        self.violations.append(description)
        if self.is_verbose and len(self.violations) <= 10:
            print(time.strftime("%T"), "VIOLATION", description)

    async def send_request(self, method, path, body=None, query=None, headers=None):
        await asyncio.sleep(random.random() * 2 * self.delay_seconds)
        gateway = random.choice(self.cluster.gateways)
        target, headers = self.cluster.sign_request(gateway, method, path, query, headers)
        start = time.monotonic()
        try:
            url = URL(f"http://127.0.0.1:{gateway.port + 2}{target}", encoded=True)
            async with self.session.request(method, url, data=body, headers=headers) as response:
                result = response.status, response.headers, await response.read()
        except (TimeoutError, aiohttp.ClientError):
            result = 0, {}, b""
        self.max_latency_seconds = max(self.max_latency_seconds, time.monotonic() - start)
        self.counts[method, result[0]] += 1
        if result[0] not in (0, 200, 404, 503) or b"NoSuchBucket" in result[2]:
            self.record_violation(f"{method} {path}: status={result[0]} {result[2][:400]}")
        return result

    async def write_registers(self, writer_index):
        while self.is_running:
            index = random.randrange(writer_index, REGISTER_COUNT, WRITER_COUNT)
            value = self.sent_values[index] = self.sent_values[index] + 1
            body = f"{index} {value}".encode()
            self.values_by_etag[hashlib.md5(body).hexdigest()] = value
            headers = {"x-amz-meta-padding": "p" + random.randbytes(self.metadata_bytes // 2).hex()}
            status, _, _ = await self.send_request(
                "PUT", f"/registers/{index}", body, headers=headers
            )
            if status == 200:
                self.floors[index] = max(self.floors[index], value)
            elif status == 0:
                self.unanswered_writes.add((index, value))

    def check_read(self, operation, index, value, floor):
        if (
            not floor <= value <= self.sent_values[index]
            and (index, value) not in self.unanswered_writes
        ):
            self.record_violation(
                f"{operation} of register {index} returned value={value}, expected at least {floor}"
            )
        self.floors[index] = max(self.floors[index], value)

    async def read_registers(self):
        while self.is_running:
            index, floors = random.randrange(REGISTER_COUNT), list(self.floors)
            if random.random() < 0.1:
                status, _, body = await self.send_request(
                    "GET", "/registers", query={"list-type": "2"}
                )
                etags = dict(
                    re.findall(r"<Key>(\d+)</Key>.*?<ETag>.*?([0-9a-f]{32})", body.decode())
                )
                for index in range(REGISTER_COUNT if status == 200 else 0):
                    self.check_read(
                        "LIST",
                        index,
                        self.values_by_etag.get(etags.get(str(index)), 0),
                        floors[index],
                    )
                continue
            status, _, body = await self.send_request("GET", f"/registers/{index}")
            if status in (200, 404):
                self.check_read(
                    "GET", index, int(body.split()[1]) if status == 200 else 0, floors[index]
                )

    async def append_versions(self, writer_index):
        for number in itertools.count():
            path, token, expected_id = (
                f"/appends/{writer_index}-{number // 4}",
                f"{writer_index}-{number}",
                None,
            )
            if self.appends and random.random() < 0.2:
                path, token, expected_id = random.choice(self.appends)
            status = 0
            while status != 200:
                if not self.is_running:
                    return self.pending_etags.add(hashlib.md5(token.encode()).hexdigest())
                status, headers, _ = await self.send_request(
                    "PUT", path, token.encode(), headers={"idempotency-key": token}
                )
            version_id = headers.get("x-amz-version-id")
            if expected_id is None:
                self.appends.append((path, token, version_id))
            elif version_id != expected_id:
                self.record_violation(
                    f"the resent token={token} got version_id={version_id}, expected {expected_id}"
                )

    async def run_clients(self):
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=20)) as self.session:
            clients = [
                client(index)
                for index in range(WRITER_COUNT)
                for client in (self.write_registers, self.append_versions)
            ]
            await asyncio.gather(*clients, *(self.read_registers() for _ in range(12)))

    def check_final_state(self):
        listed, query = {}, {"versions": ""}
        for _ in range(1000):
            status, body = self.cluster.send_request("GET", "/appends", query=query)
            text = body.decode()
            if status != 200:
                return self.record_violation(
                    f"the final listing failed: status={status} {text[:300]}"
                )
            for version in re.findall(r"<Version>.*?</Version>", text):
                fields = dict(re.findall(r"<(\w+)>([^<]*)</", version))
                listed[f"/appends/{fields['Key']}", fields["VersionId"]] = re.search(
                    "[0-9a-f]{32}", fields["ETag"]
                )[0]
            if "<IsTruncated>true" not in text:
                break
            query |= {
                "key-marker": re.search("<NextKeyMarker>(.*?)<", text)[1],
                "version-id-marker": re.search("<NextVersionIdMarker>(.*?)<", text)[1],
            }
        for path, token, version_id in self.appends:
            if listed.pop((path, version_id), None) != hashlib.md5(token.encode()).hexdigest():
                self.record_violation(f"the acknowledged token={token} at {path} is lost")
        for version, etag in listed.items():
            if etag not in self.pending_etags:
                self.record_violation(f"version={version} is a duplicate")
        paths = [f"/registers/{index}" for index in range(REGISTER_COUNT)]
        for index, (status, body) in enumerate(self.cluster.send_requests("GET", paths)):
            self.check_read(
                f"final GET with status={status}",
                index,
                int(body.split()[1]) if status == 200 else 0,
                self.floors[index],
            )
