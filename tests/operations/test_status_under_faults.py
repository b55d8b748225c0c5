"""`groupstore status` and the status page report what clients get and what is at risk."""

import json
import threading
import time

import pytest
from operated_cluster import OperatedCluster, fetch_text
from playwright.sync_api import expect
from status_helpers import (
    DESKTOP_VIEWPORT,
    PHONE_VIEWPORT,
    assert_page_fits,
    list_problems,
    locate_tile_value,
    open_page,
    pause_node,
    repeat_request,
    set_sync_latency,
    wait_for_problem,
)

from cluster_health import wait_until_healthy
from fake_clock import prefix_with_clock
from local_cluster import wait_until
from s3_clients import create_client


def test_refused_uploads_and_dead_gateways_are_unavailable(memory_directory):
    with OperatedCluster(memory_directory, "--fault-injection") as cluster:
        client = create_client(cluster, retries={"max_attempts": 0})
        client.create_bucket(Bucket="photos")
        for node in cluster.list_nodes("storage"):
            set_sync_latency(cluster, node, "3000")
        with repeat_request(lambda: client.put_object(Bucket="photos", Key="photo", Body=b"photo")):
            wait_for_problem(cluster, "100.0% of PutObject requests fail")
            assert cluster.get_status()["health"] == "unavailable"
            status = wait_for_problem(
                cluster, "4 of 4 storage disks are slow: Disk sync takes 3.0 s"
            )
            assert status["problems"][0].startswith("100.0% of PutObject requests fail")
            assert str(status["problems"]).count("slow") == 1
            with open_page(cluster.get_node("index-0"), DESKTOP_VIEWPORT) as page:
                expect(page.locator("#health")).to_have_text("unavailable")
                expect(locate_tile_value(page, "PUT p99")).to_have_text("–")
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
def test_slow_disk_is_named_for_as_long_as_it_is_slow(memory_directory, names, latency_ms):
    with OperatedCluster(memory_directory, "--fault-injection") as cluster:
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
        output = cluster.check_output("status")
        assert output.count("index-0 does not answer") == 1
        assert "the buckets' usage is unknown" in output


def test_wrong_clock_is_named(tmp_path):
    with OperatedCluster(tmp_path) as cluster:
        node = cluster.get_node("storage-1")
        cluster.stop_node(node)
        node["command"] = prefix_with_clock(node["command"], "-60d")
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
            assert_page_fits(page)
            label_height = "document.querySelector('svg text').getBoundingClientRect().height"
            assert page.evaluate(label_height) >= 11

            page.evaluate("getSelection().selectAllChildren(document.querySelector('#disks'))")
            selection = page.evaluate("getSelection().toString()")
            assert node["data_directory"] in selection
            expect(page.locator("#summary")).not_to_have_text(page.inner_text("#summary"))
            assert page.evaluate("getSelection().toString()") == selection
            page.wait_for_selector("#disks[data-age*='old, because text is selected']")

            with pause_node(node):
                expect(page.locator("#health")).to_have_text("unreachable")
