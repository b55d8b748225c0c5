"""The report follows each operation, names each bad disk, and never shows an unknown as zero."""

import re
import shutil
import time
from pathlib import Path

from operated_cluster import OperatedCluster, fetch_text
from playwright.sync_api import expect
from status_helpers import (
    DESKTOP_VIEWPORT,
    PHONE_VIEWPORT,
    assert_page_fits,
    find_problem,
    locate_tile_value,
    open_page,
    repeat_request,
    set_sync_latency,
    wait_for_problem,
    wait_for_status,
)

from cluster_health import wait_until_healthy
from faults.test_full_disks import WRAPPER, locate_mounted_directory
from local_cluster import wait_until
from s3_clients import create_client, expect_error, read_object


def create_photo_bucket(cluster):
    """Returns a client that does not retry."""
    create_client(cluster).create_bucket(Bucket="photos")
    create_client(cluster).put_object(Bucket="photos", Key="old", Body=b"old")
    return create_client(cluster, retries={"max_attempts": 0})


def upload_photo(client):
    client.put_object(Bucket="photos", Key="new", Body=bytes(8192))


def fill_disk(node):
    """Leaves less than the reserve, which is 2%."""
    path = locate_mounted_directory(node) / "filler"
    usage = shutil.disk_usage(path.parent)
    path.write_bytes(bytes(usage.free - usage.total // 100))
    return path


def list_stop_risks(status, role):
    return [node["stop_risk"] for node in status["nodes"] if node["role"] == role]


def test_full_disks_are_named_and_make_uploads_unavailable_without_traffic(memory_directory):
    with OperatedCluster(memory_directory, f"--storage-wrapper={WRAPPER}") as cluster:
        client = create_photo_bucket(cluster)
        *_, second, first = cluster.list_nodes("storage")
        fillers = [fill_disk(first)]
        status = wait_for_problem(cluster, "full disks: ")
        assert status["health"] == "degraded"
        assert f"on storage-3 ({first['data_directory']}, on tmpfs)" in str(status["problems"])
        risks = ["too few failure domains would take uploads"] * 3 + [None]
        assert list_stop_risks(status, "storage") == risks
        upload_photo(client)

        fillers.append(fill_disk(second))
        status = wait_for_problem(cluster, "uploads are refused")
        assert (status["health"], status["failures"]) == ("unavailable", [])
        with expect_error("SlowDown"):
            upload_photo(client)

        with (
            repeat_request(lambda: read_object(client, "photos", "old"), 0),
            repeat_request(lambda: upload_photo(client), 1),
            open_page(cluster.get_node("index-0"), PHONE_VIEWPORT) as page,
        ):
            first_problem = page.locator("#problems li").first
            expect(first_problem).to_contain_text("100.0% of PutObject requests fail")
            expect(page.locator("#failures")).to_contain_text("storage_full")
            expect(page.locator("#disks .badge")).to_have_text(["full"] * 2 + ["active"] * 5)
            assert_page_fits(page)
            metrics = fetch_text(cluster.get_node("index-0"), "/metrics")
            assert '{name="cluster_full_disks"} 2\n' in metrics
            assert '{name="cluster_failing_operations"} 1\n' in metrics
        for filler in fillers:
            filler.unlink()
        wait_until_healthy(cluster)


def test_refusals_by_a_quota_or_a_key_limit_are_shown_and_are_not_latency(tmp_path):
    with OperatedCluster(tmp_path) as cluster:
        client = create_photo_bucket(cluster)
        access_key = cluster.manifest["access_key"]
        gateway = cluster.get_node("gateway-0")

        def wait_for_failure(expected):
            def is_listed(status):
                return any(expected.items() <= failure.items() for failure in status["failures"])

            wait_until(lambda: expected["reason"] in cluster.check_output("status"))
            return wait_for_status(cluster, is_listed)

        cluster.check_output("admin", "set-quota", "photos", "--max-versions=1")
        with repeat_request(lambda: upload_photo(client)):
            wait_for_failure({"operation": "PutObject", "reason": "quota", "bucket": "photos"})
            wait_for_status(
                cluster, lambda status: status["operations"]["PutObject"]["p99"] is None
            )
            wait_until_healthy(cluster)
            with open_page(gateway, DESKTOP_VIEWPORT) as page:
                expect(page.locator("#failures")).to_contain_text(re.compile("quota.*photos"))
                expect(page.locator("#buckets")).to_contain_text(re.compile("photos.*reached: 1 "))
                expect(locate_tile_value(page, "Refused")).to_have_text(re.compile("^[1-9]"))
                expect(locate_tile_value(page, "PUT p99")).to_have_text("–")

        cluster.stop_node(gateway)
        gateway["command"].append(f"--key-limit={access_key}:requests=1")
        cluster.start_node(gateway)
        with repeat_request(lambda: read_object(client, "photos", "old")):
            expected = {"reason": "key_request_limit", "access_key": access_key}
            wait_for_failure({"operation": "GetObject", **expected})
            assert re.search(f"key_request_limit +{access_key}", cluster.check_output("status"))
            wait_until_healthy(cluster)


def test_disks_that_cannot_answer_keep_their_location_and_have_no_space(tmp_path):
    with OperatedCluster(tmp_path, "--disks-per-node=2") as cluster:
        create_photo_bucket(cluster)
        wait_until_healthy(cluster)
        healthy = wait_for_status(
            cluster,
            lambda status: all(
                disk.get("capacity_bytes") for node in status["nodes"] for disk in node["disks"]
            ),
        )
        assert "Objects:   0 chunks below full redundancy" in cluster.check_output("status")
        *_, stopped_disks, (broken_disk, _) = cluster.list_reported("storage", "disks")
        *_, stopped, broken = cluster.list_nodes("storage")
        cluster.stop_node(broken)
        shutil.rmtree(broken_disk["directory"])
        Path(broken_disk["directory"]).touch()
        cluster.start_node(broken)
        cluster.stop_node(stopped)

        def describe_location(disk):
            return f"({disk['directory']}, on {disk['device']})"

        status = wait_for_problem(cluster, "nodes down")
        assert describe_location(broken_disk) in find_problem(status, "failed disks")
        assert broken_disk["directory"] in find_problem(status, "storage-3: cannot open")
        assert status["capacity_bytes"] == healthy["capacity_bytes"] // 8 * 5
        output = cluster.check_output("status", "--all")
        assert "an unknown number of chunks below full redundancy" in output
        rows = output.partition("\nDISK ")[2].splitlines()[1:4]
        for row, disk in zip(rows, [broken_disk, *stopped_disks], strict=True):
            assert row.split()[-2:] == [disk["directory"], disk["device"]]
            assert "free" not in row
        with open_page(cluster.get_node("index-0"), DESKTOP_VIEWPORT) as page:
            expect(page.locator("#disks tr").nth(1)).to_contain_text(broken_disk["directory"])
            expect(locate_tile_value(page, "Degraded chunks")).to_have_text("unknown")

        cluster.start_node(stopped)
        cluster.stop_node(broken)
        output = cluster.check_output("admin", "replace-disk", str(broken_disk["disk_id"]))
        assert describe_location(broken_disk) in output


def test_count_of_degraded_chunks_is_unknown_and_then_exact(tmp_path):
    """With three storage nodes, each holds a copy of every chunk, and repair has no target."""
    arguments = "--storage-nodes=3", "--index-args=--repair-delay=8s"
    with OperatedCluster(tmp_path, *arguments) as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        for number in range(20):
            client.put_object(Bucket="photos", Key=str(number), Body=bytes(8192))
        cluster.stop_node(cluster.get_node("storage-0"))
        counts = []

        def is_count_exact():
            output = cluster.check_output("status")
            counts.append(re.search("Objects: +(.*) chunks below full redundancy", output)[1])
            return counts[-1].isdigit()

        wait_until(is_count_exact)
        assert (counts[0], counts[-1]) == ("an unknown number of", "20")


def test_disk_without_bandwidth_is_named_for_its_writes(memory_directory):
    with OperatedCluster(memory_directory, "--fault-injection") as cluster, cluster.run_load():
        for name, bandwidth in ("index-1", "5KB"), ("storage-1", "100KB"):
            cluster.check_output("admin", "set-disk-bandwidth", f"--node={name}", bandwidth)
            wait_for_problem(cluster, f"{name} is slow: Disk write takes")
            cluster.check_output("admin", "set-disk-bandwidth", f"--node={name}", "0")
        wait_until_healthy(cluster)


def test_constant_sync_latency_is_reported_as_that_duration(memory_directory):
    with OperatedCluster(memory_directory, "--fault-injection") as cluster, cluster.run_load():
        for name in "storage-1", "index-1":
            set_sync_latency(cluster, cluster.get_node(name), "5000")
        durations = []

        def has_enough_durations():
            problems = str(cluster.get_status()["problems"])
            pattern = r"(?:storage|index)-1 is slow: Disk sync takes ([0-9.]+ m?s)"
            durations.extend(re.findall(pattern, problems))
            time.sleep(0.5)
            return len(durations) >= 30

        wait_until(has_enough_durations)
        # A real sync follows the injected delay.
        assert all(re.fullmatch(r"5\.\d s", duration) for duration in durations), durations
        status = cluster.get_status()
        for role in "storage", "index":
            assert [risk is None for risk in list_stop_risks(status, role)][:3] == [
                False,
                True,
                False,
            ]
        for name in "storage-1", "index-1":
            set_sync_latency(cluster, cluster.get_node(name), "0")


def test_every_node_that_may_stop_is_stopped_and_no_request_fails(tmp_path):
    with OperatedCluster(tmp_path, "--storage-nodes=6") as cluster, cluster.run_load() as verify:
        wait_until_healthy(cluster)
        assert "any one node, except\n           - gateway-0: " in cluster.check_output("status")
        stopped_nodes = []

        def list_stoppable_names(status, role):
            nodes = [node for node in status["nodes"] if node["role"] == role]
            running_nodes = [node for node in nodes if node["state"] == "up"]
            return [node["name"] for node in running_nodes if node["stop_risk"] is None]

        def wait_for_stoppable_node(role):
            status = wait_for_status(cluster, lambda status: list_stoppable_names(status, role))
            return cluster.get_node(list_stoppable_names(status, role)[0])

        for role, stoppable_count in ("storage", 2), ("index", 1), ("gateway", 0):
            for _ in range(stoppable_count):
                stopped_nodes.append(wait_for_stoppable_node(role))
                cluster.stop_node(stopped_nodes[-1])
            assert list_stoppable_names(cluster.get_status(), role) == []
            verify()
        assert "May stop:  no node" in cluster.check_output("status")
        for node in stopped_nodes:
            cluster.start_node(node)
        for role in "storage", "index":
            wait_for_stoppable_node(role)


def test_last_nodes_that_uploads_need_may_not_stop(tmp_path):
    with OperatedCluster(tmp_path, "--storage-nodes=3") as cluster:
        wait_until_healthy(cluster)
        assert cluster.get_status()["tolerated_storage_failures"] == 2
        expected = "the storage nodes: too few failure domains would take uploads"
        assert expected in cluster.check_output("status")
