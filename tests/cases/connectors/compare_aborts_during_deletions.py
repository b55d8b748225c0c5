"""`compare` must print each different key, also while changes are within the lag.

Each request to the target takes 30 ms. Clients write and delete other objects while `compare
--metadata` runs 30 times. --control only writes them.
"""

import threading
import time

from sites import BUCKET, IS_CONTROL, Site, connect_sites, run_case, wait_until_caught_up


def check_comparison(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700))
    connect_sites(first, second).on_request = lambda *_: time.sleep(0.03)
    second.client.put_object(Bucket=BUCKET, Key="z-only-at-target", Body=b"x")
    wait_until_caught_up(first)
    has_ended = threading.Event()

    def change_objects(writer_id):
        keys = [f"photo-{writer_id}-{number}" for number in range(30)]
        while not has_ended.is_set():
            for key in keys:
                first.client.put_object(Bucket=BUCKET, Key=key, Body=b"x")
            for key in [] if IS_CONTROL else keys:
                first.client.delete_object(Bucket=BUCKET, Key=key)

    for writer_id in range(8):
        thread = threading.Thread(target=change_objects, args=(writer_id,))
        thread.start()
        stack.callback(thread.join)
    stack.callback(has_ended.set)
    command = ["admin", "compare", BUCKET, "--target", "other", "--metadata"]
    results = [first.run_command(*command) for _ in range(30)]
    errors = [
        x.stderr.partition("Error:")[2].split()[:13] for x in results if "z-only" not in x.stdout
    ]
    return (
        not errors,
        f"{len(errors)} of 30 comparisons omitted the extra key: {' '.join(sum(errors[:1], []))}",
    )


run_case(check_comparison)
