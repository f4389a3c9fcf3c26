"""Records what clients see while whole machines lose power, and checks that nothing confirmed is lost or granted twice.

`prepare` plans a mesh for several machines. `run` starts one machine's agents and their clients, and is repeated after
each fault. Its log must be on a disk that the faults spare. `check` judges the logs of all machines.

Each reading has min_m3 = max_m3 = a marker that grows with time, so an allocation shows which reading has counted.
"""

import argparse
import csv
import json
import random
import subprocess
import sys
import time
import uuid
from collections import Counter, defaultdict
from pathlib import Path
from threading import Thread
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

PERIOD_S = 45
INPUT_WINDOW_S = 5
BASE_PORT = 10000
MARKER_M3_PER_S = 0.01
MARKER_TOLERANCE_M3 = 1e-4


def prepare_plan(arguments: argparse.Namespace) -> None:
    binary, directory, hosts = arguments.binary, arguments.directory, arguments.hosts.split(",")
    subprocess.run(
        [binary, "generate", "calm", f"--nodes={arguments.devices}", f"--out={directory}"], check=True
    )
    rows = list(csv.DictReader((directory / "nodes.csv").read_text().splitlines()))
    with (directory / "nodes.csv").open("w") as file:
        writer = csv.DictWriter(file, [*rows[0], "address"])
        writer.writeheader()
        for index, row in enumerate(rows):
            writer.writerow(
                row | {"address": f"{hosts[index * len(hosts) // len(rows)]}:{BASE_PORT + index}"}
            )
    settings = [f"--set=period={PERIOD_S}s", f"--set=input_window={INPUT_WINDOW_S}s"]
    subprocess.run([binary, "plan", directory, f"--out={directory / 'plan'}", *settings], check=True)


class DeviceClient:
    def __init__(self, name: str, port: str, log_path: Path, origin_s: float) -> None:
        self.name, self.port, self.origin_s = name, port, origin_s
        self.log = log_path.open("ab", buffering=0)

    def write_event(self, kind: str, **fields: object) -> None:
        event = {"kind": kind, "device": self.name, "time_s": time.time(), **fields}
        self.log.write(json.dumps(event).encode() + b"\n")

    def call_agent(self, path: str, body: object = None) -> tuple[int, dict[str, Any]]:
        content = None if body is None else json.dumps(body).encode()
        request = Request(
            f"http://127.0.0.1:{self.port}{path}", content, {"Content-Type": "application/json"}
        )
        try:
            with urlopen(request, timeout=2 * PERIOD_S) as response:
                return response.status, json.load(response)
        except HTTPError as error:
            return error.code, json.load(error)
        except OSError:
            return 0, {}

    def submit_readings(self, is_disk_new: bool) -> None:
        while (reply := self.call_agent("/v1/status"))[0] != 200:
            time.sleep(0.5)
        self.write_event("start", is_disk_new=is_disk_new, marker=(reply[1]["input"] or {}).get("min_m3", 0))
        while True:
            time.sleep(PERIOD_S - time.time() % PERIOD_S + random.uniform(0, INPUT_WINDOW_S))
            marker = (time.time() - self.origin_s) * MARKER_M3_PER_S
            reading = {
                "moisture": random.uniform(0.2, 0.4),
                "priority": 1,
                "min_m3": marker,
                "max_m3": marker,
            }
            # Half of the clients wait for the acknowledgment, and the others only for the local write.
            timeout_s = random.choice([0, PERIOD_S - 2 * INPUT_WINDOW_S])
            status, _ = self.call_agent(f"/v1/input?timeout_s={timeout_s}", reading)
            self.write_event("input", marker=marker, status=status)

    def claim_cycles(self) -> None:
        """Claims under ever new ids, as a valve that has forgotten its grant would."""
        while True:
            status, grant = self.call_agent("/v1/claims?timeout_s=10", {"claim_id": uuid.uuid4().hex})
            if status == 200:
                self.write_event(
                    "grant", cycle=grant["cycle"], round=grant["round"], marker=grant["allocated"]
                )
                _, mean = self.call_agent("/v1/binding/mean_moisture")
                if mean.get("label") == "settled":
                    self.write_event("mean", round=mean["round"], value=mean["value"])
            elif status == 409:
                self.write_event("refusal", code=grant["code"])
            time.sleep(random.uniform(1, 3))


