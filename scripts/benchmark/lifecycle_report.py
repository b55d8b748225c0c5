"""Prints the windows and the summary of one run of the lifecycle load."""

from dataclasses import dataclass

from benchmark.load_generator import Report, Sample, compute_cores
from benchmark.output import Fields, format_fields

OPERATIONS = ("put", "get", "delete")
MAX_DISK_RATIO = 1.4


@dataclass(frozen=True)
class Run:
    rate: int
    report: Report
    # At the start of the measurement, and after each window.
    samples: list[Sample]
    # The storage nodes' disk use, at the same times.
    disk_bytes: list[int]
    # Assumed if the report has no `live_bytes`, as with overwrites.
    default_live_bytes: int
    # The bytes of fragments or replicas per byte of an object.
    redundancy: float

    def meets_latency_limit(self) -> bool:
        return all(window["meets_latency_limit"] for window in self.report["windows"])


def describe_window(run: Run, window: Report, start_index: int, end_index: int) -> Fields:
    """The indexes are those of the samples before and after `window`."""
    start, end = run.samples[start_index], run.samples[end_index]
    summaries = {name: window[name] for name in OPERATIONS if name in window}
    cores = compute_cores(start, end)
    client_cores, rate = cores.pop("client"), window["put"]["per_second"]
    stored_bytes = window.get("live_bytes", run.default_live_bytes) * run.redundancy
    steal_fraction = (end.ticks.steal - start.ticks.steal) / (end.ticks.total - start.ticks.total)
    return {
        "seconds": f"{window['start_second']}-{window['end_second']}",
        "cycles_per_second": round(rate),
        "p50_ms": round(window["put"]["p50_ms"], 1),
        "p99_ms": {name: round(summary["p99_ms"]) for name, summary in summaries.items()},
        "miss_percent": round(
            100 * max(1 - summary["within_limit_fraction"] for summary in summaries.values()), 2
        ),
        "cpu_us": {role: round(1e6 * count / max(rate, 1)) for role, count in cores.items()},
        "server_cores": round(sum(cores.values()), 1),
        "client_cores": round(client_cores, 1),
        "resident_mib": {role: end.resident_mib_by_role[role] for role in cores},
        "disk_ratio": round(run.disk_bytes[end_index] / stored_bytes, 2),
        "steal_percent": round(100 * steal_fraction, 1),
    }


def describe_overload(report: Report) -> Fields:
    spike = report["spike"]
    put, get = spike["put"], spike["get"]
    later_seconds = enumerate(report["by_second"][spike["end_second"] :], 1)
    return {
        "within_limit_per_second": round(put["within_limit_per_second"]),
        "successes_per_second": round(put["per_second"]),
        "final_success_count": put["success_count"],
        "final_refusal_count": put["refused_count"],
        "error_count": put["error_count"],
        "refusal_p99_ms": round(put["refusal_p99_ms"]),
        "max_answer_ms": round(put["max_answer_ms"]),
        "send_delay_p99_ms": round(put["send_delay_p99_ms"]),
        "read_back_max_ms": round(get["max_ms"]),
        "read_back_failure_count": get["refused_count"] + get["error_count"],
        "recovery_seconds": max(
            (number for number, second in later_seconds if second["within_limit_fraction"] < 0.99),
            default=0,
        ),
    }


def print_results(run: Run) -> Fields:
    """Returns the summary."""
    report = run.report
    windows = [
        describe_window(run, window, index, index + 1)
        for index, window in enumerate(report["windows"])
    ]
    for window in windows:
        print(format_fields(window))
    if "spike" in report:
        print("overload", format_fields(describe_overload(report)))
    summaries = {name: report[name] for name in OPERATIONS if name in report}
    for name, summary in summaries.items():
        if "sample_error" in summary:
            print(f"{name} failed {summary['error_count']} times: {summary['sample_error']!r}")
    total = describe_window(run, report, 0, -1)
    wrong_count = sum(summary["wrong_answer_count"] for summary in summaries.values())
    disk_ratio = max(window["disk_ratio"] for window in windows)
    has_held = run.meets_latency_limit() and disk_ratio <= MAX_DISK_RATIO and not wrong_count
    # `miss_percent`, `p99_ms` and `disk_ratio` are those of the worst window and operation.
    fields = {
        "held": "yes" if has_held else "no",
        "rate": run.rate,
        "cycles_per_second": total["cycles_per_second"],
        "p50_ms": total["p50_ms"],
        "p99_ms": max(max(window["p99_ms"].values()) for window in windows),
        "miss_percent": max(window["miss_percent"] for window in windows),
        "wrong_answers": wrong_count,
        "disk_ratio": disk_ratio,
        "steal_percent": total["steal_percent"],
        **{f"{role}_us": cpu_us for role, cpu_us in total["cpu_us"].items()},
        "client_cores": total["client_cores"],
        "cpu_us_per_cycle": sum(total["cpu_us"].values()),
    }
    print("summary", format_fields(fields), flush=True)
    return fields
