"""`groupstore status` and the status page report what clients get and what is at risk."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
import time

import pytest
from botocore.exceptions import ClientError
from operated_cluster import OperatedCluster, fetch_text
from playwright.sync_api import expect, sync_playwright

from cluster_health import wait_until_healthy
from local_cluster import wait_until
from s3_clients import create_client

PHONE_VIEWPORT = {"width": 375, "height": 700}
DESKTOP_VIEWPORT = {"width": 1400, "height": 900}
PAGE_TIMEOUT_MS = 60_000


def list_problems(cluster):
    return cluster.get_status()["problems"]


def wait_for_problem(cluster, text):
    wait_until(lambda: any(text in problem for problem in list_problems(cluster)))


def set_sync_latency(cluster, node, latency_ms):
    result = cluster.run_admin("set-sync-latency", f"--node={node['rpc_address']}", latency_ms)
    assert result.returncode == 0, result.stderr


@contextlib.contextmanager
def pause_node(node):
    os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(node["pid"], signal.SIGCONT)


@contextlib.contextmanager
def open_page(node, viewport):
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=shutil.which(os.environ.get("CHROMIUM", "chromium")),
            args=["--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
        )
        page = browser.new_page(viewport=viewport)
        page.goto(f"http://{node['metrics_address']}/")
        expect.set_options(timeout=PAGE_TIMEOUT_MS)
        yield page
        browser.close()


def test_refused_uploads_and_dead_gateways_are_unavailable(tmp_path):
    with OperatedCluster(tmp_path, "--fault-injection") as cluster:
        client = create_client(cluster, retries={"max_attempts": 0})
        client.create_bucket(Bucket="photos")
        for node in cluster.list_nodes("storage"):
            set_sync_latency(cluster, node, "3000")
        is_stopped = threading.Event()

        def upload_objects():
            while not is_stopped.wait(0.05):
                with contextlib.suppress(ClientError):
                    client.put_object(Bucket="photos", Key="photo", Body=b"photo")

        uploader = threading.Thread(target=upload_objects)
        uploader.start()
        try:
            wait_for_problem(cluster, "100.0% of requests fail")
            assert cluster.get_status()["health"] == "unavailable"
            wait_for_problem(cluster, "storage-0 is slow")
            with open_page(cluster.get_node("index-0"), DESKTOP_VIEWPORT) as page:
                expect(page.locator("#health")).to_have_text("unavailable")
                expect(page.locator(".tile", has_text="PUT p99").locator("strong")).to_have_text(
                    "–"
                )
        finally:
            is_stopped.set()
            uploader.join()
        for node in cluster.list_nodes("storage"):
            set_sync_latency(cluster, node, "0")
        wait_until_healthy(cluster)
        cluster.kill_nodes(cluster.list_nodes("gateway"))
        status = cluster.get_status()
        assert status["health"] == "unavailable" and "no gateway answers" in status["problems"]
        metrics_node = cluster.get_node("index-1")
        wait_until(lambda: '{name="cluster_health"} 2' in fetch_text(metrics_node, "/metrics"))


@pytest.mark.parametrize(
    ("names", "latency_ms"),
    [(["storage-1"], "100"), (["storage-2"], "10000"), (["index-0", "index-2"], "100")],
)
def test_slow_disk_is_named_for_as_long_as_it_is_slow(tmp_path, names, latency_ms):
    with OperatedCluster(tmp_path, "--fault-injection") as cluster:
        nodes = [cluster.get_node(name) for name in names]
        for node in nodes:
            set_sync_latency(cluster, node, latency_ms)

        def are_all_named():
            text = str(list_problems(cluster))
            return all(f"{node['name']} is slow" in text for node in nodes)

        wait_until(are_all_named)
        for _ in range(12):
            time.sleep(0.5)
            assert are_all_named()
        assert all(node["data_directory"] in cluster.check_output("status") for node in nodes)
        for node in nodes:
            set_sync_latency(cluster, node, "0")
        wait_until_healthy(cluster)


def test_nodes_that_do_not_answer_are_not_up_without_a_controller(tmp_path):
    with OperatedCluster(tmp_path, "--shards=28") as cluster:
        wait_until_healthy(cluster)
        survivor = cluster.get_node("index-2")

        def has_current_map():
            line = f'{{name="cluster_map_version"}} {cluster.get_map()["version"]}\n'
            return line in fetch_text(survivor, "/metrics")

        wait_until(has_current_map)
        killed = cluster.list_nodes("index")[:2] + cluster.list_nodes("storage")[:3]
        cluster.kill_nodes(killed)
        status = cluster.get_status()
        states = {node["name"]: node["state"] for node in status["nodes"]}
        assert {states[node["name"]] for node in killed} == {"unreachable"}
        assert (status["health"], status["tolerated_storage_failures"]) == ("unavailable", 0)
        assert cluster.check_output("status").count("index-0 does not answer") == 1


def test_wrong_clock_is_named(tmp_path):
    with OperatedCluster(tmp_path) as cluster:
        node = cluster.get_node("storage-1")
        cluster.stop_node(node)
        preload = subprocess.check_output(["faketime", "now", "printenv", "LD_PRELOAD"], text=True)
        variables = [f"LD_PRELOAD={preload.strip()}", "FAKETIME=-60d", "DONT_FAKE_MONOTONIC=1"]
        node["command"] = ["env", *variables, *node["command"]]
        cluster.start_node(node)
        wait_for_problem(cluster, "storage-1: its clock is 1month 29days")


def test_disks_and_scrape_targets_are_identified(tmp_path):
    with OperatedCluster(tmp_path) as cluster:
        expected = {node["name"]: [node["metrics_address"]] for node in cluster.list_nodes()}

        def list_targets():
            targets = json.loads(fetch_text(cluster.get_node("index-0"), "/targets.json"))
            return {target["labels"]["node"]: target["targets"] for target in targets}

        wait_until(lambda: list_targets() == expected)
        (disk,) = cluster.list_reported("storage", "disks")[3]
        assert disk["directory"] == cluster.get_node("storage-3")["data_directory"]
        assert disk["device"]
        output = cluster.check_output("admin", "replace-disk", str(disk["disk_id"]))
        assert f"on storage-3 ({disk['directory']}, on {disk['device']})" in output
        cluster.kill_nodes([cluster.get_node("storage-3")])
        wait_until(
            lambda: (
                "storage-3"
                in fetch_text(cluster.get_node("index-0"), "/status.json")
                .split('"problems"')[1]
                .split("]")[0]
            )
        )
        assert list_targets() == expected


def test_restart_of_an_index_node_is_never_unavailable(tmp_path):
    with OperatedCluster(tmp_path) as cluster, cluster.run_load():
        wait_until_healthy(cluster)
        node = cluster.get_node("index-1")
        restart = threading.Thread(
            target=lambda: (cluster.stop_node(node), cluster.start_node(node))
        )
        restart.start()
        statuses = []
        while restart.is_alive():
            statuses.append(cluster.get_status())
        assert [
            status["problems"] for status in statuses if status["health"] == "unavailable"
        ] == []


def test_page_fits_a_phone_keeps_a_selection_and_notices_a_paused_node(tmp_path):
    with OperatedCluster(tmp_path) as cluster, cluster.run_load():
        node = cluster.get_node("storage-0")
        with open_page(node, PHONE_VIEWPORT) as page:
            expect(page.locator("#operations")).to_contain_text("PutObject")
            overflow = "e => e.scrollWidth > e.clientWidth"
            assert not any(section.evaluate(overflow) for section in page.locator("section").all())
            assert not page.locator("html").evaluate(overflow)
            label_height = "document.querySelector('svg text').getBoundingClientRect().height"
            assert page.evaluate(label_height) >= 11

            page.evaluate("getSelection().selectAllChildren(document.querySelector('#disks'))")
            selection = page.evaluate("getSelection().toString()")
            assert node["data_directory"] in selection
            expect(page.locator("#summary")).not_to_have_text(page.inner_text("#summary"))
            assert page.evaluate("getSelection().toString()") == selection

            with pause_node(node):
                expect(page.locator("#health")).to_have_text("unreachable")
