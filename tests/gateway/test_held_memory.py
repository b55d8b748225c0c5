"""What a request holds besides its body counts toward the budget, and blocks no other client."""

import contextlib
import json
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from raw_http import format_head, open_connection, receive_response

from benchmark.host import read_peak_mebibytes
from local_cluster import LocalCluster, wait_until
from s3_clients import create_client, list_keys, send_raw_request, send_unsigned_request

BUDGET_MIB = 128
FORM_HEADERS = "Content-Type: multipart/form-data; boundary=b\r\nContent-Length: 100000\r\n"
OUT_OF_MEMORY_METRIC = 'groupstore_refusals_total{reason="out_of_memory"}'


@pytest.fixture
def small_cluster(tmp_path):
    arguments = "--gateways=1", f"--gateway-args=--memory-budget={BUDGET_MIB}MiB"
    with LocalCluster(tmp_path, *arguments) as cluster:
        create_client(cluster).create_bucket(Bucket="photos")
        yield cluster


@pytest.fixture
def send_and_hold(small_cluster):
    """Sends bytes on a new connection, which stays open and unread until the test ends."""
    client = create_client(small_cluster)
    with contextlib.ExitStack() as stack:

        def send_bytes(data):
            connection = stack.enter_context(open_connection(client, receive_buffer_size=4096))
            with contextlib.suppress(ConnectionError):
                connection.sendall(data)
            return connection

        yield send_bytes


def assert_within_budget(cluster):
    assert read_peak_mebibytes(cluster.list_nodes("gateway")[0]["pid"]) <= BUDGET_MIB


def wait_for_connections(cluster, count):
    metric = 'groupstore_state{name="connections"}'
    wait_until(lambda: cluster.sum_metrics("gateway")[metric] >= count, 30)


def format_reader_head(cluster, method, target, headers=""):
    """Returns a head that is presigned with a new read-only key."""
    arguments = "reader", "--read=photos", f"--cluster={cluster.directory}"
    key = json.loads(cluster.run_admin("create-key", *arguments).stdout)
    request = AWSRequest(method, cluster.manifest["endpoints"][0] + target)
    credentials = Credentials(key["access_key"], key["secret_key"])
    S3SigV4QueryAuth(credentials, "s3", cluster.manifest["region"]).add_auth(request)
    url = urlsplit(request.url)
    head = f"{method} {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n"
    return f"{head}{headers}\r\n".encode()


def test_concurrent_batch_deletions(small_cluster):
    objects = "".join(f"<Object><Key>{index}</Key></Object>" for index in range(1000))
    document = f"<Delete><Quiet>true</Quiet>{objects}</Delete>".encode()

    def delete_objects(_):
        return send_raw_request(small_cluster, "POST", "/photos?delete=", document)[0]

    with ThreadPoolExecutor(128) as pool:
        statuses = set(pool.map(delete_objects, range(256)))
    assert statuses - {503} == {200}
    assert_within_budget(small_cluster)


@pytest.mark.parametrize(
    "query", ["+&" * 16_000, "x-amz-meta-a=" + "+" * 32_000], ids=["many", "copied"]
)
def test_anonymous_heads_with_long_queries(small_cluster, send_and_hold, query):
    for _ in range(600):
        send_and_hold(f"POST /absent?{query} HTTP/1.1\r\nHost: a\r\n{FORM_HEADERS}\r\n".encode())
    wait_for_connections(small_cluster, 600)
    # Connections have a quarter of the budget, and the pools for bodies are empty.
    assert read_peak_mebibytes(small_cluster.list_nodes("gateway")[0]["pid"]) <= BUDGET_MIB * 0.6


def test_query_has_a_limit_of_parameters(small_cluster):
    url = f"{small_cluster.manifest['endpoints'][0]}/photos?"
    assert send_unsigned_request("GET", url + "x-a&" * 128).status == 403
    assert send_unsigned_request("GET", url + "x-a&" * 129).status == 400


def test_unread_listings_leave_memory_for_another_key(small_cluster, send_and_hold):
    client = create_client(small_cluster)
    keys = [f"{index:03}" + "k" * 1000 for index in range(1000)]
    with ThreadPoolExecutor(10) as pool:
        list(pool.map(lambda key: client.put_object(Bucket="photos", Key=key), keys))
    head = format_reader_head(small_cluster, "GET", "/photos?list-type=2")
    statuses = {send_and_hold(head).recv(12) for _ in range(200)}
    assert_within_budget(small_cluster)
    assert statuses == {b"HTTP/1.1 200", b"HTTP/1.1 503"}
    assert list_keys(client, "photos") == keys


def test_slow_documents_leave_memory_for_another_key(small_cluster, send_and_hold):
    deletion = {"Objects": [{"Key": "a"}]}
    headers = "Content-Length: 1000000\r\n"
    head = format_reader_head(small_cluster, "POST", "/photos?delete=", headers)
    connections = [send_and_hold(head + b" " * 40_000) for _ in range(300)]
    client = create_client(small_cluster, retries={"total_max_attempts": 1})

    def delete_after_refusals():
        wait_until(lambda: small_cluster.sum_metrics("gateway")[OUT_OF_MEMORY_METRIC] > 0, 30)
        # These take the memory that the refused documents have freed.
        connections.extend(send_and_hold(head + b" ") for _ in range(300))
        return client.delete_objects(Bucket="photos", Delete=deletion)["Deleted"]

    assert run_while_trickling(connections, delete_after_refusals) == deletion["Objects"]


def test_slow_form_fields_give_up_their_connection_slots(small_cluster, send_and_hold):
    client = create_client(small_cluster)
    count = int(small_cluster.sum_metrics("gateway")['groupstore_state{name="max_connections"}'])
    head = f"POST /absent HTTP/1.1\r\nHost: a\r\n{FORM_HEADERS}\r\n--".encode()
    connections = [send_and_hold(head) for _ in range(count)]

    def check_served():
        connection = send_and_hold(format_head(client, "GET", "absent"))
        return receive_response(connection).status == 404

    def wait_until_served():
        wait_for_connections(small_cluster, count)
        wait_until(check_served, 10)

    run_while_trickling(connections, wait_until_served)


def run_while_trickling(connections, function):
    """Returns the result of `function`, and meanwhile sends single bytes on each connection."""
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(function)
        while not future.done():
            for connection in connections:
                with contextlib.suppress(ConnectionError):
                    connection.send(b" ")
            time.sleep(0.1)
        return future.result()
