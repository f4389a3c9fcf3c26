"""Upgrades a mesh of real agents to a build with another link version, while some devices are off.

It fails if a running device misses the binding allocation of any cycle, or a device that was off does not follow.

Usage: unshare --net sh -c 'ip link set lo up; PYTHONPATH=python/src python python/tests/upgrade_trial.py OLD NEW'
"""

import argparse
import csv
import json
import random
import subprocess
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import Event, Thread
from typing import Any
from urllib.request import Request, urlopen

import networkx

PERIOD_S = 20.0
INPUT_WINDOW_S = 2.0
TIMEOUT_S = 900.0
SETTINGS = ["radio_profile=unlimited", f"period={PERIOD_S:g}s", f"input_window={INPUT_WINDOW_S:g}s"]


class Trial:
    def __init__(self, binary: Path, directory: Path, device_count: int, seed: int) -> None:
        self.binary, self.directory = binary, directory
        self.run_command("generate", "valley", "--nodes", device_count, "--seed", seed, "--out", "input")
        nodes_path = directory / "input" / "nodes.csv"
        rows = list(csv.DictReader(nodes_path.read_text().splitlines()))
        self.ports = {row["node_id"]: 20000 + index for index, row in enumerate(rows)}
        with nodes_path.open("w") as file:
            writer = csv.DictWriter(file, [*rows[0], "address"])
            writer.writeheader()
            writer.writerows(row | {"address": f"127.0.0.1:{self.ports[row['node_id']]}"} for row in rows)
        self.run_command("plan", "input", "--out", "plan", *(f"--set={setting}" for setting in SETTINGS))
        self.office = rows[0]["node_id"]
        self.office_option = f"--agent=127.0.0.1:{self.ports[self.office]}"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.allocations: dict[int, dict[str, int]] = defaultdict(dict)
        self.is_stopped = Event()

    def run_command(self, *arguments: object) -> dict[str, Any]:
        command = [self.binary, "--json", *map(str, arguments)]
        process = subprocess.run(command, cwd=self.directory, capture_output=True, text=True, check=False)
        assert process.returncode == 0, process
        return json.loads(process.stdout.splitlines()[-1])

    def call_agent(self, name: str, path: str, body: object = None) -> dict[str, Any]:
        """Returns an empty document while the agent restarts or refuses."""
        content = None if body is None else json.dumps(body).encode()
        request = Request(
            f"http://127.0.0.1:{self.ports[name]}{path}", content, {"Content-Type": "application/json"}
        )
        with suppress(OSError), urlopen(request, timeout=5) as response:
            return json.load(response)
        return {}

    def start_agent(self, name: str) -> None:
        command = [
            self.binary,
            "agent",
            f"plan/devices/{name}",
            f"--api-address=127.0.0.1:{self.ports[name]}",
        ]
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)

    def kill_agent(self, name: str) -> None:
        with self.processes.pop(name) as process:
            process.kill()

    def run_device(self, name: str) -> None:
        """Submits a reading in each input window, and notes the round of each settled binding allocation."""
        submitted_cycle = None
        while not self.is_stopped.wait(0.5):
            if (cycle := int(time.time() // PERIOD_S)) != submitted_cycle:
                submitted_cycle = cycle
                reading = {"moisture": random.uniform(0.2, 0.4), "priority": 1, "min_m3": 0, "max_m3": 4}
                self.call_agent(name, "/v1/input?timeout_s=0", reading)
            answer = self.call_agent(name, "/v1/binding/allocation")
            if answer.get("label") == "settled":
                self.allocations[answer["binding_cycle"]][name] = answer["round"]

    def wait_for_release(self, names: list[str], release_id: str) -> float:
        """Returns the seconds between the first and the last switch that it observes."""
        start_s, times_s = time.monotonic(), dict[str, float]()
        while len(times_s) < len(names):
            assert time.monotonic() - start_s < TIMEOUT_S, f"no switch at {set(names) - times_s.keys()}"
            for name in set(names) - times_s.keys():
                if self.call_agent(name, "/v1/release").get("running") == release_id:
                    times_s[name] = time.monotonic()
            time.sleep(0.05)
        return max(times_s.values()) - min(times_s.values())

    def select_off_devices(self, count: int, seed: int) -> list[str]:
        """Returns devices without which the others stay connected."""
        links = csv.DictReader((self.directory / "input" / "links.csv").read_text().splitlines())
        graph, generator = (
            networkx.Graph((row["node_a"], row["node_b"]) for row in links),
            random.Random(seed),
        )
        while True:
            names = generator.sample(sorted(self.ports.keys() - {self.office}), count)
            if networkx.is_connected(graph.subgraph(graph.nodes - names)):
                return names

    def run_upgrade(self, new_binary: Path, off_names: list[str]) -> dict[str, float]:
        running_names = [name for name in self.ports if name not in off_names]
        for name in self.ports:
            self.start_agent(name)
        while not self.call_agent(self.office, "/v1/status"):
            time.sleep(0.1)
        self.run_command("start", "plan", self.office_option)
        self.run_command("set-parameter", "quota_m3=100", "--key=plan/daily.key", self.office_option)
        for name in self.ports:
            Thread(target=self.run_device, args=[name], daemon=True).start()
        time.sleep(2 * PERIOD_S)
        for name in off_names:
            self.kill_agent(name)
        time.sleep(2 * PERIOD_S)

        first_cycle, start_s = int(time.time() // PERIOD_S), time.monotonic()
        release = self.run_command("sign-release", "plan", new_binary)
        self.run_command("stage-release", release["path"], self.office_option)
        while len(self.run_command("stage-release", self.office_option)["unstaged_devices"]) > len(off_names):
            assert time.monotonic() - start_s < TIMEOUT_S
            time.sleep(0.5)
        report = {"release_mb": release["byte_count"] / 1e6, "staging_s": time.monotonic() - start_s}
        with ThreadPoolExecutor() as pool:
            spread = pool.submit(self.wait_for_release, running_names, release["id"])
            self.run_command("activate-release", "plan", "--wait", self.office_option)
            report["switch_spread_s"] = spread.result()
        time.sleep(3 * PERIOD_S)

        start_s = time.monotonic()
        for name in off_names:
            self.start_agent(name)
        self.wait_for_release(off_names, release["id"])
        report["follow_s"] = time.monotonic() - start_s
        time.sleep(3 * PERIOD_S)

        cycles = range(first_cycle, int(time.time() // PERIOD_S))
        for cycle in cycles:
            expected_names = set(self.ports if cycle == cycles[-1] else running_names)
            missing_names = expected_names - self.allocations[cycle].keys()
            assert not missing_names, f"cycle {cycle - first_cycle} has no allocation at {missing_names}"
            assert len(set(self.allocations[cycle].values())) == 1, f"cycle {cycle} has two binding rounds"
        return report | {"cycle_count": len(cycles)}


def main() -> None:
    parser = argparse.ArgumentParser(description="Upgrades a mesh of real agents while some devices are off.")
    parser.add_argument("old_binary", type=Path)
    parser.add_argument("new_binary", type=Path, help="a build with a higher LINK_VERSION")
    parser.add_argument("--devices", type=int, default=60)
    parser.add_argument("--off-devices", type=int, default=5)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        trial = Trial(arguments.old_binary.resolve(), Path(directory), arguments.devices, arguments.seed)
        try:
            off_names = trial.select_off_devices(arguments.off_devices, arguments.seed)
            print(json.dumps(trial.run_upgrade(arguments.new_binary.resolve(), off_names)))
        finally:
            trial.is_stopped.set()
            for name in list(trial.processes):
                trial.kill_agent(name)


if __name__ == "__main__":
    main()
