"""Compares a ledger's bill with the valves' own logs, on real agents under faults.

Valve controllers, agents and recorders are killed at random, while an operator suspends and retires devices.
It fails if a cycle is delivered twice, or a log lies outside the export's `delivered` and that plus `unconfirmed`.

Usage: NEXMOOR_BINARY=target/debug/nexmoor PYTHONPATH=python/src:python/examples python python/tests/billing_trial.py
"""

import argparse
import csv
import json
import random
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import valve_controller

import nexmoor
from nexmoor.binary import find_binary

PERIOD_S = 4.0
FLOW_M3_PER_S = 1.5
TOLERANCE_M3 = 1e-9
TIMEOUT_S = 300.0
RECORDER_NODES = (0, 1)
SETTINGS = {"radio_profile": "unlimited", "period": f"{PERIOD_S:g}s", "input_window": "500ms"}
WORKFLOW = """
input = [{ name = "moisture" }, { name = "priority", minimum = 0.1 }, { name = "min_m3" }, { name = "max_m3" }]
parameter = [{ name = "quota_m3", minimum = 0 }]
[[stage]]
name = "allocation"
processor = "allocation"
quota = "quota_m3"
weight = "priority"
maximum = "max_m3"
"""


class LoggingValve:
    """A valve whose water is exactly what its log holds, wherever its process is killed."""

    def __init__(self, log_path: Path) -> None:
        self.log_path, self.cycle = log_path, -1
        self.volume_m3, self.limit_m3, self.start_s = 0.0, 0.0, 0.0

    def write_line(self, event: str, value: float) -> None:
        with self.log_path.open("a") as file:
            file.write(f"{event} {self.cycle} {value!r}\n")

    def read_moisture(self) -> float:
        return random.uniform(0.2, 0.4)

    def open_valve(self, volume_m3: float, duration_s: float) -> None:
        self.volume_m3, self.limit_m3 = 0.0, min(volume_m3, duration_s * FLOW_M3_PER_S)
        self.start_s = time.time()
        self.write_line("open", self.start_s)

    def is_valve_open(self) -> bool:
        volume_m3 = min((time.time() - self.start_s) * FLOW_M3_PER_S, self.limit_m3)
        if volume_m3 > self.volume_m3:
            self.write_line("flow", volume_m3 - self.volume_m3)
            self.volume_m3 = volume_m3
        return self.volume_m3 < self.limit_m3

    def close_valve(self) -> float:
        self.is_valve_open()
        self.limit_m3 = 0.0
        return self.volume_m3


class LoggingController(valve_controller.Controller):
    device: LoggingValve

    def deliver_water(self, claim_id: str, volume_m3: float, end_boot_s: float, cycle: int | None) -> None:
        assert cycle is not None
        self.device.cycle = cycle
        super().deliver_water(claim_id, volume_m3, end_boot_s, cycle)


def run_valve(address: str, log_path: Path) -> None:
    agent, outage = nexmoor.Agent(address, timeout_s=5.0), valve_controller.OutageSchedule()
    LoggingController(agent, LoggingValve(log_path), outage, log_path.with_suffix(".unreported")).run_cycles()


