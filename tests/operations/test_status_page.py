"""What the status page shows is current, or is marked with its age."""

import re

import pytest
from operated_cluster import OperatedCluster
from playwright.sync_api import expect
from status_helpers import (
    DESKTOP_VIEWPORT,
    PHONE_VIEWPORT,
    assert_page_fits,
    open_page,
    pause_node,
)

AGE_OF_SOME_SECONDS = re.compile(
    r"The report below is ([3-9]|\d\d+) s old; the cluster was degraded"
)


@pytest.fixture(scope="module")
def held_cluster(tmp_path_factory):
    """Has one problem that does not change."""
    with OperatedCluster(tmp_path_factory.mktemp("cluster")) as cluster:
        cluster.check_output("admin", "hold-reclamation", "audit")
        yield cluster


@pytest.fixture(params=[DESKTOP_VIEWPORT, PHONE_VIEWPORT], ids=["desktop", "phone"])
def page(request, held_cluster):
    with open_page(held_cluster.get_node("storage-0"), request.param) as opened:
        expect(opened.locator("#problems")).to_contain_text("on hold: audit")
        yield opened


def test_problem_list_stays_current_and_keeps_a_selection(held_cluster, page):
    problem = page.locator("#problems li", has_text="on hold: audit")
    problem.evaluate("element => getSelection().selectAllChildren(element)")
    with pause_node(held_cluster.get_node("gateway-0")):
        expect(page.locator("#problems")).to_contain_text("no gateway answers")
    expect(page.locator("#problems")).not_to_contain_text("no gateway answers")
    assert page.evaluate("getSelection().toString()") == "reclamation is on hold: audit"


def test_paused_page_shows_its_age_instead_of_a_health(page):
    expect(page.locator("#health")).to_have_text("degraded")
    page.click("#pause")
    expect(page.locator("#health")).to_have_text("paused")
    expect(page.locator("#notice")).to_contain_text(AGE_OF_SOME_SECONDS)
    assert_page_fits(page)
    page.click("#pause")
    expect(page.locator("#health")).to_have_text("degraded")
    expect(page.locator("#notice")).to_be_hidden()


def test_page_of_a_stopped_node_keeps_the_last_problems_and_shows_their_age(held_cluster, page):
    node = held_cluster.get_node("storage-0")
    held_cluster.kill_nodes([node])
    try:
        expect(page.locator("#health")).to_have_text("unreachable")
        expect(page.locator("#problems")).to_contain_text("on hold: audit")
        expect(page.locator("#notice")).to_contain_text(AGE_OF_SOME_SECONDS)
    finally:
        held_cluster.start_node(node)
    expect(page.locator("#notice")).to_be_hidden()
