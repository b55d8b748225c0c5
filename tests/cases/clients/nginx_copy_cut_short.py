"""A copy whose gateway dies must not reach the client as a complete 200 response.

nginx speaks HTTP/1.0 to two gateways, which is its default. One is killed while it copies a
large object. PyArrow's S3FileSystem.move then deletes the source.
With --control nginx has `proxy_http_version 1.1`.
"""

import random
import socket
import subprocess
import threading

from case import run_case
from pyarrow.fs import S3FileSystem
from support import MIB, Cluster, wait_until

NGINX_PORT = 17400
NGINX_CONFIGURATION = """
daemon off; master_process off; pid nginx.pid; error_log stderr; events {{}}
http {{
    access_log off;
    client_body_temp_path body; proxy_temp_path proxy;
    fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    upstream gateways {{ server {first}; server {second} backup; }}
    server {{
        listen 127.0.0.1:{port};
        location / {{
            proxy_pass http://gateways; proxy_http_version {version};
            proxy_set_header Host $http_host;
        }}
    }}
}}
"""


def check_behaviour(directory, is_control):
    arguments = ["--storage-nodes=6", "--shards=4", "--fault-injection"]
    with Cluster(
        directory / "cluster", *arguments, "--gateway-args=--memory-budget 2GiB"
    ) as cluster:
        client = cluster.create_client(1, retries={"total_max_attempts": 10})
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="old.mp4", Body=random.randbytes(4 * MIB) * 100)
        cluster.run_command("admin", "set-disk-bandwidth", "40MB").check_returncode()
        version = "1.1" if is_control else "1.0"
        first, second = (endpoint.removeprefix("http://") for endpoint in cluster.endpoints)
        (directory / "nginx.conf").write_text(
            NGINX_CONFIGURATION.format(port=NGINX_PORT, first=first, second=second, version=version)
        )
        nginx = subprocess.Popen(["nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr"])
        try:
            wait_until(lambda: socket.socket().connect_ex(("127.0.0.1", NGINX_PORT)) == 0)
            endpoint = f"http://127.0.0.1:{NGINX_PORT}"
            credentials = {"access_key": cluster.access_key, "secret_key": cluster.secret_key}
            file_system = S3FileSystem(
                endpoint_override=endpoint, region="us-east-1", **credentials
            )
            timer = threading.Timer(2.4, cluster.stop_node, [cluster.list_nodes("gateway")[0]])
            timer.start()
            try:
                file_system.move("photos/old.mp4", "photos/new.mp4")
                is_success, result = True, "PyArrow's move returned"
            except OSError as error:
                is_success, result = False, repr(error)
            timer.join()
        finally:
            nginx.terminate()
            nginx.wait()
        keys = [item["Key"] for item in client.list_objects_v2(Bucket="photos").get("Contents", [])]
        return ("new.mp4" if is_success else "old.mp4") in keys, f"{result}; keys={keys}"


run_case(check_behaviour)
