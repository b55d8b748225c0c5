"""Only a case's own verdict counts as showing a bug, and no test changes the host's namespaces."""

import os
import socket
import subprocess
from pathlib import Path

import pytest
from case_runner import Case, FailVerdictError, NoVerdictError, run_case


def run_source(directory, source, **options):
    imports = "import sys, time\nfrom verdict import report_verdict\n"
    (directory / "script.py").write_text(imports + source)
    run_case(Case("script", 0, flags="--flag"), directory, directory, **options)


def test_flags_reach_the_case(tmp_path):
    with pytest.raises(FailVerdictError, match="^--flag$"):
        run_source(tmp_path, "sys.exit(report_verdict(False, sys.argv[1]))")


@pytest.mark.parametrize(
    "source", ["import absent_module", "assert False", "pass", "report_verdict(False, '')"]
)
def test_exit_without_a_matching_verdict_is_an_error(tmp_path, source):
    with pytest.raises(NoVerdictError):
        run_source(tmp_path, source)


def test_timeout_is_an_error(tmp_path):
    with pytest.raises(subprocess.TimeoutExpired):
        run_source(tmp_path, "report_verdict(False, ''); time.sleep(600)", timeout_seconds=1)


def test_only_a_failed_setup_is_repeated(tmp_path, capsys):
    run_source(tmp_path, "sys.exit(report_verdict(True, 'attempt'))")
    assert capsys.readouterr().out.count("attempt") == 1
    with pytest.raises(NoVerdictError, match="exit_code=2"):
        run_source(tmp_path, "print('attempt'); sys.exit(2)")
    assert capsys.readouterr().out.count("attempt") == 3


def test_private_namespaces_hide_mounts_and_ports(private_namespaces, tmp_path):
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", tmp_path], check=True)
    assert tmp_path.is_mount()
    assert str(tmp_path) not in Path(f"/proc/{os.getppid()}/mounts").read_text()
    assert os.readlink("/proc/thread-self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net")
    with socket.create_server(("127.0.0.1", 0)) as server:
        socket.create_connection(server.getsockname()).close()
