"""Runs the scripts of tests/cases, each in its own network, mount and PID namespaces."""

import os
import re
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

import pytest

from local_cluster import BINARY, REPOSITORY, pin_command

CASE_DIRECTORY = REPOSITORY / "tests/cases"
# `make test-privileged` fills these.
PACKAGE_DIRECTORY = REPOSITORY / ".venv/cases"
PROGRAM_DIRECTORIES = [REPOSITORY / "target/cases/bin", REPOSITORY / "target/minio/bin"]

SETUP_FAILURE_EXIT_CODE = 2
MAX_ATTEMPT_COUNT = 3
TIMEOUT_SECONDS = 600
SATURATED_CORE_COUNT = 6


class FailVerdictError(AssertionError):
    """A case ran to its end, and observed wrong behavior."""


class NoVerdictError(Exception):
    """A case crashed, or its set-up failed."""


KNOWN_BUG = pytest.mark.xfail(raises=FailVerdictError, strict=True, reason="known issue")
TIMING_BUG = pytest.mark.xfail(
    raises=FailVerdictError, strict=False, reason="known issue that depends on timing"
)


@dataclass(frozen=True)
class Case:
    name: str
    # Only orders the cases, so that the longest start first.
    typical_seconds: int
    expected_failure: pytest.MarkDecorator | None = None
    flags: str = ""


def parametrize_cases(*cases):
    """Returns a decorator that passes each of `cases` as a test's `case` parameter."""
    assert cases, "cases is empty, so pytest would skip the test; delete the test"
    return pytest.mark.parametrize("case", [create_parameter(case) for case in cases])


def create_parameter(case):
    marks = [pytest.mark.duration(case.typical_seconds)]
    if case.expected_failure:
        marks.append(case.expected_failure)
    if is_saturating(case):
        marks.append(pytest.mark.saturating)
    return pytest.param(case, marks=marks, id="".join([case.name, *case.flags.split()]))


def is_saturating(case):
    return case.name.startswith("overload/")


def select_worker_cores():
    """Returns a CPU list that no other pytest worker gets."""
    cores = sorted(os.sched_getaffinity(0))
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    core_count = min(SATURATED_CORE_COUNT, len(cores) // worker_count)
    selected_cores = cores[worker_index * core_count :][:core_count]
    assert selected_cores, f"{cores=} has no core for {worker_index=} of {worker_count=}"
    return ",".join(map(str, selected_cores))


def run_script(case, directory, case_directory, timeout_seconds):
    """Returns the exit code and the standard output. Every process ends with the PID namespace."""
    command = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
    # The shell remains as PID 1, and reaps orphans.
    command += ["sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"]
    command += [sys.executable, "-u", f"{case_directory / case.name}.py", *case.flags.split()]
    search_path = [*PROGRAM_DIRECTORIES, os.environ["PATH"], "/usr/sbin", "/sbin"]
    output_file = directory / "stdout.log"
    with tempfile.TemporaryDirectory(dir=directory) as data, output_file.open("w") as output:
        variables = {
            "GROUPSTORE_BIN": str(Path(BINARY).resolve()),
            "PATH": os.pathsep.join(map(str, search_path)),
            "PYTHONPATH": f"{CASE_DIRECTORY}{os.pathsep}{PACKAGE_DIRECTORY}",
            "TMPDIR": data,
        }
        try:
            result = subprocess.run(
                pin_command(select_worker_cores() if is_saturating(case) else None, command),
                env=os.environ | variables,
                stdin=subprocess.DEVNULL,
                stdout=output,
                timeout=timeout_seconds,
            )
        finally:
            print(text := output_file.read_text(errors="replace"))
    return result.returncode, text


def run_case(case, directory, case_directory=CASE_DIRECTORY, timeout_seconds=TIMEOUT_SECONDS):
    """Raises `FailVerdictError` only for the case's FAIL verdict. Repeats only a failed set-up."""
    for _ in range(MAX_ATTEMPT_COUNT):
        exit_code, output = run_script(case, directory, case_directory, timeout_seconds)
        if exit_code != SETUP_FAILURE_EXIT_CODE:
            break
    verdicts = dict(re.findall(r"^(PASS|FAIL): ?(.*)$", output, re.MULTILINE))
    if (exit_code, list(verdicts)) == (1, ["FAIL"]):
        raise FailVerdictError(verdicts["FAIL"])
    if (exit_code, list(verdicts)) != (0, ["PASS"]):
        raise NoVerdictError(f"case={case.name} ended with {exit_code=}: {output[-500:]}")
