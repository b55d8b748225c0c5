"""A copy whose source is partly on down nodes must get SlowDown within 2 s of its last progress.

3 of 10 storage nodes are killed, so some chunks of the sources are unreadable. One client keeps
reading a small object through the same gateway. --control omits that client.
"""

import contextlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import BotoCoreError, ClientError
from case import run_case
from support import MIB, Cluster


def check_behaviour(directory, is_control):
    with Cluster(directory / "cluster", "--storage-nodes=10", "--gateways=1") as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="photos")
        body = os.urandom(40 * MIB)
        for index in range(4):
            client.put_object(Bucket="photos", Key=f"video-{index}", Body=body)
        for node in cluster.list_nodes("storage")[:3]:
            cluster.stop_node(node)
        time.sleep(6)
        client.put_object(Bucket="photos", Key="photo", Body=b"photo")
        client, is_done = cluster.create_client(), threading.Event()

        def read_photo():
            while not is_control and not is_done.wait(0.2):
                with contextlib.suppress(ClientError):
                    client.get_object(Bucket="photos", Key="photo")["Body"].read()

        def copy_video(index):
            start, result = time.monotonic(), "copied"
            try:
                source = f"photos/video-{index}"
                client.copy_object(Bucket="photos", Key=f"copy-{index}", CopySource=source)
            except ClientError as error:
                result = error.response["Error"]["Code"]
            except BotoCoreError as error:
                result = type(error).__name__
            return result, round(time.monotonic() - start, 1)

        threading.Thread(target=read_photo, daemon=True).start()
        with ThreadPoolExecutor(4) as pool:
            results = list(pool.map(copy_video, range(4)))
        is_done.set()
    durations = [seconds for result, seconds in results if result != "copied"]
    assert durations, "no source is unreadable"
    return max(durations) < 8, f"results and seconds of the copies: {results}"


run_case(check_behaviour)
