"""Simulates a scenario with and without caps on its farms and on 10 canals, and prints the figures of
docs/reference/processors.md. It compares every settled capped allocation with OSQP's, and needs numpy, scipy and osqp."""

import argparse
import csv
import json
import shutil
import statistics
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import numpy
import osqp
import scipy

CANAL_COUNT = 10
FIELDS = ["moisture", "priority", "min_m3", "max_m3"]
Record = dict[str, Any]
Caps = dict[tuple[str, str], float]


def read_table(path: Path) -> list[Record]:
    return list(csv.DictReader(path.read_text().splitlines()))


def write_table(path: Path, rows: list[Record]) -> None:
    with path.open("w") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)


def compute_claims(inputs: list[Record]) -> tuple[Any, Any, Any, Any]:
    """Returns the priorities, minimums, maximums and demands."""
    moisture, priority, minimum, maximum = numpy.array(
        [[row[key] for row in inputs] for key in FIELDS], float
    )
    fraction = numpy.clip(0.5 + (moisture.mean() - moisture) / 0.2, 0, 1)
    return priority, minimum, maximum, minimum + (maximum - minimum) * fraction


def add_caps(directory: Path) -> Caps:
    """Groups the farms into canals from west to east, and caps each group at 45% to 100% of its flexible demand."""
    nodes = read_table(directory / "nodes.csv")
    positions: dict[str, list[float]] = {}
    for node in nodes:
        positions.setdefault(node["farm"], []).append(float(node["x_m"]))
    farms = sorted(positions, key=lambda farm: statistics.mean(positions[farm]))
    for node in nodes:
        node["canal"] = str(farms.index(node["farm"]) * CANAL_COUNT // len(farms))
    readings = {row["node_id"]: row for row in read_table(directory / "readings.csv")}
    _, minimum, _, demand = compute_claims([readings[node["node_id"]] for node in nodes])
    generator, caps = numpy.random.default_rng(1), {}
    for column, group in sorted({(column, node[column]) for node in nodes for column in ["farm", "canal"]}):
        shares = minimum + generator.uniform(0.45, 1) * (demand - minimum)
        caps[column, group] = 1 + float(shares[[node[column] == group for node in nodes]].sum())
    write_table(directory / "nodes.csv", nodes)
    rows = [{"group_by": column, "group": group, "cap_m3": cap} for (column, group), cap in caps.items()]
    write_table(directory / "caps.csv", rows)
    return caps


def solve_round(devices: list[Record], inputs: list[Record], caps: Caps, quota: float) -> Any:
    priority, minimum, maximum, demand = compute_claims(inputs)
    groups = [
        [True] * len(devices),
        *([device[column] == group for device in devices] for column, group in caps),
    ]
    constraints = scipy.sparse.vstack([scipy.sparse.identity(len(devices)), scipy.sparse.csr_matrix(groups)])
    solver = osqp.OSQP()
    solver.setup(
        scipy.sparse.diags(priority).tocsc(),
        -priority * demand,
        constraints.tocsc(),
        numpy.concatenate([minimum, [-numpy.inf] * len(groups)]),
        numpy.concatenate([maximum, [quota, *caps.values()]]),
        eps_abs=1e-10,
        eps_rel=1e-15,
        max_iter=200_000,
        polishing=True,
        verbose=False,
    )
    return solver.solve(raise_error=True).x


def compute_largest_error(events: list[Record], nodes: list[Record], caps: Caps) -> float:
    rounds: dict[int, list[Record]] = {}
    for event in events:
        if event.get("stage") == "allocation" and event["label"] == "settled":
            rounds.setdefault(event["round"], []).append(event)
    errors = []
    for round_number, answers in rounds.items():
        inputs = {
            event["node"]: event["input"]
            for event_type in ["seal", "replica_read"]
            for event in events
            if event["type"] == event_type and event["round"] == round_number
        }
        counted = [node for node in inputs if inputs[node] and node not in answers[0]["excluded"]]
        devices, quota = [nodes[node] for node in counted], answers[0]["quota_m3"]
        shares = solve_round(devices, [inputs[node] for node in counted], caps, quota)
        expected, floor = dict(zip(counted, shares, strict=True)), 1e-3 * shares.max()
        for answer in answers:
            share = expected.get(answer["node"], 0)
            errors.append(abs(answer["value"] - share) / max(share, floor))
    return float(max(errors))


def run_simulation(command: list[str], directory: Path, title: str) -> list[Record]:
    """Prints the slowest device's time in each cycle and the median traffic, and returns the history."""
    history_path = directory / "run.jsonl"
    subprocess.run([*command, str(directory), f"--history={history_path}"], check=True, capture_output=True)
    events = [json.loads(line) for line in history_path.read_text().splitlines()]
    scenario = json.loads((directory / "scenario.json").read_text())
    cycles: dict[float, dict[int, float]] = {}
    settled = (
        event for event in events if event.get("stage") == "groundwater" and event["label"] == "settled"
    )
    for event in sorted(settled, key=lambda event: event["time_s"]):
        cycle, time_s = divmod(event["time_s"], scenario["cycle_duration_s"])
        cycles.setdefault(cycle, {}).setdefault(event["node"], time_s - scenario["input_window_s"])
    times = ", ".join(f"{max(cycle.values()):.1f} s ({len(cycle)} devices)" for cycle in cycles.values())
    sent_kb = statistics.median(event["sent_bytes"] for event in events if event["type"] == "traffic") / 1e3
    print(f"{title}: {times}; {sent_kb:.1f} kB")
    return events


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `nexmoor simulate`.")
    parser.add_argument("scenario", type=Path, help="a directory from `nexmoor generate`")
    parser.add_argument("--program", default="nexmoor", help="the path of the nexmoor program")
    arguments, options = parser.parse_known_args()
    simulate_command = [arguments.program, "simulate", *options]
    with tempfile.TemporaryDirectory() as temporary_directory:
        work_directory = shutil.copytree(arguments.scenario, Path(temporary_directory) / "scenario")
        run_simulation(simulate_command, work_directory, "no caps")
        district_caps = add_caps(work_directory)
        history = run_simulation(simulate_command, work_directory, f"{len(district_caps)} caps")
        error = compute_largest_error(history, read_table(work_directory / "nodes.csv"), district_caps)
        print(f"largest relative difference from OSQP: {error:.0e}")
