"""The packaged systemd unit agrees with the program's defaults."""

import re

from configured_cluster import run_command

from local_cluster import REPOSITORY


def test_systemd_waits_longer_than_a_gateway_shuts_down():
    help_text = run_command("gateway", "--help")
    default = re.search(r"--shutdown-timeout.*?\[default: (\w+)\]", help_text, re.S)[1]
    shutdown_seconds = int(default.removesuffix("m")) * 60
    unit = (REPOSITORY / "packaging/groupstore@.service").read_text()
    (stop_seconds,) = re.findall(r"^TimeoutStopSec=(\d+)$", unit, re.M)
    assert int(stop_seconds) > shutdown_seconds
