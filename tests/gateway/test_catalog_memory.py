"""A gateway's cached buckets stay within its memory budget."""

from concurrent.futures import ThreadPoolExecutor

from local_cluster import LocalCluster, wait_until
from s3_clients import send_raw_request

BUCKET_COUNT, RULE_COUNT, MEMORY_BUDGET_MIB = 600, 1000, 128


def read_anonymous_mebibytes(pid):
    with open(f"/proc/{pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("RssAnon")) >> 10


def encode_rules(rules):
    return f"<LifecycleConfiguration>{rules}</LifecycleConfiguration>".encode()


def test_buckets_with_many_lifecycle_rules_are_evicted(tmp_path):
    rules = "".join(
        f"<Rule><ID>{index:064}</ID><Status>Disabled</Status><Filter><Prefix>{index:064}</Prefix>"
        "</Filter><Expiration><Days>30</Days></Expiration></Rule>"
        for index in range(RULE_COUNT)
    )
    arguments = ["--shards=1", f"--gateway-args=--memory-budget={MEMORY_BUDGET_MIB}MiB"]
    with LocalCluster(tmp_path, *arguments) as cluster:

        def wait_for_status(status, *request, **options):
            wait_until(lambda: send_raw_request(cluster, *request, **options)[0] == status)

        def create_bucket(index):
            wait_for_status(200, "PUT", f"/user-{index}")
            wait_for_status(200, "PUT", f"/user-{index}?lifecycle", encode_rules(rules))

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(create_bucket, range(BUCKET_COUNT)))
        for index in [*range(BUCKET_COUNT), 0]:
            wait_for_status(404, "GET", f"/user-{index}/absent", gateway_index=1)
        # One of the gateways applies the rules, in the order of the buckets' names.
        expiry = "<Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration>"
        rule = f"<Rule><Status>Enabled</Status><Filter/>{expiry}</Rule>"
        wait_for_status(200, "PUT", "/zzz")
        wait_for_status(200, "PUT", "/zzz/expired")
        wait_for_status(200, "PUT", "/zzz?lifecycle", encode_rules(rule))
        wait_for_status(404, "GET", "/zzz/expired")
        for gateway in cluster.list_nodes("gateway"):
            assert read_anonymous_mebibytes(gateway["pid"]) < MEMORY_BUDGET_MIB
