"""A load recorder: raw asynchronous S3 clients, probes in their own processes, and summaries."""

import asyncio
import collections
import contextlib
import functools
import hashlib
import hmac
import json
import multiprocessing
import os
import re
import resource
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

from support import MIB, Cluster
from verdict import report_verdict

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
BLOCK = memoryview(os.urandom(MIB))
# `status` is an HTTP status, or the name of the exception that ended the exchange.
Sample = collections.namedtuple("Sample", "start latency status message sent received")


@functools.cache
def derive_signing_key(secret_key, date):
    key = ("AWS4" + secret_key).encode()
    for part in (date, "us-east-1", "s3", "aws4_request"):
        key = hmac.digest(key, part.encode(), "sha256")
    return key


def encode_head(host, credentials, method, target, length=0, headers=None):
    """The query of `target` must be in canonical form."""
    path, _, query = target.partition("?")
    stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    signed = {"host": host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": stamp}
    signed = sorted(
        (signed | {name.lower(): value for name, value in (headers or {}).items()}).items()
    )
    names = ";".join(name for name, _ in signed)
    lines = "".join(f"{name}:{value}\n" for name, value in signed)
    digest = hashlib.sha256(
        f"{method}\n{path}\n{query}\n{lines}\n{names}\nUNSIGNED-PAYLOAD".encode()
    )
    scope = f"{stamp[:8]}/us-east-1/s3/aws4_request"
    text = f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{digest.hexdigest()}"
    signature = hmac.digest(
        derive_signing_key(credentials[1], stamp[:8]), text.encode(), "sha256"
    ).hex()
    lines += (
        f"content-length:{length}\nauthorization:AWS4-HMAC-SHA256 "
        f"Credential={credentials[0]}/{scope},"
    )
    lines += f"SignedHeaders={names},Signature={signature}\n\n"
    return f"{method} {target} HTTP/1.1\n{lines}".replace("\n", "\r\n").encode()


class Client:
    """Keeps connections alive, and reads a response even while it still sends the body."""

    def __init__(self, endpoint, credentials, tls_context=None, keeps_alive=True):
        self.host, self.credentials = endpoint.split("//")[1], credentials
        self.tls_context, self.keeps_alive, self.idle_connections = tls_context, keeps_alive, []

    async def send_request(self, method, target, body=b"", headers=None, timeout_seconds=120):
        """An integer as `body` is a length."""
        start, sent, received, message, writer, sender = time.monotonic(), 0, 0, "", None, None
        length = body if isinstance(body, int) else len(body)

        async def send_body():
            nonlocal sent
            with contextlib.suppress(OSError):
                while sent < length:
                    block = BLOCK[: length - sent] if isinstance(body, int) else body
                    writer.write(block)
                    sent += len(block)
                    await writer.drain()

        try:
            async with asyncio.timeout(timeout_seconds):
                while self.idle_connections and self.idle_connections[-1][0].at_eof():
                    self.idle_connections.pop()[1].close()
                if self.idle_connections:
                    reader, writer = self.idle_connections.pop()
                else:
                    reader, writer = await asyncio.open_connection(
                        *self.host.split(":"), ssl=self.tls_context, limit=MIB
                    )
                writer.write(
                    encode_head(self.host, self.credentials, method, target, length, headers)
                )
                sender = asyncio.create_task(send_body()) if length else None
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                status, content = int(head[9:12]), b""
                if b"transfer-encoding: chunked" in head:
                    content = await reader.readuntil(b"\r\n0\r\n\r\n")
                elif method != "HEAD" and (match := re.search(rb"content-length: (\d+)", head)):
                    while received < int(match[1]):
                        if not (content := await reader.read(int(match[1]) - received)):
                            raise EOFError
                        received += len(content)
                if len(content) < 2000 and (
                    match := re.search(rb"<Error>.*<Message>(.*)</Message>", content)
                ):
                    message = re.sub(r"\d+", "N", match[1].decode())[:110]
                    status = "ErrorAfter200" if status == 200 else status
                if self.keeps_alive and b"connection: close" not in head and sent == length:
                    self.idle_connections.append((reader, writer))
                    writer = None
        except (OSError, EOFError) as error:
            status = type(error).__name__
        finally:
            if sender:
                sender.cancel()
            if writer:
                writer.transport.abort()
        return Sample(start, time.monotonic() - start, status, message, sent, received)


async def run_open_loop(rate, duration_seconds, send_request):
    start, tasks = time.monotonic(), []
    for index in range(int(rate * duration_seconds)):
        await asyncio.sleep(max(0, start + index / rate - time.monotonic()))
        tasks.append(asyncio.create_task(send_request(index)))
    return await asyncio.gather(*tasks)


async def run_closed_loop(client_count, duration_seconds, send_request, ramp_seconds=0):
    """Each client obeys `Retry-After: 1` after a failure."""
    end, samples = time.monotonic() + duration_seconds, []

    async def run_client(index):
        await asyncio.sleep(ramp_seconds * index / client_count)
        while time.monotonic() < end:
            samples.append(sample := await send_request(index))
            if sample.status not in (200, 204, 206):
                await asyncio.sleep(1)

    await asyncio.gather(*map(run_client, range(client_count)))
    return samples


class Background:
    """Runs a coroutine function in a process of its own."""

    def __init__(self, function, *arguments, cores=None):
        def run_function():
            if cores:
                os.sched_setaffinity(0, cores)
            sender.send(asyncio.run(function(*arguments)))

        self.receiver, sender = multiprocessing.Pipe(False)
        self.process = multiprocessing.get_context("fork").Process(target=run_function, daemon=True)
        self.process.start()
        sender.close()

    def get_result(self):
        return self.receiver.recv()


async def probe_photos(
    endpoints, credentials, rate, duration_seconds, size=200_000, tls_context=None
):
    """Uploads through the first endpoint, and reads each acknowledged upload back
    through the last.
    """
    writer, reader = (Client(endpoints[index], credentials, tls_context) for index in (0, -1))
    samples, prefix = {"put": [], "read_back": []}, os.urandom(4).hex()

    async def run_cycle(index):
        path = f"/photos/probe-{prefix}-{index}"
        samples["put"].append(sample := await writer.send_request("PUT", path, size))
        if sample.status == 200:
            samples["read_back"].append(sample := await reader.send_request("GET", path))
            assert sample.status != 404 and (sample.status != 200 or sample.received == size), (
                sample
            )

    await run_open_loop(rate, duration_seconds, run_cycle)
    return samples


async def probe_health(nodes, duration_seconds):
    async def probe_node(node):
        client = Client("http://" + node["metrics_address"], ("", ""), keeps_alive=False)
        return node["name"], await run_open_loop(
            2, duration_seconds, lambda _: client.send_request("GET", "/readyz")
        )

    return dict(await asyncio.gather(*map(probe_node, nodes)))


def summarize_samples(samples):
    if not samples:
        return "count=0"
    latencies = sorted(sample.latency for sample in samples)
    statuses = collections.Counter(
        f"{sample.status} {sample.message}".strip() for sample in samples
    )
    median, p99 = (latencies[int(len(latencies) * fraction)] for fraction in (0.5, 0.99))
    over_1s, over_2s = (sum(latency > limit for latency in latencies) for limit in (1, 2))
    return (
        f"count={len(samples)} {median=:.3f} {p99=:.3f} max={latencies[-1]:.3f} {over_1s=} "
        f"{over_2s=} "
        f"{dict(statuses.most_common(5))}"
    )


def format_timeline(samples, period_seconds=2):
    """Returns successes/requests and the longest latency for each period."""
    start, periods = (
        min((sample.start for sample in samples), default=0),
        collections.defaultdict(list),
    )
    for sample in samples:
        periods[int((sample.start - start) / period_seconds)].append(sample)
    return " ".join(
        f"{sum(sample.status in (200, 204) for sample in period)}/{len(period)}"
        f"@{max(sample.latency for sample in period):.2f}"
        for _, period in sorted(periods.items())
    )


def read_metrics(node, pattern):
    text = (
        urllib.request.urlopen(f"http://{node['metrics_address']}/metrics", timeout=20)
        .read()
        .decode()
    )
    lines = [line for line in text.splitlines() if re.search(pattern, line) and line[0] != "#"]
    return [line.removeprefix("groupstore_") for line in lines if not line.endswith(" 0")]


def read_memory_mib(node, field="VmHWM"):
    return (
        int(re.search(field + r":\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1])
        // 1024
    )


def read_cpu_ticks():
    """Returns the total, idle and steal ticks of each core that this process may use."""
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    names = {f"cpu{core}" for core in ALL_CORES}
    return {
        row[0]: (sum(map(int, row[1:9])), int(row[4]) + int(row[5]), int(row[8]))
        for row in rows
        if row[0] in names
    }


def format_cpu_usage(initial_ticks):
    parts = []
    for name, ticks in read_cpu_ticks().items():
        total, idle, steal = (
            now - before for now, before in zip(ticks, initial_ticks[name], strict=False)
        )
        parts.append(f"{name}: busy={1 - idle / total:.0%} steal={steal / total:.0%}")
    return ", ".join(parts)


def pin_node(node, cores):
    command = ["taskset", "-a", "-p", "-c", ",".join(map(str, cores)), str(node["pid"])]
    subprocess.run(command, capture_output=True, check=False)


def run_admin(cluster, *arguments):
    result = cluster.run_command("admin", *arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def create_key(cluster, name):
    credentials = name.upper().ljust(20, "0"), os.urandom(20).hex()
    key_file = cluster.directory / f"{name}.json"
    key_file.write_text(
        json.dumps(dict(zip(("access_key", "secret_key"), credentials, strict=False)))
    )
    key_file.chmod(0o600)
    run_admin(cluster, "create-key", name, "--read=*", "--write=*", f"--import={key_file}")
    return credentials


@contextlib.contextmanager
def start_cluster(*arguments, creates_bucket=True):
    """Runs on a tmpfs, so that only the injected latency and bandwidth limit the disks."""
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20g", "tmpfs", directory], check=True)
        try:
            with Cluster(
                Path(directory) / "data", *(text.replace("{tmp}", directory) for text in arguments)
            ) as cluster:
                cluster.credentials = cluster.access_key, cluster.secret_key
                if creates_bucket:
                    cluster.create_client(retries={"total_max_attempts": 8}).create_bucket(
                        Bucket="photos"
                    )
                yield cluster
        finally:
            subprocess.run(["umount", "-l", directory], check=False)


def run_case(check_case):
    """`check_case(is_control)` returns whether the promise was broken, and what was observed."""
    try:
        is_broken, observation = check_case("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error!r}")
        sys.exit(2)
    sys.exit(report_verdict(not is_broken, observation))


ALL_CORES = sorted(os.sched_getaffinity(0))


def read_access_log(cluster):
    """Needs the gateway flag `--access-log {tmp}/access.log`."""
    return [
        json.loads(line)
        for line in (cluster.directory.parent / "access.log").read_text().splitlines()
    ]


def separate_cores(cluster):
    """Gives the gateways the first core and the other nodes the middle ones. Returns
    the clients' cores.
    """
    if len(ALL_CORES) < 3:
        return None
    for node in cluster.manifest["nodes"]:
        pin_node(node, ALL_CORES[:1] if node["role"] == "gateway" else ALL_CORES[1:-1])
    return ALL_CORES[-1:]


def create_certificate(directory):
    """Returns the gateway's flags and a client's context, and makes child processes
    trust the certificate.
    """
    import ssl

    certificate_file, key_file = f"{directory}/certificate.pem", f"{directory}/key.pem"
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj "
        "/CN=localhost"
    )
    command += (
        " -addext subjectAltName=IP:127.0.0.1,DNS:localhost -addext "
        "basicConstraints=critical,CA:FALSE"
    )
    subprocess.run(
        [*command.split(), "-keyout", key_file, "-out", certificate_file],
        check=True,
        capture_output=True,
    )
    os.environ["SSL_CERT_FILE"] = os.environ["AWS_CA_BUNDLE"] = certificate_file
    flags = f"--tls-certificate-file {certificate_file} --tls-key-file {key_file}"
    return flags, ssl.create_default_context(cafile=certificate_file)
