import html
import json
import os
import re

import pytest
from operated_cluster import OperatedCluster, fetch_text, run_command

from local_cluster import REPOSITORY, wait_until

NAME_WITH_MARKUP = "<i>slow</i> & co"
CHROMIUM_COMMAND = [
    os.environ.get("CHROMIUM", "chromium"),
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    *(["--no-sandbox"] if os.geteuid() == 0 else []),
]


@pytest.fixture(scope="module")
def busy_cluster(tmp_path_factory):
    with OperatedCluster(tmp_path_factory.mktemp("cluster")) as cluster, cluster.run_load():
        yield cluster


def test_status_page_names_the_slow_node_and_stage(busy_cluster, tmp_path):
    busy_cluster.add_node("storage", f"--name={NAME_WITH_MARKUP}", "--sync-latency-ms=300")
    url = f"http://{busy_cluster.get_node('gateway-0')['metrics_address']}/"
    arguments = f"--user-data-dir={tmp_path}", "--virtual-time-budget=3000", "--dump-dom", url
    page = ""

    def shows_slow_node():
        nonlocal page
        page = run_command([*CHROMIUM_COMMAND, *arguments]).stdout
        return re.search(f"{html.escape(NAME_WITH_MARKUP)} is slow: [^<]*Disk sync", page)

    wait_until(shows_slow_node)
    assert "<i>" not in page
    assert not re.search("NaN|undefined", page)
    assert re.search(r"PUT per second<strong[^>]*>[1-9]", page)
    for text in "Commit to index", "Group records per sync", "<polyline", "index-2", "storage-3":
        assert text in page


def test_status_document_reports_rates_and_tolerated_failures(busy_cluster):
    def fetch_status():
        return json.loads(fetch_text(busy_cluster.get_node("storage-0"), "/status.json"))

    def has_plausible_rate():
        activity = fetch_status()["activity"]
        # Four uploaders pause for 50 ms between requests.
        return activity and 0 < activity["total"]["rates"].get("put_succeeded", 0) <= 90

    wait_until(has_plausible_rate)
    cluster = fetch_status()["cluster"]
    assert cluster["tolerated_storage_failures"] == 2
    assert 0 < cluster["free_bytes"] < cluster["capacity_bytes"]


@pytest.mark.parametrize("file_name", ["alerts.yml", "grafana-dashboard.json"])
def test_monitoring_files_use_only_exported_metrics(busy_cluster, file_name):
    exported = "".join(fetch_text(node, "/metrics") for node in busy_cluster.list_nodes())
    text = (REPOSITORY / "monitoring" / file_name).read_text().replace('\\"', '"')
    selectors = re.findall(r'\b(?:groupstore|process)_\w+(?:\{(?!job)\w+="\w+")?', text)
    assert len(selectors) > 10
    assert [name for name in selectors if not re.search(rf"\n{re.escape(name)}\W", exported)] == []
