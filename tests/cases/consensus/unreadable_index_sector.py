"""One unreadable sector on one of three index replicas must not make objects unreadable.

Trigger: one 4 KiB block of a table file of index-0 returns EIO. The block is moved to the end of
the file system, and the loop device is then shortened by that block.
"""

import collections
import os
import signal
import time

from harness import Cluster, run, run_case, wait_until

BLOCK_BYTES = 4096


def check_sector(is_control):
    with Cluster(init_arguments=["--shards=8"], disk=("ext4", 1024), gateway_count=1) as cluster:
        node = cluster.index_nodes[0]
        paths = [f"/photos/key-{number}" for number in range(3000)]
        cluster.store_objects(["/photos"], None)
        cluster.store_objects(paths, b"x")
        # This flushes the rows to table files.
        cluster.run_command("admin", "reclaim").check_returncode()
        # A new cluster verifies its stores within a minute, and then only every 15 days.
        cluster.run_command("admin", "scrub").check_returncode()

        def list_failures(paths):
            responses = zip(paths, cluster.send_requests("GET", paths), strict=False)
            return {path: response for path, response in responses if response[0] != 200}

        def resize_device(byte_count):
            os.truncate(node.image, byte_count)
            for device in run("losetup", "-n", "-O", "NAME", "-j", node.image).stdout.split():
                run("losetup", "-c", device)

        image_bytes, failures = node.image.stat().st_size, {}
        # The block must hold rows of a shard that the node leads, so up to five blocks are tried.
        for attempt_number, fraction in enumerate([0.45, 0.2, 0.7, 0.32, 0.58], 1):
            node.stop(signal.SIGTERM)
            resize_device(image_bytes)
            table_file = max(
                (node.directory / "store").glob("*.sst"), key=lambda path: path.stat().st_size
            )
            block_index = int(table_file.stat().st_size * fraction) // BLOCK_BYTES
            block = table_file.read_bytes()[block_index * BLOCK_BYTES :][:BLOCK_BYTES]
            run("umount", node.directory)
            offset = image_bytes - (6 - attempt_number) * BLOCK_BYTES
            with open(node.image, "r+b") as image:
                os.pwrite(image.fileno(), block, offset)
            commands = f"bmap /store/{table_file.name} {block_index} {offset // BLOCK_BYTES}\n"
            run("debugfs", "-w", "-f", "-", node.image, input=commands)
            run("mount", "-o", "loop", node.image, node.directory)
            if not is_control:
                resize_device(offset)
            node.start()
            wait_until(lambda: node.is_ready() or not node.is_running())
            time.sleep(7)
            if failures := list_failures(list(list_failures(paths))):
                break
        deadline = time.monotonic() + 70
        while failures and time.monotonic() < deadline:
            time.sleep(1)
            failures = list_failures(list(failures))
        list_status, _ = cluster.send_request(
            "GET",
            "/photos",
            query={"list-type": "2", "prefix": min(failures, default="/photos/")[8:]},
        )
        time.sleep(7)
        status = cluster.get_status()
        print(list(failures.values())[:1])
        statuses = dict(collections.Counter(status for status, _ in failures.values()))
        return not failures, (
            f"failed GETs by status after 70 s of retries: {statuses}, list_status={list_status}, "
            f"health 7 s later={status['health']}, problems={status['problems']}, "
            f"exit_code={node.process.poll()}"
        )


run_case(check_sector)
