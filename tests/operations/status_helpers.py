"""Faults, loads and a browser for the tests of `groupstore status` and the status page."""

import contextlib
import os
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import ClientError
from playwright.sync_api import expect, sync_playwright

from local_cluster import wait_until

PHONE_VIEWPORT = {"width": 375, "height": 700}
DESKTOP_VIEWPORT = {"width": 1400, "height": 900}
PAGE_TIMEOUT_MS = 60_000


def list_problems(cluster):
    return cluster.get_status()["problems"]


def wait_for_status(cluster, condition):
    """Returns the first report for which `condition` is true."""
    statuses = []

    def is_condition_true():
        statuses.append(cluster.get_status())
        return condition(statuses[-1])

    try:
        wait_until(is_condition_true)
    except TimeoutError as error:
        error.add_note(f"problems={statuses[-1]['problems']}")
        raise
    return statuses[-1]


def find_problem(status, text):
    return next((problem for problem in status["problems"] if text in problem), None)


def wait_for_problem(cluster, text):
    return wait_for_status(cluster, lambda status: find_problem(status, text))


def set_sync_latency(cluster, node, latency_ms):
    cluster.check_output("admin", "set-sync-latency", f"--node={node['name']}", latency_ms)


@contextlib.contextmanager
def pause_node(node):
    os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(node["pid"], signal.SIGCONT)


@contextlib.contextmanager
def repeat_request(send_request, interval_seconds=0.05):
    """Calls `send_request` until the block ends, and ignores the S3 errors that it gets."""
    is_stopped = threading.Event()

    def send_requests():
        while not is_stopped.wait(interval_seconds):
            with contextlib.suppress(ClientError):
                send_request()

    with ThreadPoolExecutor(1) as pool:
        requests = pool.submit(send_requests)
        try:
            yield
        finally:
            is_stopped.set()
            requests.result()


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


def locate_tile_value(page, title):
    return page.locator(".tile", has_text=title).locator("strong")


def assert_page_fits(page):
    has_overflow = "element => element.scrollWidth > element.clientWidth"
    assert (
        page.locator("html, section, .tile").evaluate_all(
            f"elements => elements.filter({has_overflow}).map(element => element.innerText)"
        )
        == []
    )
