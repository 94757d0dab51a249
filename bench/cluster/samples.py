"""Reads the output of sample_host.py and tcp_echo.py."""

import gzip
import json
import re
from pathlib import Path
from typing import TypedDict

# Half of the sampler's interval.
WINDOW_TOLERANCE_SECONDS = 2.5


class Sample(TypedDict):
    """A metric that `values` omits is 0, unless the node did not answer."""

    time: float
    pid: str
    values: dict[str, float]


def read_samples(directory: Path) -> list[Sample]:
    with gzip.open(directory / "samples.jsonl.gz", "rt") as file:
        return [json.loads(line) for line in file]


def has_metrics(sample: Sample) -> bool:
    return "allocated_bytes_total" in sample["values"]


def select_window(samples: list[Sample], start_time: float, end_time: float) -> list[Sample]:
    """Returns the samples of the last process from about `start_time` to `end_time`: those with metrics, if two have them."""
    window = [s for s in samples if start_time - WINDOW_TOLERANCE_SECONDS <= s["time"] < end_time + WINDOW_TOLERANCE_SECONDS]
    window = [sample for sample in window if sample["pid"] == window[-1]["pid"]]
    scraped = list(filter(has_metrics, window))
    return scraped if len(scraped) >= 2 else [sample for sample in window if not has_metrics(sample)]


def compute_rates(window: list[Sample]) -> dict[str, float]:
    """Returns each counter's increase per second. The sum of a group of threads falls when one of them exits."""
    first, last = window[0], window[-1]
    return {name: max(0, value - first["values"].get(name, 0)) / (last["time"] - first["time"]) for name, value in last["values"].items()}


def sum_matches(values: dict[str, float], pattern: str) -> float:
    return sum(value for name, value in values.items() if re.match(pattern, name))


def read_round_trips(directories: list[Path]) -> list[tuple[float, float]]:
    """Returns the Unix time and the milliseconds of each echo."""
    lines = (line for directory in directories for file in directory.glob("echo.txt") for line in file.read_text().splitlines())
    return [(float(sample_time), float(millis)) for sample_time, millis in map(str.split, lines)]


def get_percentile(values: list[float], rank: float) -> float:
    return sorted(values)[min(len(values) - 1, int(len(values) * rank))]
