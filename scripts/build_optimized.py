"""Builds target/optimized/groupstore with profile-guided optimization (PGO).

An instrumented build serves the lifecycle load for a few seconds, and the final build uses the
profile that this leaves. The plain release build supplies the load generator and RocksDB's library.
The measurements are in journal/profile-guided-build.md.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from benchmark.host import AVAILABLE_CPUS
from local_cluster import REPOSITORY

OUTPUT_DIRECTORY = REPOSITORY / "target/optimized"
CARGO_ARGUMENTS = (
    *("--release", "--locked", "--package=groupstore", "--bin=groupstore"),
    "--message-format=json-render-diagnostics",
)
# Low enough that the instrumented servers refuse nothing, which would train the wrong paths.
TRAINING_RATES_PER_CPU = {"photo": 50, "small": 200}
MAX_TRAINING_CPU_COUNT = 8
TRAINING_SECONDS = 8


@dataclass(frozen=True)
class Build:
    binary: Path
    # Contains librocksdb.a.
    rocksdb_directory: Path | None


def read_rustc_output(*arguments: str) -> str:
    return subprocess.check_output(["rustc", *arguments], cwd=REPOSITORY, text=True).strip()


def get_llvm_major_version() -> str:
    match = re.search(r"LLVM version: (\d+)", read_rustc_output("-vV"))
    if not match:
        sys.exit("`rustc -vV` printed no LLVM version")
    return match[1]


def find_profdata() -> str | None:
    """Returns an llvm-profdata of rustc's LLVM, because other versions cannot read its profiles."""
    rustup_directory = Path(read_rustc_output("--print=target-libdir")).with_name("bin")
    return (
        os.environ.get("LLVM_PROFDATA")
        or shutil.which("llvm-profdata", path=rustup_directory)
        or shutil.which(f"llvm-profdata-{get_llvm_major_version()}")
    )


def run_cargo(*arguments: str, variables: dict[str, str]) -> Build:
    output = subprocess.check_output(
        ["cargo", *arguments], cwd=REPOSITORY, env=os.environ | variables, text=True
    )
    messages = [json.loads(line) for line in output.splitlines()]
    [binary] = [message["executable"] for message in messages if message.get("executable")]
    library_directories = [
        Path(path.removeprefix("native="))
        for message in messages
        for path in message.get("linked_paths", ())
    ]
    rocksdb_directories = (path for path in library_directories if (path / "librocksdb.a").exists())
    return Build(Path(binary), next(rocksdb_directories, None))


def build_with_flag(plain_build: Build, flag: str, *binary_flags: str) -> Path:
    """`flag` applies to every crate, and `binary_flags` only to the last."""
    all_flags = [*os.environ.get("RUSTFLAGS", "").split(), flag]
    variables = {"CARGO_ENCODED_RUSTFLAGS": "\x1f".join(all_flags)}
    if plain_build.rocksdb_directory:
        # Any change of flags would otherwise compile RocksDB again.
        variables |= {"ROCKSDB_LIB_DIR": str(plain_build.rocksdb_directory), "ROCKSDB_STATIC": "1"}
    # With an explicit target, the flags do not apply to build scripts and procedural macros.
    target = f"--target={read_rustc_output('--print=host-tuple')}"
    return run_cargo(
        "rustc", *CARGO_ARGUMENTS, target, "--", *binary_flags, variables=variables
    ).binary


def record_profiles(server_binary: Path, bench_binary: Path, directory: Path) -> list[Path]:
    """Runs photos and small objects over HTTPS, and returns the nodes' raw profiles."""
    cpu_count = min(len(AVAILABLE_CPUS), MAX_TRAINING_CPU_COUNT)
    cpus = ",".join(map(str, AVAILABLE_CPUS[:cpu_count]))
    for load, rate_per_cpu in TRAINING_RATES_PER_CPU.items():
        rate = rate_per_cpu * cpu_count
        command = [sys.executable, str(REPOSITORY / "scripts/benchmark"), "lifecycle"]
        command += [f"--server-binary={server_binary}", f"--bench-binary={bench_binary}"]
        command += [f"--server-cpus={cpus}", f"--client-cpus={cpus}", "--threads=1"]
        command += [f"--load={load}", f"--rate={rate}", f"--live-objects={rate}"]
        command += ["--warmup-seconds=0", f"--duration-seconds={TRAINING_SECONDS}"]
        command += [f"--connections={50 * cpu_count}", "--warm-gibibytes=0"]
        command += [f"--parent-directory={directory}"]
        # With %m, each process adds its counters to one file as it exits.
        variables = {"LLVM_PROFILE_FILE": str(directory / "%m.profraw")}
        subprocess.run(command, env=os.environ | variables, check=True)
    return list(directory.glob("*.profraw"))


def build_optimized(profdata: str) -> None:
    plain_build = run_cargo("build", *CARGO_ARGUMENTS, variables={})
    instrumented_binary = build_with_flag(plain_build, "-Cprofile-generate")
    OUTPUT_DIRECTORY.mkdir(parents=True, exist_ok=True)
    profile = OUTPUT_DIRECTORY / "groupstore.profdata"
    with tempfile.TemporaryDirectory() as directory:
        raw_profiles = record_profiles(instrumented_binary, plain_build.binary, Path(directory))
        subprocess.run([profdata, "merge", f"--output={profile}", *raw_profiles], check=True)
    # With a profile and thin LTO, rustc 1.95 crashes in LLVM. Fat LTO is a flag, because Cargo's
    # own setting is an input to the symbol names, which must match those in the profile.
    binary = build_with_flag(plain_build, f"-Cprofile-use={profile}", "-Clto=fat")
    shutil.copy(binary, OUTPUT_DIRECTORY / "groupstore")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_mutually_exclusive_group().add_argument
    add("--find-profdata", action="store_true", help="only print the path of llvm-profdata")
    add("--print-llvm-version", action="store_true", help="only print the major version")
    options = parser.parse_args()
    if options.print_llvm_version:
        print(get_llvm_major_version())
    elif not (profdata := find_profdata()):
        sys.exit(
            f"found no llvm-profdata of LLVM {get_llvm_major_version()}: "
            "run `rustup component add llvm-tools`, or set LLVM_PROFDATA"
        )
    elif options.find_profdata:
        print(profdata)
    else:
        build_optimized(profdata)


if __name__ == "__main__":
    main()
