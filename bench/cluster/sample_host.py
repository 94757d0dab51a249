#!/usr/bin/env python3
"""Appends the counters of this host, and of the process in OUTPUT_DIRECTORY/process.pid, to samples.jsonl every 5 s."""

import argparse
import collections
import contextlib
import json
import os
import re
import ssl
import time
import urllib.request
from pathlib import Path

INTERVAL_SECONDS = 5
SECTOR_BYTES = 512
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def read_host_counters() -> dict[str, float]:
    tick_counts = Path("/proc/stat").read_text().split()[1:]
    counters = {f"cpu:{state}": int(ticks) / os.sysconf("SC_CLK_TCK") for state, ticks in zip(CPU_STATES, tick_counts)}
    disks = [path.read_text().split() for path in Path("/sys/block").glob("*/stat") if (path.parent / "device").exists()]
    for name, column, factor in (("reads", 0, 1), ("read_bytes", 2, SECTOR_BYTES), ("written_bytes", 6, SECTOR_BYTES)):
        counters[f"disk:{name}"] = sum(int(fields[column]) * factor for fields in disks)
    return counters


def read_thread_counters(pid: str) -> dict[str, float]:
    """Returns the CPU seconds of the threads of `pid`, summed by their names without digits."""
    counters: dict[str, float] = collections.defaultdict(float)
    for directory in Path("/proc", pid, "task").glob("*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name = re.sub(r"[-#]?\d+", "", (directory / "comm").read_text().strip())
            counters[f"thread:{name}"] += int((directory / "schedstat").read_text().split()[0]) / 1e9
    return counters


def read_metrics(url: str, credentials_directory: Path) -> dict[str, float]:
    context = ssl.create_default_context(cafile=credentials_directory / "ca.pem")
    context.load_cert_chain(credentials_directory / "monitor.pem", credentials_directory / "monitor.key")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    with opener.open(url, timeout=INTERVAL_SECONDS - 1) as response:
        rows = (line.rsplit(" ", 1) for line in response.read().decode().splitlines() if line.startswith("domicile_"))
        return {name.removeprefix("domicile_"): float(value) for name, value in rows}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--metrics", nargs=2, metavar=("URL", "CREDENTIALS_DIRECTORY"), help="also scrape a node")
    arguments = parser.parse_args()
    while True:
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
        pid_file = arguments.output_directory / "process.pid"
        if not pid_file.exists():
            continue
        pid = pid_file.read_text().strip()
        values = read_host_counters() | read_thread_counters(pid)
        sample_time = time.time()
        if arguments.metrics:
            # A paused or restarting node has no metrics.
            with contextlib.suppress(OSError):
                values |= read_metrics(arguments.metrics[0], Path(arguments.metrics[1]))
        with (arguments.output_directory / "samples.jsonl").open("a") as file:
            print(json.dumps({"time": sample_time, "pid": pid, "values": values}), file=file)


if __name__ == "__main__":
    main()
