#!/usr/bin/env python3
"""Prints a run's verdict, and where its time went, as Markdown tables."""

import argparse
import collections
import json
import math
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from samples import Sample, compute_rates, get_percentile, has_metrics, read_round_trips, read_samples, select_window, sum_matches

Report = dict[str, Any]

BUSY = r"cpu:(user|nice|system|irq|softirq)"
SERVED = r'shard_events_total.*"operations_served"'
LATENCY_LIMITS = r"read_p99_millis|write_p99_millis|p999_millis"
SLOW_HOST_STEAL_FRACTION = 0.25
FAULT_STALL_SECONDS = 0.3

# Each part adds the rates that match its first pattern, and subtracts those that match its second.
CPU_PARTS = {
    "Shards in user mode": (r"thread:shard$", r"kernel:shard$"),
    "Shards in the kernel": (r"kernel:shard$", "$^"),
    "Store and read threads": (r"thread:shard-(?!log)", "$^"),
    "Log threads": (r"thread:shard-log", "$^"),
    "Collector and compiler": (r"thread:(Z|C Compiler)", "$^"),
    "Other threads": (r"thread:(?!shard|Z|C Compiler)", "$^"),
    "Outside the process": (BUSY, r"thread:"),
    "Withheld by the host": (r"cpu:steal", "$^"),
    "Idle, with a disk request": (r"cpu:iowait", "$^"),
    "Idle": (r"cpu:idle", "$^"),
}
COUNTS_PER_OPERATION = {
    "TCP segments sent and received": r"tcp:(In|Out)Segs",
    "Cycles of the shards": r"shard_cycles_total",
    "Device bytes written": r"disk:written_bytes",
    "Device reads": r"disk:reads",
}


def format_number(value: float) -> str:
    return "never" if math.isinf(value) else f"{value:,.{0 if value >= 100 else 1 if value >= 2 else 2}f}"


def format_spread(values: Iterable[float | None]) -> str:
    """Returns the value of half, of 90% and of the last of the machines. None stands for never."""
    numbers = [math.inf if value is None else value for value in values]
    return " / ".join(format_number(get_percentile(numbers, rank)) for rank in (0.5, 0.9, 1))


def format_latency(percentiles: Report, divisor: float = 1) -> str:
    return "; ".join(format_number(percentiles[field] / divisor) for field in ("p50_millis", "p99_millis"))