def run_nexmoor(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([find_binary(), *map(str, arguments)], capture_output=True, text=True, check=False)


class Trial:
    def __init__(self, mesh: nexmoor.LocalMesh, seed: int) -> None:
        self.mesh, self.random, self.counts = mesh, random.Random(seed), Counter[str]()
        self.nodes = list(range(len(mesh.agents)))
        self.plan_directory = mesh.operator_key_path.parent
        self.directory = self.plan_directory.parent
        self.ledger_path = self.directory / "ledger.sqlite"
        self.processes: dict[tuple[str, int], subprocess.Popen[bytes]] = {}
        self.restart_times_s: dict[int, float] = {}
        self.retired_nodes: set[int] = set()
        self.cycle_count, self.is_cancelled = 0, Event()

    def restart_process(self, role: str, node: int) -> None:
        """Kills the process with `role` at `node` if there is one, and starts another."""
        self.kill_process(role, node)
        address = self.mesh.agents[node].address
        command = [sys.executable, __file__, "--valve", address, str(self.directory / f"valve-{node}.log")]
        if role == "recorder":
            command = [find_binary(), "record", str(self.ledger_path), "--agent", address]
        with (self.directory / f"{role}-{node}.out").open("ab") as output:
            self.processes[role, node] = subprocess.Popen(command, stdout=output, stderr=output)

    def kill_process(self, role: str, node: int) -> None:
        if process := self.processes.pop((role, node), None):
            exit_code = process.poll()
            process.kill()
            process.wait()
            assert exit_code is None, (self.directory / f"{role}-{node}.out").read_text()

    def stop_processes(self) -> None:
        self.is_cancelled.set()
        for process in self.processes.values():
            process.kill()
            process.wait()

    def restart_agents(self, until_s: float) -> None:
        for node, time_s in list(self.restart_times_s.items()):
            if time_s <= until_s:
                del self.restart_times_s[node]
                self.mesh.start_agent(node)

    def inject_fault(self) -> None:
        role = self.random.choices(["valve", "agent", "recorder"], [6, 1, 1])[0]
        if role != "agent":
            self.restart_process(*self.random.choice([key for key in self.processes if role in key[0]]))
        elif len(self.restart_times_s) < 2:
            node = self.random.choice(
                sorted(set(self.nodes) - self.retired_nodes - set(self.restart_times_s))
            )
            self.mesh.kill_agent(node)
            self.restart_times_s[node] = time.time() + self.random.uniform(0.0, 1.5 * PERIOD_S)
        else:
            return
        self.counts[f"{role} crashes"] += 1

    def run_operator_command(self, *arguments: object) -> None:
        """Repeats the command until it succeeds, since its agent may be down."""
        deadline_s = time.time() + TIMEOUT_S
        while (result := run_nexmoor(*arguments, "--agent", self.mesh.agents[0].address)).returncode != 0:
            assert time.time() < deadline_s and not self.is_cancelled.wait(0.5), result

    def retire_device(self, node: int) -> None:
        self.retired_nodes.add(node)
        for name, columns in {"nodes.csv": ["node_id"], "links.csv": ["node_a", "node_b"]}.items():
            lines = (path := self.directory / "input" / name).read_text().splitlines()
            rows = zip(lines[1:], csv.DictReader(lines), strict=True)
            kept = [line for line, row in rows if all(row[column] != str(node) for column in columns)]
            path.write_text("\n".join([lines[0], *kept, ""]))
        result = run_nexmoor("plan", self.directory / "input", "--out", self.plan_directory)
        assert result.returncode == 0, result
        self.run_operator_command("update-manifest", self.plan_directory, "--wait")

    def operate_fleet(self, cycle_count: int, retirement_count: int) -> None:
        """Suspends, resumes and retires one device in each equal part of the trial."""
        key_option = f"--key={self.mesh.operator_key_path}"
        for index in range(retirement_count):
            for step, command in enumerate(["suspend", "resume", "retire"], start=1):
                while self.cycle_count < cycle_count * (index + step / 5) / retirement_count:
                    assert not self.is_cancelled.wait(0.1)
                if command == "retire":
                    self.retire_device(self.nodes[-1 - index])
                else:
                    self.run_operator_command(command, 2 + index, key_option)
                self.counts[command] += 1

    def run_cycles(self, cycle_count: int, retirement_count: int) -> None:
        """Runs at least `cycle_count` cycles, and until the operator has finished."""
        # Two controllers compete for the cycles of each of two valves.
        roles = {"valve": self.nodes, "second valve": self.nodes[2:4], "recorder": RECORDER_NODES}
        for role, nodes in roles.items():
            for node in nodes:
                self.restart_process(role, node)
        start_s, executor = time.time(), ThreadPoolExecutor()
        operator = executor.submit(self.operate_fleet, cycle_count, retirement_count)
        while self.cycle_count < cycle_count or not operator.done():
            time.sleep(self.random.uniform(0.0, PERIOD_S / 2))
            self.restart_agents(time.time())
            self.inject_fault()
            self.cycle_count = int((time.time() - start_s) / PERIOD_S)
        operator.result()
        self.restart_agents(float("inf"))
        for role, node in [key for key in self.processes if key[0] != "recorder"]:
            self.kill_process(role, node)

    def export_rows(self, *options: str) -> tuple[int, list[dict[str, str]]]:
        result = run_nexmoor("export", self.ledger_path, "--plain", *options)
        return result.returncode, [row for row in csv.DictReader(result.stdout.splitlines()) if row["device"]]

    def wait_for_ledger(self) -> None:
        """Waits until the ledger has no gap, and a cycle well after the last delivery. It then stops the recorders."""
        last_cycle = self.mesh.agents[0].get_schedule().get_cycle(time.time()) + 3
        deadline_s, exit_code, rows = time.time() + TIMEOUT_S, 1, list[dict[str, str]]()
        while exit_code != 0 or int(rows[-1]["cycle"]) < last_cycle:
            assert time.time() < deadline_s, run_nexmoor("export", self.ledger_path, "--by=cycle")
            time.sleep(1.0)
            exit_code, rows = self.export_rows()
        for node in RECORDER_NODES:
            self.kill_process("recorder", node)

    def read_logs(self) -> dict[tuple[str, int], float]:
        """Returns the volume by device and cycle, and checks that each cycle was opened once, and not before its start."""
        schedule, volumes_m3 = self.mesh.agents[0].get_schedule(), dict[tuple[str, int], float]()
        for path in self.directory.glob("valve-*.log"):
            for event, cycle, value in map(str.split, path.read_text().splitlines()):
                key = path.stem.removeprefix("valve-"), int(cycle)
                if event == "open":
                    assert key not in volumes_m3, f"device {key[0]} has delivered cycle {cycle} twice"
                    assert schedule.get_cycle(float(value)) >= int(cycle), f"{key} was opened at {value}"
                volumes_m3[key] = volumes_m3.get(key, 0.0) + float(value) * (event == "flow")
        return volumes_m3

    def check_bill(self) -> dict[str, float]:
        """Compares each cycle of each device and the monthly totals with the logs, and returns the trial's figures."""
        logged_m3, rows = self.read_logs(), self.export_rows()[1]
        rows_by_key = {(row["device"], int(row["cycle"])): row for row in rows}
        for key in logged_m3.keys() | rows_by_key.keys():
            row, volume_m3 = rows_by_key.get(key, {}), logged_m3.get(key, 0.0)
            delivered, unconfirmed = (float(row.get(name, 0)) for name in ("delivered", "unconfirmed"))
            assert -TOLERANCE_M3 <= volume_m3 - delivered <= unconfirmed + TOLERANCE_M3, (key, volume_m3, row)
        totals = defaultdict[str, float](float, logged=sum(logged_m3.values()))
        for row in self.export_rows("--total=month")[1]:
            for name in "allocated", "released", "delivered", "unconfirmed":
                totals[name] += float(row[name])
        assert -1e-6 <= totals["logged"] - totals["delivered"] <= totals["unconfirmed"] + 1e-6, totals
        # Leaving everything unconfirmed would satisfy the bounds too.
        assert totals["delivered"] > totals["logged"] / 2 > 0, totals
        result = run_nexmoor("verify", self.ledger_path, "--manifest", self.plan_directory / "manifest.bin")
        assert result.returncode == 0, result
        return {"cycles": self.cycle_count, "deliveries": len(logged_m3), **self.counts, **totals}


def run_trial(device_count: int, cycle_count: int, retirement_count: int, seed: int) -> dict[str, float]:
    """Raises AssertionError if the bill is wrong, and otherwise returns the trial's figures."""
    # A valve's process does not need it, and restarts sooner without it.
    import networkx

    graph = networkx.circulant_graph(device_count, [1, 2, 3])
    networkx.set_edge_attributes(graph, 2.0, "delay_ms")
    with nexmoor.LocalMesh(nexmoor.Deployment.from_workflow(graph, WORKFLOW, settings=SETTINGS)) as mesh:
        mesh.set_parameter("quota_m3", 2 * device_count)
        trial = Trial(mesh, seed)
        try:
            trial.run_cycles(cycle_count, retirement_count)
            trial.wait_for_ledger()
            return trial.check_bill()
        finally:
            trial.stop_processes()


def main() -> None:
    parser = argparse.ArgumentParser(description="Compares a ledger's bill with the valves' own logs.")
    parser.add_argument("--devices", type=int, default=20)
    parser.add_argument("--cycles", type=int, default=100)
    parser.add_argument("--retirements", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--valve", nargs=2, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.valve:
        run_valve(arguments.valve[0], Path(arguments.valve[1]))
    else:
        print(
            json.dumps(run_trial(arguments.devices, arguments.cycles, arguments.retirements, arguments.seed))
        )


if __name__ == "__main__":
    main()
