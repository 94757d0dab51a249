#!/usr/bin/env python3
"""Prints the output of sample_host.py and tcp_echo.py by time window. CPU columns are cores."""

import argparse
import statistics
from pathlib import Path

from samples import Sample, compute_rates, get_percentile, read_round_trips, read_samples, select_window, sum_matches

# Each column sums the values whose names match its pattern, and multiplies them by its factor.
RATE_COLUMNS = {
    "busy": (r"cpu:(user|nice|system|irq|softirq)", 1),
    "steal": (r"cpu:steal", 1),
    "process": (r"thread:", 1),
    "gc": (r"thread:Z", 1),
    "jit": (r"thread:C Compiler", 1),
    "shards": (r"shard_cpu_seconds_total", 1),
    "waiting": (r"shard_core_wait_seconds_total", 1),
    "reads": (r"disk:reads", 1),
    "read_mb": (r"disk:read_bytes", 1e-6),
    "write_mb": (r"disk:written_bytes", 1e-6),
    "served_k": (r'shard_events_total.*"operations_served"', 1e-3),
    "asked_k": (r'shard_events_total.*"client_requests"', 1e-3),
    "hits_k": (r'shard_events_total.*"record_cache_hits"', 1e-3),
    "misses_k": (r'shard_events_total.*"record_cache_misses"', 1e-3),
}
GAUGE_COLUMNS = {
    "leading": (r'groups.*"leading"', 1),
    "behind": (r'groups.*"behind"', 1),
    "slow": (r"shard_slow", 1),
    "queue_ms": (r"shard_queue_delay_seconds", 1e3),
    "heap_gb": (r'memory_bytes.*"heap_used"', 1e-9),
    "free_gb": (r"disk_free_bytes", 1e-9),
}


def compute_row(window: list[Sample], rate_columns: dict[str, tuple[str, float]]) -> list[float]:
    rates = compute_rates(window)
    return [sum_matches(rates, pattern) * factor for pattern, factor in rate_columns.values()] + [
        sum_matches(window[-1]["values"], pattern) * factor for pattern, factor in GAUGE_COLUMNS.values()
    ]


def print_row(label: str, row: list[float]) -> None:
    print(label, *(f"{value:.{0 if value >= 100 else 1 if value >= 10 else 2}f}" for value in row), sep="\t")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("start_time", type=float, help="the Unix time of offset 0")
    parser.add_argument("directories", type=Path, nargs="+", help="output directories; a row is their mean")
    parser.add_argument("--windows", type=int, nargs=3, default=(0, 300, 30), metavar=("FIRST", "END", "SECONDS"))
    parser.add_argument("--each", action="store_true", help="print one row per directory")
    parser.add_argument("--rate", action="append", default=[], metavar="PATTERN", help="add a column for these counters")
    arguments = parser.parse_args()
    rate_columns: dict[str, tuple[str, float]] = {**RATE_COLUMNS, **{pattern: (pattern, 1) for pattern in arguments.rate}}
    samples_by_name = {directory.name: read_samples(directory) for directory in arguments.directories}
    round_trips = read_round_trips(arguments.directories)
    print("offset", *rate_columns, *GAUGE_COLUMNS, *(("echo_p50", "p99", "p99.9") if round_trips else ()), sep="\t")
    for offset in range(*arguments.windows):
        start_time = arguments.start_time + offset
        end_time = start_time + arguments.windows[2]
        rows = {}
        for name, samples in samples_by_name.items():
            window = select_window(samples, start_time, end_time)
            if len(window) >= 2:
                rows[name] = compute_row(window, rate_columns)
        if arguments.each:
            for name, row in rows.items():
                print_row(f"{offset}/{name}", row)
        elif rows:
            means = [statistics.fmean(column) for column in zip(*rows.values())]
            millis = [value for sample_time, value in round_trips if start_time <= sample_time < end_time]
            print_row(str(offset), means + [get_percentile(millis, rank) for rank in (0.5, 0.99, 0.999) if millis])


if __name__ == "__main__":
    main()
