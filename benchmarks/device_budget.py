"""Measures each agent's memory, CPU time and disk writes, with one `nexmoor-device` process for each device, on Linux.

The agents talk over loopback, which loses no frame. Each cycle has a new input at every device and a new quota. The later
cycles also have a claim and a delivery report at every device. The directory must be on a disk, not in memory.
"""

import argparse
import csv
import http.client
import json
import random
import re
import statistics
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

UDP_BASE_PORT, API_BASE_PORT = 20000, 10000
WINDOW_S = 20


def send_request(index: int, path: str, body: object = None) -> tuple[int, Any]:
    connection = http.client.HTTPConnection("127.0.0.1", API_BASE_PORT + index, timeout=300)
    try:
        method, content = ("GET", None) if body is None else ("POST", json.dumps(body))
        connection.request(method, path, content, {"Content-Type": "application/json"})
        response = connection.getresponse()
        return response.status, json.load(response)
    except OSError:
        return 0, None
    finally:
        connection.close()


def read_field(process_id: int, name: str, field: str) -> int:
    [value] = re.findall(rf"^{field}:\s+(\d+)", Path(f"/proc/{process_id}/{name}").read_text(), re.MULTILINE)
    return int(value)


def read_totals(process_id: int) -> tuple[float, float]:
    """Returns the CPU time in milliseconds, and the kilobytes that the process has made the kernel write."""
    paths = Path(f"/proc/{process_id}/task").glob("*/schedstat")
    cpu_ms = sum(int(path.read_text().split()[0]) for path in paths) / 1e6
    return cpu_ms, read_field(process_id, "io", "write_bytes") / 1e3


def print_distribution(name: str, values: list[float]) -> None:
    percentile = sorted(values)[len(values) * 99 // 100]
    print(
        f"{name}: median {statistics.median(values):.1f}, p99 {percentile:.1f}, max {max(values):.1f}",
        flush=True,
    )


def measure_mesh(options: argparse.Namespace, processes: list["subprocess.Popen[bytes]"]) -> None:
    def run_command(*arguments: object) -> str:
        command = [options.program, *map(str, arguments)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def run_at_each_device(function: Callable[[int], bool]) -> int:
        with ThreadPoolExecutor(32) as executor:
            return sum(executor.map(function, range(options.devices)))

    def submit_input(index: int) -> bool:
        reading = {"moisture": round(random.uniform(0.1, 0.4), 5), "priority": 1, "min_m3": 0, "max_m3": 4}
        return send_request(index, "/v1/input?timeout_s=0", reading)[0] in (200, 202)

    def deliver_water(index: int) -> bool:
        claim = {"claim_id": str(time.time())}
        status, grant = send_request(index, "/v1/claims?timeout_s=0", claim)
        return (
            status == 200
            and send_request(index, "/v1/deliveries", claim | {"delivered": grant["granted"]})[0] == 200
        )

    def has_allocation(index: int) -> bool:
        return bool((send_request(index, "/v1/binding/allocation")[1] or {}).get("label") == "settled")

    def sleep_until(elapsed_s: float) -> None:
        time.sleep((elapsed_s - time.time()) % options.period_s)

    def run_cycle(has_valves: bool) -> None:
        """Runs from shortly after the start of a cycle to the same time in the next."""
        agent = f"--agent=127.0.0.1:{API_BASE_PORT}"
        quota = f"quota_m3={options.devices * random.uniform(1, 1.1)}"
        subprocess.run(
            [options.program, "set-parameter", quota, f"--key={plan}/daily.key", "--no-wait", agent],
            check=False,
            stdout=subprocess.DEVNULL,
        )
        input_count = run_at_each_device(submit_input)
        sleep_until(options.period_s * 0.6)
        settled_count = run_at_each_device(deliver_water if has_valves else has_allocation)
        print(f"a cycle had {input_count} inputs and {settled_count} allocations", flush=True)
        sleep_until(0.5)

    scenario, plan = options.directory / "scenario", options.directory / "plan"
    run_command("generate", "calm", f"--nodes={options.devices}", "--seed=1", f"--out={scenario}")
    settings = [
        f"--set=period={options.period_s}s",
        f"--set=input_window={WINDOW_S}s",
        "--set=radio_profile=wisun",
    ]
    report = json.loads(
        run_command("--json", "plan", scenario, f"--out={plan}", f"--base-port={UDP_BASE_PORT}", *settings)
    )
    print("predicted:", report["device_budget"], "manifest bytes:", report["manifest_bytes"], flush=True)
    with (scenario / "nodes.csv").open() as file:
        names = [row["node_id"] for row in csv.DictReader(file)]
    for index, name in enumerate(names):
        address = f"--api-address=127.0.0.1:{API_BASE_PORT + index}"
        command = [options.device_program, "agent", plan / "devices" / name, address, "--log-level=off"]
        processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    while run_at_each_device(lambda index: send_request(index, "/v1/workflow")[0] == 200) < options.devices:
        if any(process.poll() is not None for process in processes):
            raise RuntimeError("an agent has exited")
    run_command("start", plan, f"--agent=127.0.0.1:{API_BASE_PORT}")
    sleep_until(0.5)
    for _ in range(options.warm_up_cycles):
        run_cycle(False)
    for has_valves, cycle_count in [(False, options.cycles), (True, options.valve_cycles)]:
        before = [read_totals(process.pid) for process in processes]
        for _ in range(cycle_count):
            run_cycle(has_valves)
        after = [read_totals(process.pid) for process in processes]
        print(f"{cycle_count} cycles {'with' if has_valves else 'without'} valves:")
        for column, name in enumerate(["CPU ms in a cycle", "written kB in a cycle"]):
            print_distribution(
                name,
                [
                    (end[column] - start[column]) / cycle_count
                    for start, end in zip(before, after, strict=True)
                ],
            )
        for field in ["VmRSS", "VmHWM", "RssAnon"]:
            print_distribution(
                f"{field} MB",
                [read_field(process.pid, "status", field) * 1024 / 1e6 for process in processes],
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the plan and the agents' data")
    parser.add_argument("--program", default="target/release/nexmoor")
    parser.add_argument("--device-program", default="target/device/nexmoor-device")
    parser.add_argument("--devices", type=int, default=4000)
    parser.add_argument("--period-s", type=int, default=100)
    parser.add_argument("--warm-up-cycles", type=int, default=3)
    parser.add_argument("--cycles", type=int, default=4)
    parser.add_argument("--valve-cycles", type=int, default=3)
    processes: list[subprocess.Popen[bytes]] = []
    try:
        measure_mesh(parser.parse_args(), processes)
    finally:
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()


if __name__ == "__main__":
    main()
