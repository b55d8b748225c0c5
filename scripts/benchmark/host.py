"""This host's CPUs and memory, and what its processes use of them."""

import os
import subprocess
import tempfile
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from local_cluster import read_process_stat

AVAILABLE_CPUS = sorted(os.sched_getaffinity(0))
# The servers get one half and the clients the other. They share a single or middle CPU.
SERVER_CPUS = ",".join(map(str, AVAILABLE_CPUS[: (len(AVAILABLE_CPUS) + 1) // 2]))
CLIENT_CPUS = ",".join(map(str, AVAILABLE_CPUS[len(AVAILABLE_CPUS) // 2 :]))


@dataclass(frozen=True)
class CpuTicks:
    steal: int
    total: int


def list_cpus(cpu_list: str) -> list[int]:
    """Expands a list such as `0-3,8`."""
    ranges = [[int(bound) for bound in part.split("-")] for part in cpu_list.split(",")]
    return [number for bounds in ranges for number in range(bounds[0], bounds[-1] + 1)]


def read_cpu_ticks(cpu_list: str) -> CpuTicks:
    names = {f"cpu{number}" for number in list_cpus(cpu_list)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = [[int(field) for field in row[1:9]] for row in rows if row[0] in names]
    return CpuTicks(steal=sum(row[7] for row in ticks), total=sum(map(sum, ticks)))


def read_cpu_seconds(pid: int) -> float:
    stat = read_process_stat(pid)
    return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")


def read_resident_mebibytes(pid: int) -> int:
    return int(read_process_stat(pid)[21]) * os.sysconf("SC_PAGE_SIZE") >> 20


def read_peak_mebibytes(pid: int) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) >> 10


def measure_disk_bytes(directories: Iterable[Path | str]) -> int:
    # `du` reports the files that vanish while it runs, and still prints its total.
    command = ["du", "-sc", "--block-size=1", *map(str, directories)]
    usage = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    return int(usage.split()[-2])


def warm_memory(gibibytes: int) -> None:
    """Touches and frees memory, because a virtual machine's first touch of a page is slow."""
    block = bytes(1 << 20)

    def fill_file(path: Path) -> None:
        with path.open("wb") as file:
            file.writelines([block] * 1024)

    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
        ThreadPoolExecutor(os.cpu_count()) as pool,
    ):
        paths = [Path(directory, str(index)) for index in range(gibibytes)]
        list(pool.map(fill_file, paths))
        list(pool.map(Path.unlink, paths))
