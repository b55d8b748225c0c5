"""After a restore from the archive, no entry may refer to freed bytes.

A growing file, such as a log, fills each disk. Objects are deleted, and 20 s later the index nodes
are lost. --uploads fills the disks with uploads and tags only, and loses the index as soon as bytes
are freed, which must happen within 20 s. --control leaves the disks half empty.
"""

import contextlib
import itertools
import os
import shutil
import sys
import threading
import time

from botocore.exceptions import BotoCoreError, ClientError
from known_support import (
    count_read_results,
    create_bodies,
    create_bucket,
    describe_status,
    mount_small_disks,
)
from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    get_error_code,
    map_concurrently,
    print_progress,
    put_objects,
    run_case,
)

HAS_FOREIGN_FILE = "--uploads" not in sys.argv and not IS_CONTROL


def find_violation():
    with (
        Cluster(role_keys={"storage": {"group_size": "1MiB"}}) as cluster,
        mount_small_disks(cluster, "48m") as disks,
    ):

        def get_free_kib():
            return [shutil.disk_usage(disk).free >> 10 for disk in disks]

        client = cluster.create_cluster()
        create_bucket(client)
        bodies = create_bodies("deleted", 200)
        put_objects(client, "photos", bodies)
        put_objects(client, "photos", create_bodies("kept", 60))
        time.sleep(4)
        is_finished = threading.Event()

        def grow_foreign_files():
            while not is_finished.wait(0.002):
                for disk in disks:
                    with (
                        contextlib.suppress(OSError),
                        open(disk / "foreign.log", "ab", buffering=0) as file,
                    ):
                        while shutil.disk_usage(disk).free > 128 << 10:
                            file.write(bytes(64 << 10))

        if HAS_FOREIGN_FILE:
            threading.Thread(target=grow_foreign_files, daemon=True).start()
            time.sleep(3)
        elif not IS_CONTROL:
            numbers = itertools.count()
            for size in 1 << 20, 60 << 10:
                failure_count = 0
                while failure_count < 4:
                    try:
                        client.put_object(
                            Bucket="photos", Key=f"filler-{next(numbers)}", Body=bytes(size)
                        )
                        failure_count = 0
                    except (BotoCoreError, ClientError):
                        failure_count += 1
            print_progress("uploads are refused; free KiB:", get_free_kib())

            # Requests without object bytes continue until their changes have used the archive's
            # remaining space.
            def change_tags(key):
                tags = [
                    {"Key": f"tag-{number}", "Value": os.urandom(120).hex()} for number in range(10)
                ]
                try:
                    client.put_object_tagging(Bucket="photos", Key=key, Tagging={"TagSet": tags})
                except ClientError as error:
                    assert get_error_code(error) == "SlowDown", error
                    return False
                return True

            deadline = time.monotonic() + 60
            refused_round_count = 0
            while (
                time.monotonic() < deadline
                and refused_round_count < 10
                and "archive" not in describe_status(cluster)
            ):
                is_accepted = any(map_concurrently(change_tags, list(bodies) * 2))
                refused_round_count = 0 if is_accepted else refused_round_count + 1
        print_progress("free KiB:", free_kib := get_free_kib(), describe_status(cluster))
        objects = [{"Key": key} for key in bodies]
        response = client.delete_objects(Bucket="photos", Delete={"Objects": objects})
        assert "Errors" not in response, response["Errors"][0]
        deleted_at = time.monotonic()
        while time.monotonic() < deleted_at + 20 and (
            HAS_FOREIGN_FILE or sum(get_free_kib()) < sum(free_kib) + 16000
        ):
            time.sleep(0.01)
        cluster.stop_nodes(*cluster.index_names)
        age_seconds = time.monotonic() - deleted_at
        print_progress(
            f"the index is lost {age_seconds:.1f} s after the deletions; free KiB:", get_free_kib()
        )
        if not HAS_FOREIGN_FILE and age_seconds >= 20:
            archive_files = [
                [(path.name[:19], path.stat().st_size) for path in sorted(disk.glob("*archive"))]
                for disk in disks
            ]
            print_progress("archive files:", *archive_files)
            return True, "the deleted bytes were not freed within 20 s"
        is_finished.set()
        time.sleep(0.3)
        for disk in disks:
            (disk / "foreign.log").unlink(missing_ok=True)
        print_progress(cluster.restore_index())
        print_progress("fsck:", cluster.run_admin("fsck", check=False).output[-200:])
        results = count_read_results(client, bodies)
        return not set(results) <= {
            "correct",
            "NoSuchKey",
        }, f"objects deleted {age_seconds:.1f} s before the loss: {results}"


run_case(find_violation)
