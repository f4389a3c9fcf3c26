"""Measurements of real processes, on Linux. Their times need an otherwise idle machine."""

import json
import os
import re
import socket
import statistics
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from scenarios import Json, edit_rows, read_rows
from simulations import REPOSITORY, Run, check_history, measure_simulation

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


def read_memory_mb(process_id: int | str, field: str) -> float:
    [kibibytes] = re.findall(rf"{field}:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())
    return int(kibibytes) * 1024 / 1e6


def read_cpu_ms(process_id: str) -> float:
    paths = Path(f"/proc/{process_id}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e6


def check_cluster(run: Run, summary: Json) -> Json:
    crash_count = sum(record["is_crash"] for record in summary["unexpected_exits"])
    return check_history(run) | ({"failure": f"{crash_count} agents crashed"} if crash_count else {})


def measure_cluster(run: Run) -> Json:
    """Runs the same scenario in the simulator and on processes."""
    simulated = measure_simulation(run, is_exclusive=True)
    [summary] = run.read_output(run.build_run_command("cluster", "run"))
    result = check_cluster(run, summary)
    return result | {
        "flood_s": simulated["flood_s"],
        "simulated_time_s": simulated["time_s"],
        "failure": result["failure"] or simulated["failure"],
    }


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


def measure_agent_resources(run: Run) -> Json:
    """Samples every agent of a cluster at time 0 and shortly before its one cycle ends."""
    start_s = time.time() + 12 + run.scenario.device_count / 200
    with start_process(run.build_run_command("cluster", "run", f"--start-time={start_s}")) as launcher:
        time.sleep(start_s - time.time())
        paths = Path(f"/proc/{launcher.pid}/task").glob("*/children")
        initial_ms = {child: read_cpu_ms(child) for path in paths for child in path.read_text().split()}
        if len(initial_ms) != run.scenario.device_count:
            return {"failure": f"only {len(initial_ms)} agents were running at time 0"}
        time.sleep(max(0, start_s + run.scenario.cycle_s - 4 - time.time()))
        samples = {
            "cpu_ms": [read_cpu_ms(child) - cpu_ms for child, cpu_ms in initial_ms.items()],
            "resident_mb": [read_memory_mb(child, "VmRSS") for child in initial_ms],
            "anonymous_mb": [read_memory_mb(child, "RssAnon") for child in initial_ms],
        }
        result = check_cluster(run, read_first_line(launcher))
    for name, values in samples.items():
        result |= {f"median_{name}": statistics.median(values), f"max_{name}": max(values)}
    return result


def measure_device_binary(run: Run) -> Json:
    """Starts one `nexmoor-device` with the whole manifest, and measures its mapped code."""
    build = ["cargo", "build", "--profile=device", "--no-default-features", "--features=device"]
    subprocess.run(build, cwd=REPOSITORY, check=True, capture_output=True, text=True)
    scenario_path, plan_path = run.get_scenario_path(), run.directory / "plan"
    links = [(row["node_a"], row["node_b"]) for row in read_rows(scenario_path / "links.csv")]
    device = links[0][0]
    with ExitStack() as stack:
        # The agent sends only to its neighbors, whose ports this process holds.
        addresses = {}
        for name in {name for link in links if device in link for name in link}:
            neighbor = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            neighbor.bind(("127.0.0.1", 0))
            addresses[name] = f"127.0.0.1:{neighbor.getsockname()[1]}"
        edit_rows(
            scenario_path / "nodes.csv",
            lambda rows: [row | {"address": addresses.get(row["node_id"], "")} for row in rows],
        )
        run.read_output(run.build_command("plan", str(scenario_path), f"--out={plan_path}"))
        program = run.program.parent.parent / "device" / "nexmoor-device"
        options = ["--json", "--log-level=off", "--api-address=127.0.0.1:0", "--udp-address=127.0.0.1:0"]
        command = [str(program), "agent", str(plan_path / "devices" / device), *options]
        agent = stack.enter_context(start_process(command))
        read_metrics(read_first_line(agent)["api_address"])
        time.sleep(1)
        return {"mapped_mb": read_memory_mb(agent.pid, "RssFile")}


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
