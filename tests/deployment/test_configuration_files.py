"""Configuration files, through `groupstore check-config`."""

import re
import subprocess
from collections import Counter

import pytest
from configured_cluster import run_command

from local_cluster import REPOSITORY

VALID_TEXT = """\
data_dir = ["/srv/a", "/srv/b"]
secret_file = "/etc/groupstore/secret.json"
join = ["index-1.example:7000", "[::1]:7000"]
rpc_address = "127.0.0.1:7001"
rack = "Zürich 1"
"""


def check_file(path, role="storage"):
    lines = run_command("check-config", role, path).splitlines()
    return dict(line.split(": ", 1) for line in lines)


@pytest.mark.parametrize("newline", ["\n", "\r\n"])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be"])
def test_byte_order_mark_and_line_endings_do_not_change_values(tmp_path, encoding, newline):
    path = tmp_path / "storage.toml"
    path.write_text("\ufeff" + VALID_TEXT, encoding=encoding, newline=newline)
    values = check_file(path)
    assert (values["data_dir"], values["rack"]) == ("/srv/a, /srv/b", "Zürich 1")


@pytest.mark.parametrize(
    ("line", "expected"),
    [
        (b"thraeds = 2", 'unknown key "thraeds"; did you mean "threads"?'),
        (b"xyz = 2", "the storage keys are "),
        (b'threads = "many"', 'threads = "many" is invalid'),
        (b"threads = [1, 2]", 'key "threads" takes one value'),
        (b"internal_tls = false", 'internal_tls = "false" is invalid; use one of: auto, always'),
        (b'fault_injection = "false"', "use true or false"),
        (b'metrics_address = "http://a:1"', 'key "metrics_address" has the value "http://a:1"'),
        (b"metrics_address = 7101", 'key "metrics_address" has no host'),
        (b'host = ""', 'key "host" has the value ""'),
        (b'rpc-address = "a:1"', 'repeats key "rpc_address"'),
        (b"[storage]", "put its keys at the top level"),
        (b"threads =\xc2\xa02", "non-ASCII character \\u{a0}"),
        (b"name = storage one", "line 6 is not valid TOML"),
        (b'name = "Z\xfcrich"', "save it as UTF-8"),
    ],
)
def test_error_names_the_file_the_key_and_the_fix(tmp_path, line, expected):
    path = tmp_path / "storage.toml"
    path.write_bytes(VALID_TEXT.encode() + line)
    output = run_command("check-config", "storage", path, expected_status=1)
    assert str(path) in output and expected in output


def test_node_reports_missing_keys_that_the_command_line_does_not_set(tmp_path):
    path = tmp_path / "index.toml"
    path.write_text('join = "127.0.0.1:1"\n')
    output = run_command("index", "--config", path, "--data-dir", tmp_path, expected_status=1)
    assert 'rpc_address = "<HOST:PORT>"' in output and "data_dir" not in output


def test_production_example_is_valid_and_spreads_each_role_over_all_racks(tmp_path):
    subprocess.run([REPOSITORY / "packaging/examples/fablewood/render.sh", tmp_path], check=True)
    for role, nodes_per_rack in {"storage": 6, "index": 1, "gateway": 2}.items():
        nodes = [check_file(path, role) for path in tmp_path.glob(f"*/{role}.toml")]
        assert list(Counter(node["rack"] for node in nodes).values()) == [nodes_per_rack] * 10
        assert len({node["rpc_address"] for node in nodes}) == len(nodes)


@pytest.mark.parametrize("shell", ["bash", "zsh", "fish"])
def test_completions_include_nested_commands(shell):
    assert "create-secret" in run_command("completions", shell)


def test_reference_lists_exactly_the_keys_of_the_roles():
    usage = "".join(run_command(role, "--help") for role in ("gateway", "storage", "index"))
    keys = {flag.replace("-", "_") for flag in re.findall(r"(?m)^ +--([\w-]+)", usage)}
    reference = (REPOSITORY / "docs/configuration.md").read_text()
    first_cells = "".join(re.findall(r"(?m)^\|[^|]+", reference))
    assert set(re.findall(r"`([a-z]\w+)`", first_cells)) == keys - {"config"}


@pytest.mark.parametrize(
    ("role", "line", "expected"),
    [
        ("storage", 'data_dir = "/a"\nmemory_budget = 2', "too small"),
        ("index", 'data_dir = "/a"\nmemory_budget = 2', "the minimum is"),
        ("index", 'data_dir = "/a"\ndown_timeout = "1ms"', "must be at least"),
        ("gateway", 's3_address = "127.0.0.1:9000"\nmemory_budget = 2', "the minimum is"),
        ("storage", 'data_dir = ["/a", "/b", "/a/"]', "--data-dir=/a/ is given twice"),
        ("index", 'data_dir = "/a"\nmetrics_address = "0.0.0.0:7001"', "use the same port"),
        ("gateway", 's3_address = "127.0.0.1:7001"', "use the same port"),
        ("gateway", 's3_address = "127.0.0.1:9000"\ns3_domain = "a.test:9000"', "port"),
        ("index", 'data_dir = "/a"\nadvertise_address = "0.0.0.0:1"', "cannot connect"),
    ],
)
def test_check_refuses_what_start_up_refuses(tmp_path, role, line, expected):
    path = tmp_path / "node.toml"
    path.write_text(VALID_TEXT.split("\n", 1)[1] + line)
    assert expected in run_command("check-config", role, path, expected_status=1)
    assert expected in run_command(role, "--config", path, expected_status=1)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le"])
def test_secret_file_with_a_byte_order_mark_is_read(tmp_path, encoding):
    path = tmp_path / "secret.json"
    run_command("cluster", "create-secret", "--secret-file", path)
    expected = run_command("cluster", "show-status-password", "--secret-file", path)
    path.write_text("\ufeff" + path.read_text(), encoding=encoding, newline="\r\n")
    assert run_command("cluster", "show-status-password", "--secret-file", path) == expected


@pytest.mark.parametrize(
    ("value", "expected"), [("[]", ""), ('"a.test,b.test"', "a.test, b.test"), (None, "localhost")]
)
def test_list_overrides_its_default(tmp_path, value, expected):
    path = tmp_path / "gateway.toml"
    text = VALID_TEXT.partition("\n")[2] + 's3_address = "127.0.0.1:9000"\n'
    path.write_text(text + (f"s3_domain = {value}" if value else ""))
    assert check_file(path, "gateway")["s3_domain"] == expected
