"""The target must converge.

The link to the target carries 32 Mbit/s (tc, in this network namespace). The first copy has 400
photos of 1 MB, which is about 105 s of transfer. --control writes them 20 at a time, over the same
link.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from sites import BUCKET, IS_CONTROL, Site, list_keys, run_case
from support import wait_until

OBJECT_COUNT, OBJECT_SIZE = 400, 1_000_000
DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", "150"))
LINK_COMMANDS = """set -e
test "$(ip -o link show up | wc -l)" = 1
ip link set lo mtu 1500 gso_max_segs 1
tc qdisc add dev lo root handle 1: htb default 0 direct_qlen 100000
tc class add dev lo parent 1: classid 1:1 htb rate 32mbit quantum 1514 burst 64k cburst 64k
tc qdisc add dev lo parent 1:1 pfifo limit 1000
tc filter add dev lo parent 1: protocol ip u32 match ip dport 17700 0xffff flowid 1:1"""


def check_progress(directory, stack):
    subprocess.run(LINK_COMMANDS, shell=True, check=True)
    first = stack.enter_context(Site(directory / "first", 17500, "--parity=1", shard_count=32))
    second = stack.enter_context(Site(directory / "second", 17700, "--parity=1"))
    unthrottled_client = second.create_client(1, retries={"total_max_attempts": 5})
    first.create_target(second.endpoints[0], second.create_credential())

    def put_photo(number):
        first.client.put_object(Bucket=BUCKET, Key=f"photo-{number}", Body=os.urandom(OBJECT_SIZE))

    def count_copies():
        return len(list_keys(unthrottled_client))

    if not IS_CONTROL:
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(put_photo, range(OBJECT_COUNT)))
    first.start_replication()
    start = time.monotonic()
    for number in range(OBJECT_COUNT if IS_CONTROL else 0):
        wait_until(lambda number=number: number - count_copies() < 20)
        put_photo(number)
    while count_copies() < OBJECT_COUNT and time.monotonic() - start < DURATION_SECONDS:
        time.sleep(5)
        feed = first.get_feed()
        print(
            f"{time.monotonic() - start:.0f} s: {count_copies()} {feed['dead_letter_count']} "
            f"{feed['error']}"
        )
    statistics = subprocess.getoutput("tc -s class show dev lo classid 1:1").split()
    sent_megabytes = int(statistics[statistics.index("Sent") + 1]) / 1e6
    return count_copies() == OBJECT_COUNT, (
        f"{count_copies()} of {OBJECT_COUNT} objects of 1 MB arrived in "
        f"{time.monotonic() - start:.0f} s, "
        f"while the link carried {sent_megabytes:.0f} MB"
    )


run_case(check_progress)