def run_host(arguments: argparse.Namespace) -> None:
    directory = arguments.directory
    for row in csv.DictReader((directory / "nodes.csv").read_text().splitlines()):
        name, (host, port) = row["node_id"], row["address"].split(":")
        if host == arguments.host:
            data_directory = arguments.data_directory / name
            is_disk_new = not data_directory.exists()
            options = [
                f"--data-directory={data_directory}",
                f"--api-address=127.0.0.1:{port}",
                "--log-level=warn",
            ]
            subprocess.Popen([arguments.binary, "agent", directory / "plan" / "devices" / name, *options])
            client = DeviceClient(name, port, arguments.log, arguments.origin_unix_s)
            Thread(target=client.submit_readings, args=[is_disk_new]).start()
            Thread(target=client.claim_cycles).start()


def find_device_violations(events: list[dict[str, Any]]) -> list[str]:
    """Checks the events of one device, in the order of their times."""
    violations, granted_cycles, stored_marker, acknowledgments = [], set(), 0.0, []
    for event in events:
        if event["kind"] == "input" and event["status"] in (200, 202):
            stored_marker = event["marker"]
            acknowledgments += [event] * (event["status"] == 200)
        elif event["kind"] == "start" and event["is_disk_new"]:
            stored_marker = 0.0
        elif event["kind"] == "start" and event["marker"] < stored_marker:
            violations.append(f"a stored input is lost: {event}")
        elif event["kind"] == "grant":
            window_end_s = event["cycle"] * PERIOD_S + INPUT_WINDOW_S
            markers = [earlier["marker"] for earlier in acknowledgments if earlier["time_s"] < window_end_s]
            if event["marker"] < max(markers, default=0) - MARKER_TOLERANCE_M3:
                violations.append(f"an acknowledged input does not count: {event}")
            if event["cycle"] in granted_cycles:
                violations.append(f"a cycle is granted twice: {event}")
            granted_cycles.add(event["cycle"])
    return violations


def check_logs(arguments: argparse.Namespace) -> None:
    events = [json.loads(line) for path in arguments.logs for line in path.read_text().splitlines()]
    by_device, rounds, means = defaultdict(list), defaultdict(set), defaultdict(set)
    for event in sorted(events, key=lambda event: event["time_s"]):
        by_device[event["device"]].append(event)
        if event["kind"] == "grant":
            rounds[event["cycle"]].add(event["round"])
        elif event["kind"] == "mean":
            means[event["round"]].add(event["value"])
    violations = [
        text for device_events in by_device.values() for text in find_device_violations(device_events)
    ]
    violations += [
        f"cycle {key} has the binding rounds {values}" for key, values in rounds.items() if len(values) > 1
    ]
    violations += [f"round {key} has the means {values}" for key, values in means.items() if len(values) > 1]
    grant_counts = Counter(event["cycle"] for event in events if event["kind"] == "grant")
    cycles = range(min(grant_counts), max(grant_counts) + 1)
    if grant_counts[cycles[-1]] < len(by_device):
        violations.append(
            f"the last cycle reached only {grant_counts[cycles[-1]]} of {len(by_device)} devices"
        )
    print("grants in each cycle:", [grant_counts[cycle] for cycle in cycles])
    print(
        dict(
            Counter(
                f"{event['kind']} {event.get('status', event.get('code', ''))}".strip() for event in events
            )
        )
    )
    print(*violations, f"violations: {len(violations)}", sep="\n")
    sys.exit(bool(violations))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    prepare, run, check = (commands.add_parser(name) for name in ("prepare", "run", "check"))
    for command in (prepare, run):
        command.add_argument("binary")
        command.add_argument(
            "directory", type=Path, help="the input files and the plan, which every machine needs"
        )
    prepare.add_argument("--hosts", required=True, help="separated by commas")
    prepare.add_argument("--devices", type=int, default=400)
    run.add_argument("--host", required=True)
    run.add_argument("--data-directory", type=Path, required=True)
    run.add_argument("--log", type=Path, required=True)
    run.add_argument(
        "--origin-unix-s", type=float, required=True, help="a recent time, the same in every run"
    )
    check.add_argument("logs", type=Path, nargs="+")
    for command, function in ((prepare, prepare_plan), (run, run_host), (check, check_logs)):
        command.set_defaults(function=function)
    arguments = parser.parse_args()
    arguments.function(arguments)


if __name__ == "__main__":
    main()
