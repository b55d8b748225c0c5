"""Draws the plots of docs/performance.md from the output of compare.py."""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure

from compare import Result

SYSTEM_LABELS = {"groupstore": "groupstore", "minio": "MinIO", "seaweedfs": "SeaweedFS"}


def plot_latency(runs: list[Result]) -> Figure:
    figure = Figure(figsize=(8, 4), layout="constrained")
    axes = figure.add_subplot(xlabel="Offered 200 KiB PUTs per second", ylabel="p99 latency, ms")
    for system, label in SYSTEM_LABELS.items():
        points = sorted(
            (run["rate"], run["p99_ms"])
            for run in runs
            if run["system"] == system and run["row"] in ("photo", "latency-photo")
        )
        axes.plot(*zip(*points, strict=True), marker="o", label=label)
    axes.axhline(100, color="gray", linestyle=":", label="latency limit")
    axes.set_yscale("log")
    axes.yaxis.set_major_formatter("{x:,.0f}")
    axes.set_yticks([20, 50, 100, 200, 500, 1000, 2000])
    axes.legend(loc="upper center")
    return figure


def plot_spike(runs: list[Result]) -> Figure:
    run = next(run for run in runs if run["row"] == "spike-photo")
    figure = Figure(figsize=(8, 4), layout="constrained")
    labels = {"within_limit_per_second": "PUT/s within 100 ms", "p99_ms": "p99 latency, ms"}
    for index, (field, label) in enumerate(labels.items(), start=1):
        axes = figure.add_subplot(len(labels), 1, index, xlabel="Seconds", ylabel=label)
        axes.stairs(run["by_second"][field], baseline=None, linewidth=2)
        axes.set_ylim(0, 1.2 * max(run["by_second"][field]))
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results_file", type=Path)
    parser.add_argument("output_directory", type=Path)
    options = parser.parse_args()
    lines = options.results_file.read_text().splitlines()
    runs = [json.loads(line) for line in lines if '"p99_ms"' in line]
    plot_latency(runs).savefig(options.output_directory / "latency.png")
    plot_spike(runs).savefig(options.output_directory / "spike.png")


if __name__ == "__main__":
    main()
