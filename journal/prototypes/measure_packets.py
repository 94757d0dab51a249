#!/usr/bin/env python3
"""Runs `bank` with small values on `eu`, and prints packets, CPU time and latency per operation for each variant.

A variant is a list of settings, such as `c=1000,p=500`, which a build with frame-intervals.patch
reads from the file in DOMICILE_EXPERIMENT_FILE. Other builds ignore it. Variants alternate within one run.
Each lasts two windows, of which the second is measured.
"""

import argparse
import collections
import contextlib
import datetime
import json
import os
import re
import shutil
import statistics
import subprocess
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
COMMAND = str(REPOSITORY / "bin/domicile")
MIN_REPLICATION_PACKETS_PER_SECOND = 70


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("variants", nargs="+")
    parser.add_argument("--node-cpus", default="0-21")
    parser.add_argument("--generator-cpus", default="22-31")
    parser.add_argument("--base-port", type=int, default=15000)
    parser.add_argument("--nodes-per-region", type=int, default=2)
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--clients-per-region", type=int, default=12)
    parser.add_argument("--customers", type=int, default=200_000)
    parser.add_argument("--rate", type=int, default=384_000)
    parser.add_argument("--concurrency", type=int, default=0, help="runs a closed loop")
    parser.add_argument("--pause-region", action="store_true")
    parser.add_argument("--warmup-seconds", type=int, default=40)
    parser.add_argument("--window-seconds", type=float, default=1.5)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--node-options", default="-XX:ActiveProcessorCount=4", help="the default prevents spinning")
    return parser.parse_args()


def create_workload(arguments: argparse.Namespace, duration_seconds: float) -> dict:
    script = REPOSITORY / "bench/cluster/create-workload"
    workload = json.loads(subprocess.check_output([script, str(arguments.customers), str(arguments.rate), "eu"]))
    workload.update(
        warmup_seconds=arguments.warmup_seconds,
        duration_seconds=duration_seconds,
        window_seconds=arguments.window_seconds,
        clients_per_region=arguments.clients_per_region,
        faults=[],
    )
    workload["placement"].update(rehomes_per_second=20, moves_per_second=0)
    for stream in workload["streams"]:
        stream["entry"]["abroad"] = 0
    if arguments.concurrency:
        del workload["rate"]
        workload["concurrency"] = arguments.concurrency
    if arguments.pause_region:
        workload["faults"] = [
            {"at_seconds": 0, "action": "pause", "target": "eu-1"},
            {"at_seconds": duration_seconds - 0.5, "action": "resume", "target": "eu-1"},
        ]
    return workload


def find_node_pids(cluster_directory: Path) -> list[int]:
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            command_line = path.read_text(errors="replace")
            if str(cluster_directory) in command_line and "\0server\0" in command_line:
                pids.append(int(path.parent.name))
    return pids


def sample_threads(node_pids: list[int], generator_pid: int) -> dict[str, tuple[str, int]]:
    samples = {}
    for pid in [*node_pids, generator_pid]:
        for directory in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                name = re.sub(r"[-#\d ]+$", "", (directory / "comm").read_text().strip())
                group = "client" if pid == generator_pid else name if name in ("shard", "io") else "other"
                group = "compiler" if "Compiler" in name else group
                samples[directory.name] = (group, int((directory / "schedstat").read_text().split()[0]))
    return samples


def sample_sockets(base_port: int) -> dict[str, dict[str, int]]:
    """Returns the counters of the dialing end of each connection to a node, by inode."""
    selection = f"( dport >= :{base_port} and dport < :{base_port + 200} )"
    lines = subprocess.check_output(["ss", "-tinHeO", selection], text=True).splitlines()
    sockets = [{name: int(value) for name, value in re.findall(r"(\w+):(\d+)(?= |$)", line)} for line in lines]
    return {f"socket:[{counters['ino']}]": counters for counters in sockets}


def list_descriptors(pid: int) -> set[str]:
    targets = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            targets.add(os.readlink(path))
    return targets


def count_packets(first: dict, last: dict, generator_sockets: set[str], seconds: float) -> dict[str, float]:
    """A packet between two nodes counts twice, since one sends it and one receives it."""
    rates = collections.Counter()
    for inode, counters in last.items():
        delta = collections.Counter(counters)
        delta.subtract(first.get(inode, {}))
        acknowledgement_count = delta["segs_out"] + delta["segs_in"] - delta["data_segs_out"] - delta["data_segs_in"]
        if inode in generator_sockets:
            rates.update(req=delta["data_segs_out"], resp=delta["data_segs_in"], cAck=acknowledgement_count)
        elif delta["data_segs_out"] >= MIN_REPLICATION_PACKETS_PER_SECOND * seconds:
            rates.update(repl=2 * delta["data_segs_out"], back=2 * delta["data_segs_in"], pAck=2 * acknowledgement_count)
        else:
            rates.update(beat=2 * (delta["segs_out"] + delta["segs_in"]))
    return {name: count / seconds for name, count in rates.items()}


def sleep_until(wall_seconds: float) -> None:
    time.sleep(max(0.0, wall_seconds - time.time()))


def select_variant(path: Path, variant: str) -> None:
    path.with_suffix(".new").write_text(variant)
    path.with_suffix(".new").replace(path)


