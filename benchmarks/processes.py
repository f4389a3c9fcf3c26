"""Measurements of real processes, on Linux. Their times need an otherwise idle machine."""

import json
import os
import re
import subprocess
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager

from scenarios import Json
from simulations import Run, check_history

GRID_CORE_COUNT = 8
CLIENT_COUNT = 64


@contextmanager
def start_process(command: list[str]) -> Iterator["subprocess.Popen[str]"]:
    """Ends the process with SIGTERM, on which a cluster stops its agents."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def read_first_line(process: "subprocess.Popen[str]") -> Json:
    line = process.stdout.readline() if process.stdout else ""
    if not line:
        raise subprocess.CalledProcessError(process.wait(), process.args)
    return dict(json.loads(line))


def check_cluster(run: Run, summary: Json) -> Json:
    crash_count = sum(record["is_crash"] for record in summary["unexpected_exits"])
    return check_history(run) | ({"failure": f"{crash_count} agents crashed"} if crash_count else {})


def measure_grid(run: Run) -> Json:
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:GRID_CORE_COUNT]))
    [summary] = run.read_output(["taskset", "-c", cores, *run.build_run_command("cluster", "run")])
    delays_s: dict[tuple[float, int], float] = {}
    for answer in run.read_events("answer"):
        cycle, delay_s = divmod(answer["time_s"] - run.scenario.input_window_s, run.scenario.cycle_s)
        if answer["stage"] == "mean_moisture" and answer["label"] == "settled" and cycle >= 0:
            key = (cycle, answer["node"])
            delays_s[key] = min(delay_s, delays_s.get(key, delay_s))
    return check_cluster(run, summary) | {"mean_time_s": max(delays_s.values(), default=0)}


def read_metrics(address: str) -> dict[str, float]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics") as response:
        lines = response.read().decode().splitlines()
    return {line.rsplit(" ", 1)[0]: float(line.split()[-1]) for line in lines if not line.startswith("#")}


def measure_throughput(run: Run) -> Json:
    """Loads one agent of a small mesh. The client fails if any input is not stored."""
    command = [str(run.program), "cluster", "up", "--json", f"--nodes={run.scenario.device_count}"]
    with start_process(command) as launcher:
        address = read_first_line(launcher)["devices"][0]["api_address"]
        client = [run.program.parent / "examples" / "submit_load", address, str(CLIENT_COUNT), "4", "stored"]
        output = subprocess.run(client, check=True, capture_output=True, text=True).stdout
        metrics = read_metrics(address)
    [(rate, p99, unit)] = re.findall(r"(\d+) stored.*p99 ([\d.]+)(\w+)", output)
    return {
        "inputs_per_s": float(rate),
        "p99_ms": float(p99) * {"µs": 1e-3, "ms": 1, "s": 1e3}[unit],
        "write_ms": 1e3 * metrics["nexmoor_write_seconds_total"] / metrics["nexmoor_writes_total"],
    }