def print_table(header: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    columns = list(header)
    for row in (columns, ["---"] * len(columns), *rows):
        print("|", " | ".join(map(str, row)), "|")
    print()


def print_verdict(report: Report, echo_millis: list[float]) -> None:
    total, generators = report["traffic"]["total"], report["generators"]
    starved_count = sum(generator["starved_offered_count"] for generator in generators)
    rows = {
        "Holds; void": f"{report['holds']}; {report['void']}",
        "Violations": report["violation_count"],
        "Offered operations/s; share of starved generators": f"{report['settings']['rate']:,.0f}; {starved_count / (starved_count + total['offered_count']):.0%}",
        "Misses; misses of starved generators": f"{total['miss_count']:,}; {sum(g['starved_miss_count'] for g in generators):,}",
        "Loading, s": format_spread(generator["load_seconds"] for generator in generators),
        "Read p50; p99, ms over the floor": format_latency(total["read_over_floor"]),
        "Write p50; p99": format_latency(total["write_over_floor"]),
        "Bare TCP echo p50; p99": "; ".join(format_number(get_percentile(echo_millis, rank)) for rank in (0.5, 0.99) if echo_millis),
        "Longest read; write, ms": f"{total['longest_read_outage_millis']:,.0f}; {total['longest_write_outage_millis']:,.0f}",
        "`done` p50; p99, s": format_latency(report["placements"]["time_to_done"], 1e3),
        "Elections; handovers without a fault": "{election_count}; {handover_count}".format(**report["faults"]["without_fault"]),
    }
    for catch_up in report["faults"]["catch_ups"]:
        for label, field in (("answers", "answer_seconds"), ("has caught up", "caught_up_seconds"), ("leads its groups", "live_seconds")):
            rows[f"`{catch_up['target']}` {label}, s"] = format_spread(node.get(field) for node in catch_up["nodes"].values())
    print_table(("Figure", "Value, or half / 90% / last of the machines"), rows.items())
    for line in report["failed_limits"]:
        if not re.match(LATENCY_LIMITS, line):
            print("-", line)
    print()


def print_time_shares(phases: dict[str, dict[str, dict[str, float]]]) -> None:
    """`phases` has the rates of each server that served requests."""
    columns = []
    for rates_by_server in phases.values():
        totals: collections.Counter[str] = collections.Counter()
        for rates in rates_by_server.values():
            totals.update(rates)
        operation_rate, core_count = sum_matches(totals, SERVED), sum_matches(totals, "cpu:")
        column = {"Servers; operations/s": f"{len(rates_by_server)}; {operation_rate:,.0f}"}
        for name, (added, subtracted) in {"**Busy**": (BUSY, "$^"), "**In the process**": ("thread:", "$^"), **CPU_PARTS}.items():
            cores = sum_matches(totals, added) - sum_matches(totals, subtracted)
            column[name] = f"{100 * cores / core_count:.0f}%; {1e6 * cores / operation_rate:.1f} µs"
        for name, pattern in COUNTS_PER_OPERATION.items():
            column[name] = format_number(sum_matches(totals, pattern) / operation_rate)
        columns.append(column)
    print_table(("Share of the cores; per operation", *phases), ((name, *(column[name] for column in columns)) for name in columns[0]))


def print_hosts(windows: dict[str, list[Sample]]) -> None:
    """Lists the hosts that withheld over a quarter of their cores between two samples, or stalled."""
    rows = []
    for name, window in windows.items():
        intervals = [compute_rates([first, last]) for first, last in zip(window, window[1:])]
        fractions = [rates["cpu:steal"] / sum_matches(rates, "cpu:") for rates in intervals]
        stall_seconds = max(sample["values"]["stall_seconds"] for sample in window)
        if max(fractions) > SLOW_HOST_STEAL_FRACTION or stall_seconds > FAULT_STALL_SECONDS:
            rows.append((name, f"{sum(fractions) / len(fractions):.0%}", f"{max(fractions):.0%}", f"{stall_seconds * 1e3:,.0f}"))
    print_table(("Slow host", "Mean steal", "Highest steal", "Longest stall, ms"), rows)


def print_windows(report: Report) -> None:
    print_table(
        ("Window, s", "Goodput", "Misses", "Read p50; p99", "Write p50; p99", "Longest read; write", "Generator lag p50; p99"),
        (
            (
                f"{window['start_seconds']:.0f}",
                f"{window['goodput_per_second']:,.0f}",
                f"{window['total']['miss_count']:,}",
                format_latency(window["total"]["read_over_floor"]),
                format_latency(window["total"]["write_over_floor"]),
                "{longest_read_outage_millis:,.0f}; {longest_write_outage_millis:,.0f}".format(**window["total"]),
                format_latency(window["generator_lag"]),
            )
            for window in report["traffic"]["windows"]
        ),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", help="the output directories of all servers and generators")
    parser.add_argument("--windows", action="store_true", help="also print each time window")
    arguments = parser.parse_args()
    report_files = [file for directory in arguments.directories for file in directory.glob("report.json") if file.stat().st_size]
    if not report_files:
        parser.error("no directory has a report.json")
    report = json.loads(report_files[0].read_text())
    start_time = report["start_epoch_seconds"]
    duration_seconds = report["settings"]["duration_seconds"]
    samples_by_host = {directory.name: read_samples(directory) for directory in arguments.directories}

    print_verdict(report, [millis for time, millis in read_round_trips(arguments.directories) if 0 <= time - start_time < duration_seconds])
    offsets = sorted({0, duration_seconds, *(min(step["at_seconds"], duration_seconds) for step in report["faults"]["steps"])})
    phases = {}
    for first, end in zip(offsets, offsets[1:]):
        windows = {name: select_window(samples, start_time + first, start_time + end) for name, samples in samples_by_host.items()}
        rates = {name: compute_rates(window) for name, window in windows.items() if len(window) >= 2 and has_metrics(window[0])}
        if rates:
            phases[f"{first:.0f} to {end:.0f} s"] = rates
    print_time_shares(phases)
    print_hosts({name: [s for s in samples if 0 <= s["time"] - start_time <= duration_seconds] for name, samples in samples_by_host.items()})
    if arguments.windows:
        print_windows(report)


if __name__ == "__main__":
    main()
