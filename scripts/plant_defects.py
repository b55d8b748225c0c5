#!/usr/bin/env python3
"""Checks that the simulation's fixed seeds catch each defect of planted-defects.toml.

One build of a copy of the sources has all defects, and an environment variable enables one. A seed
catches a defect if it fails with the defect and passes without it.
"""

import argparse
import functools
import itertools
import os
import re
import subprocess
import sys
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
DEFECTS_PATH = ROOT_DIRECTORY / "crates/simulation/planted-defects.toml"
TARGET_DIRECTORY = ROOT_DIRECTORY / os.environ.get("CARGO_TARGET_DIR", "target")
SOURCE_DIRECTORY = TARGET_DIRECTORY / "planted-defects"
BINARY_NAME = "groupstore-simulation-with-defects"
VARIABLE_NAME = "PLANTED_DEFECT"
# The seeds that crates/simulation/tests/seeds.rs runs without defects.
SEED_COUNT = 200
# Every change of the code changes what a seed does, so a single seed would be luck.
MIN_CATCH_COUNT = 3
SEED_TIMEOUT_SECONDS = 300


@dataclass
class Edit:
    path: str
    find: str
    replace: str


@dataclass
class Defect:
    name: str
    edits: list[Edit]
    run_count: int = 0
    # The error message of each seed that caught the defect.
    messages: dict[int, str] = field(default_factory=dict)


def apply_edit(source: str, edit: Edit, defect_name: str) -> str:
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", edit.find)))
    matches = list(re.finditer(pattern, source))
    if len(matches) != 1:
        sys.exit(
            f"{edit.path} has {len(matches)} matches of find={edit.find!r}, not 1; "
            f"update [{defect_name}] in {DEFECTS_PATH}"
        )
    is_enabled = f"""std::convert::identity({{
        static IS_ENABLED: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {{
            std::env::var("{VARIABLE_NAME}").is_ok_and(|name| name == "{defect_name}")
        }});
        *IS_ENABLED
    }})"""
    replacement = edit.replace.replace("$ENABLED", is_enabled).replace("$ORIGINAL", matches[0][0])
    return source[: matches[0].start()] + replacement + source[matches[0].end() :]


def generate_sources(defects: list[Defect]) -> dict[str, bytes]:
    """Returns the content of each file of the copy, by its relative path."""
    paths = [ROOT_DIRECTORY / "Cargo.toml", ROOT_DIRECTORY / "Cargo.lock"]
    for crate_directory in (ROOT_DIRECTORY / "crates").iterdir():
        for child in crate_directory.iterdir():
            # A fuzz directory is a workspace of its own, and may hold its build output.
            paths += [] if child.name == "fuzz" else [child, *child.rglob("*")]
    sources = {
        str(path.relative_to(ROOT_DIRECTORY)): path.read_bytes() for path in paths if path.is_file()
    }
    for defect in defects:
        for edit in defect.edits:
            sources[edit.path] = apply_edit(sources[edit.path].decode(), edit, defect.name).encode()
    # The copy shares the target directory, to reuse the dependencies. Its own version and binary
    # name keep Cargo from taking its output for that of the original crates.
    version = tomllib.loads(sources["Cargo.toml"].decode())["workspace"]["package"]["version"]
    sources["Cargo.toml"] = sources["Cargo.toml"].replace(
        f'\nversion = "{version}"'.encode(), f'\nversion = "{version}-defects"'.encode(), 1
    )
    binary_section = f'\n[[bin]]\nname = "{BINARY_NAME}"\npath = "src/main.rs"\n'
    sources["crates/simulation/Cargo.toml"] += binary_section.encode()
    return sources


def build_simulation(sources: dict[str, bytes]) -> None:
    for path in SOURCE_DIRECTORY.rglob("*"):
        if path.is_file() and str(path.relative_to(SOURCE_DIRECTORY)) not in sources:
            path.unlink()
    for relative_path, content in sources.items():
        path = SOURCE_DIRECTORY / relative_path
        # Cargo rebuilds a crate whose files were written.
        if not path.exists() or path.read_bytes() != content:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)
    command = ["cargo", "build", "--release", "--package=groupstore-simulation"]
    command += [f"--bin={BINARY_NAME}", f"--target-dir={TARGET_DIRECTORY}"]
    command.append(f"--manifest-path={SOURCE_DIRECTORY / 'Cargo.toml'}")
    subprocess.run(command, cwd=ROOT_DIRECTORY, check=True)


@functools.cache
def run_seed(seed: int, defect_name: str) -> str | None:
    """Returns the error message if the seed fails."""
    result = subprocess.run(
        [TARGET_DIRECTORY / "release" / BINARY_NAME, "replay", "--log=off", str(seed)],
        env=os.environ | {VARIABLE_NAME: defect_name, "RUST_BACKTRACE": "0"},
        capture_output=True,
        text=True,
        timeout=SEED_TIMEOUT_SECONDS,
    )
    return " ".join(result.stderr.split()) if result.returncode != 0 else None


def run_defects(defects: list[Defect], seed_count: int, job_count: int, stops_early: bool) -> None:
    lock = threading.Lock()

    def run_defect(seed: int, defect: Defect) -> None:
        with lock:
            if stops_early and len(defect.messages) >= MIN_CATCH_COUNT:
                return
            defect.run_count += 1
        message = run_seed(seed, defect.name)
        if message is not None and run_seed(seed, "") is None:
            with lock:
                defect.messages[seed] = message

    with ThreadPoolExecutor(job_count) as executor:
        runs = itertools.product(range(seed_count), defects)
        list(executor.map(lambda run: run_defect(*run), runs))


def main() -> None:
    tables = tomllib.loads(DEFECTS_PATH.read_text())
    defects = [Defect(name, [Edit(**edit) for edit in edits]) for name, edits in tables.items()]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the defects to run [default: all]")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument(
        "--measure",
        type=int,
        metavar="SEED_COUNT",
        help=f"run this many seeds, without stopping after {MIN_CATCH_COUNT} catches",
    )
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(tables):
        parser.error(f"{DEFECTS_PATH} has no defects named {sorted(unknown_names)}")
    build_simulation(generate_sources(defects))
    defects = [defect for defect in defects if defect.name in (arguments.names or tables)]
    stops_early = arguments.measure is None
    run_defects(defects, arguments.measure or SEED_COUNT, arguments.jobs, stops_early)
    for defect in defects:
        print(f"{len(defect.messages):3} of {defect.run_count:3} seeds catch {defect.name}")
        for seed, message in sorted(defect.messages.items())[:MIN_CATCH_COUNT]:
            print(f"{'':11}seed {seed}: {message[:150]}")
    if weak_names := [defect.name for defect in defects if len(defect.messages) < MIN_CATCH_COUNT]:
        sys.exit(f"fewer than {MIN_CATCH_COUNT} seeds catch each of {weak_names}")


if __name__ == "__main__":
    main()
