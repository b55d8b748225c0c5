"""A copy that fails after its early 200 must not make PyArrow's move delete the source.

nginx has the settings of MinIO's documentation: HTTP/1.1 and `chunked_transfer_encoding off`.
With --chain, a default nginx is in front of one with HTTP/1.1 instead. The gateway is paused for
2 s during the copy, or killed with --kill. With --slow-disks no node fails, and the disks are
limited to 10 MB/s. --control keeps chunked encoding.
"""

import json
import os
import random
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from case import run_case
from pyarrow.fs import S3FileSystem
from support import MIB, Cluster, wait_until

FRONT_PORT, BACK_PORT = 17400, 17401
HAS_SLOW_DISKS = "--slow-disks" in sys.argv
NGINX_CONFIGURATION = """
daemon off; master_process off; pid nginx.pid; error_log stderr; events {{}}
http {{
    access_log off;
    client_body_temp_path body; proxy_temp_path proxy;
    fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    proxy_buffering off; proxy_set_header Host $http_host; proxy_set_header Connection "";
    upstream gateways {{ server {first}; server {second} backup; }}
    server {{ listen 127.0.0.1:{front}; location / {{ proxy_pass http://127.0.0.1:{back}; }} }}
    server {{
        listen 127.0.0.1:{back};
        location / {{
            proxy_pass http://gateways;
            proxy_http_version 1.1; chunked_transfer_encoding {chunked};
        }}
    }}
}}
"""


def check_behaviour(directory, is_control):
    access_log, is_chain = directory / "access.log", "--chain" in sys.argv
    arguments = ["--storage-nodes=6", "--shards=4", "--fault-injection"]
    arguments.append(f"--gateway-args=--access-log {access_log} --memory-budget 2GiB")
    with Cluster(directory / "cluster", *arguments) as cluster:
        client = cluster.create_client(1, retries={"total_max_attempts": 10})
        client.create_bucket(Bucket="photos")
        size_mib, bandwidth = (120, "10MB") if HAS_SLOW_DISKS else (300, "40MB")
        client.put_object(Bucket="photos", Key="old.mp4", Body=random.randbytes(MIB) * size_mib)
        cluster.run_command("admin", "set-disk-bandwidth", bandwidth).check_returncode()
        first, second = (endpoint.removeprefix("http://") for endpoint in cluster.endpoints)
        settings = {"front": FRONT_PORT, "back": BACK_PORT, "first": first, "second": second}
        chunked = "on" if is_control or is_chain else "off"
        (directory / "nginx.conf").write_text(
            NGINX_CONFIGURATION.format(**settings, chunked=chunked)
        )
        nginx = subprocess.Popen(["nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr"])
        try:
            wait_until(lambda: socket.socket().connect_ex(("127.0.0.1", BACK_PORT)) == 0)
            file_system = S3FileSystem(
                endpoint_override=f"http://127.0.0.1:{FRONT_PORT if is_chain else BACK_PORT}",
                region="us-east-1",
                access_key=cluster.access_key,
                secret_key=cluster.secret_key,
            )
            with ThreadPoolExecutor(1) as pool:
                move = pool.submit(file_system.move, "photos/old.mp4", "photos/new.mp4")
                time.sleep(2)
                gateway = cluster.list_nodes("gateway")[0]
                if "--kill" in sys.argv:
                    cluster.stop_node(gateway)
                elif not HAS_SLOW_DISKS:
                    os.kill(gateway["pid"], signal.SIGSTOP)
                    time.sleep(2)
                    os.kill(gateway["pid"], signal.SIGCONT)
        finally:
            nginx.terminate()
            nginx.wait()
        time.sleep(1)
        keys = [item["Key"] for item in client.list_objects_v2(Bucket="photos").get("Contents", [])]
        records = map(json.loads, access_log.read_text().splitlines())
        copy_results = [
            (record["status"], record.get("error_code"))
            for record in records
            if record["operation"] == "CopyObject"
        ]
        return bool(keys), f"{keys=} move_error={move.exception()} {copy_results=}"


run_case(check_behaviour)
