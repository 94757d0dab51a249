#!/usr/bin/env python3
"""Appends the counters of this host, and of the process in OUTPUT_DIRECTORY/process.pid, to samples.jsonl.gz every 5 s."""

import argparse
import collections
import contextlib
import gzip
import json
import os
import re
import ssl
import threading
import time
import urllib.request
from pathlib import Path

INTERVAL_SECONDS = 5
STALL_POLL_SECONDS = 0.05
SECTOR_BYTES = 512
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def read_host_counters() -> dict[str, float]:
    tick_counts = Path("/proc/stat").read_text().split()[1:]
    counters = {f"cpu:{state}": int(ticks) / TICKS_PER_SECOND for state, ticks in zip(CPU_STATES, tick_counts)}
    disks = [path.read_text().split() for path in Path("/sys/block").glob("*/stat") if (path.parent / "device").exists()]
    for name, column, factor in (("reads", 0, 1), ("read_bytes", 2, SECTOR_BYTES), ("written_bytes", 6, SECTOR_BYTES)):
        counters[f"disk:{name}"] = sum(int(fields[column]) * factor for fields in disks)
    names, values = (line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    return counters | {f"tcp:{name}": int(value) for name, value in zip(names, values) if name.endswith("Segs")}


def read_thread_counters(pid: str) -> dict[str, float]:
    """Returns the CPU seconds of the threads of `pid`, in all and in the kernel, summed by their names without digits."""
    counters: dict[str, float] = collections.defaultdict(float)
    for directory in Path("/proc", pid, "task").glob("*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name = re.sub(r"[-#]?\d+", "", (directory / "comm").read_text().strip())
            counters[f"thread:{name}"] += int((directory / "schedstat").read_text().split()[0]) / 1e9
            fields_after_name = (directory / "stat").read_text().rpartition(")")[2].split()
            counters[f"kernel:{name}"] += int(fields_after_name[12]) / TICKS_PER_SECOND
    return counters


def read_metrics(url: str, credentials_directory: Path) -> dict[str, float]:
    context = ssl.create_default_context(cafile=credentials_directory / "ca.pem")
    context.load_cert_chain(credentials_directory / "monitor.pem", credentials_directory / "monitor.key")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    with opener.open(url, timeout=INTERVAL_SECONDS - 1) as response:
        rows = (line.rsplit(" ", 1) for line in response.read().decode().splitlines() if line.startswith("domicile_"))
        return {name.removeprefix("domicile_"): float(value) for name, value in rows if float(value) != 0}


def record_stalls(cpu: int, stall_seconds: collections.deque[float]) -> None:
    """Appends by how much each short sleep on `cpu` was late. A host can stall one virtual CPU while the others run."""
    os.sched_setaffinity(threading.get_native_id(), {cpu})
    while True:
        start_seconds = time.monotonic()
        time.sleep(STALL_POLL_SECONDS)
        stall_seconds.append(time.monotonic() - start_seconds - STALL_POLL_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--metrics", nargs=2, metavar=("URL", "CREDENTIALS_DIRECTORY"), help="also scrape a node")
    arguments = parser.parse_args()
    stall_seconds: collections.deque[float] = collections.deque()
    for cpu in os.sched_getaffinity(0):
        threading.Thread(target=record_stalls, args=(cpu, stall_seconds), daemon=True).start()
    while True:
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
        pid_file = arguments.output_directory / "process.pid"
        if not pid_file.exists():
            continue
        pid = pid_file.read_text().strip()
        values = read_host_counters() | read_thread_counters(pid)
        values["stall_seconds"] = max((stall_seconds.popleft() for _ in range(len(stall_seconds))), default=0)
        sample_time = time.time()
        if arguments.metrics:
            # A paused or restarting node has no metrics.
            with contextlib.suppress(OSError):
                values |= read_metrics(arguments.metrics[0], Path(arguments.metrics[1]))
        with gzip.open(arguments.output_directory / "samples.jsonl.gz", "at") as file:
            print(json.dumps({"time": sample_time, "pid": pid, "values": values}), file=file)


if __name__ == "__main__":
    main()