def measure_windows(arguments: argparse.Namespace, schedule: list[str], generator: subprocess.Popen) -> list[dict]:
    directory = arguments.output_directory
    while not (match := re.search(r"measurement starts at (\S+Z)", (directory / "bench.log").read_text())):
        if generator.poll() is not None:
            raise RuntimeError("the generator ended: " + (directory / "bench.log").read_text()[-1000:])
        time.sleep(0.2)
    origin = datetime.datetime.fromisoformat(match[1]).timestamp()
    node_pids = find_node_pids(directory / "cluster")
    # The compilers must see every variant before the measurement.
    step_index = 0
    while time.time() < origin - 1:
        select_variant(directory / "experiment", schedule[step_index % len(schedule)])
        step_index += 1
        time.sleep(1)
    samples = []
    for index, variant in enumerate(schedule):
        start = origin + 2 * index * arguments.window_seconds
        sleep_until(start)
        select_variant(directory / "experiment", variant)
        sleep_until(start + arguments.window_seconds - 0.1)
        first = (time.time(), sample_threads(node_pids, generator.pid), time.time(), sample_sockets(arguments.base_port))
        sleep_until(start + 2 * arguments.window_seconds - 0.1)
        last = (time.time(), sample_threads(node_pids, generator.pid), time.time(), sample_sockets(arguments.base_port))
        cpu_micros = collections.Counter()
        for thread_id, (group, nanos) in last[1].items():
            cpu_micros[group] += (nanos - first[1].get(thread_id, (group, 0))[1]) / 1000 / (last[0] - first[0])
        packets = count_packets(first[3], last[3], list_descriptors(generator.pid), last[2] - first[2])
        samples.append({"variant": variant, "cpu_micros": cpu_micros, "packets": packets})
    return samples


def print_summary(samples: list[dict], report: dict) -> None:
    rows = collections.defaultdict(lambda: collections.defaultdict(list))
    windows = report["traffic"]["windows"][1::2]
    for sample, window in zip(samples, windows):
        goodput, cpu_micros = max(1, window["goodput_per_second"]), collections.Counter(sample["cpu_micros"])
        figures = {"kops": goodput / 1000, "pkts": sum(sample["packets"].values()) / goodput}
        figures |= {name: sample["packets"].get(name, 0) / goodput for name in "req resp cAck repl back pAck beat".split()}
        figures["server"] = sum(cpu_micros[name] for name in ("shard", "io", "other")) / goodput
        figures |= {name: cpu_micros[name] / goodput for name in ("shard", "io", "client")}
        for kind in ("read", "write"):
            figures |= {kind[0] + p: window["total"][f"{kind}_over_floor"][f"p{p}_millis"] for p in ("50", "99")}
        for name, value in figures.items():
            rows[sample["variant"]][name].append(value)
    print(f"violations {report['violation_count']}, misses {report['traffic']['total']['miss_count']}; medians:")
    print(" ".join(figures), "server-range variant")
    for variant, columns in rows.items():
        medians = [statistics.median(values) for values in columns.values()]
        cells = [f"{value:.2f}".lstrip("0") if value < 10 else f"{value:.1f}" for value in medians]
        print(*cells, f"{min(columns['server']):.1f}-{max(columns['server']):.1f}", variant)


def main() -> None:
    arguments = parse_arguments()
    directory = arguments.output_directory
    cluster_directory = directory / "cluster"
    directory.mkdir(parents=True)
    schedule = arguments.variants * arguments.rounds
    workload = create_workload(arguments, (2 * len(schedule) + 1) * arguments.window_seconds)
    (directory / "workload.json").write_text(json.dumps(workload))
    select_variant(directory / "experiment", schedule[0])
    os.environ["DOMICILE_EXPERIMENT_FILE"] = str(directory / "experiment")
    os.environ["DOMICILE_NODE_JAVA_OPTIONS"] = "-Xmx3g " + arguments.node_options
    local_command = ["taskset", "-c", arguments.node_cpus, COMMAND, "local"]
    generator = None
    try:
        subprocess.run(
            [*local_command, "start", "--dir", cluster_directory, "--jurisdictions", f"eu={arguments.nodes_per_region}"]
            + ["--shards", str(arguments.shards), "--base-port", str(arguments.base_port)],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        generator = subprocess.Popen(
            ["taskset", "-c", arguments.generator_cpus, COMMAND, "bench", "--dir", cluster_directory]
            + ["--output", "json", "--workload", directory / "workload.json"],
            stdout=(directory / "report.json").open("w"),
            stderr=(directory / "bench.log").open("w"),
        )
        samples = measure_windows(arguments, schedule, generator)
        (directory / "samples.json").write_text(json.dumps(samples))
        generator.wait(timeout=180)
        print_summary(samples, json.loads((directory / "report.json").read_text()))
    finally:
        if generator and generator.poll() is None:
            generator.terminate()
        subprocess.run([*local_command, "stop", "--dir", cluster_directory], stdout=subprocess.DEVNULL)
        for path in cluster_directory.rglob("*.log"):
            if "audit" not in str(path) and path.stat().st_size < 1 << 20:
                shutil.copy(path, directory / f"{path.parent.name}-{path.name}")
        shutil.rmtree(cluster_directory, ignore_errors=True)


if __name__ == "__main__":
    main()
