"""Simulates each neighbor iteration on a scenario's mesh, and prints the figures of journal/decisions/neighbor-iterations.md."""

import argparse
import csv
import json
import random
import shutil
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

INPUT_WINDOW_S = 2
INPUTS = """input = [
    { name = "a", minimum = -1, maximum = 1 },
    { name = "b", minimum = -1, maximum = 1 },
    { name = "y", minimum = 0, maximum = 1 },
]"""
REGRESSION = "features = ['a', 'b', 1]\ntarget = 'y'\nridge = 0.01\nloss = 'logistic'"
STAGES = {
    **{
        name: f"processor = 'mean'\nfield = 'y'\nmethod = '{name}'"
        for name in ["certified", "push_sum", "push_flow"]
    },
    "admm": f"processor = 'admm'\n{REGRESSION}",
    **{
        name: f"processor = 'gradient_tracking'\nmethod = '{name}'\n{REGRESSION}"
        for name in ["sonata", "tracked_gradient", "gradient_descent"]
    },
    "cola": "processor = 'cola'\ncolumn = ['a', 'b']\ntarget = [3, 4]\nridge = {device_count}\nlasso = 0.1",
    "power_method": "processor = 'power_method'\ndiagonal = 'y'",
}


def write_scenario(source: Path, output_directory: Path, stage: str, cycle_s: int) -> None:
    """Copies the mesh of `source`, and adds stalls, random inputs and a workflow of one stage."""
    for file_name in ["nodes.csv", "links.csv"]:
        shutil.copy(source / file_name, output_directory)
    names = [row["node_id"] for row in csv.DictReader((source / "nodes.csv").read_text().splitlines())]
    generator, rows = random.Random(1), ["cycle,node_id,a,b,y"]
    for name in names:
        a, b = generator.uniform(-1, 1), generator.uniform(-1, 1)
        rows.append(f"0,{name},{a},{b},{min(1, 0.6 + 0.25 * a - 0.15 * b + generator.uniform(-0.2, 0.2))}")
    stall = {"duration_ms": 300, "mean_interval_s": 10}
    for file_name, text in {
        "readings.csv": "\n".join(rows),
        "faults.json": json.dumps(
            [{"at_s": 0, "until_s": cycle_s, "kind": "stall", "nodes": names, "params": stall}]
        ),
        "scenario.json": json.dumps({"cycle_duration_s": cycle_s, "input_window_s": INPUT_WINDOW_S}),
        "workflow.toml": f"{INPUTS}\n[[stage]]\nname = 'result'\n{stage.format(device_count=len(names))}",
    }.items():
        (output_directory / file_name).write_text(text + "\n")


def measure_stage(arguments: argparse.Namespace, name: str) -> str:
    with tempfile.TemporaryDirectory() as directory:
        history_path = Path(directory) / "run.jsonl"
        write_scenario(arguments.scenario, Path(directory), STAGES[name], arguments.cycle_s)
        subcommand = ["cluster", "run"] if arguments.cluster else ["simulate"]
        command = [arguments.program, *subcommand, directory, "--history", history_path]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        events = [json.loads(line) for line in history_path.read_text().splitlines()]
    sent_kb = statistics.median(event["sent_bytes"] for event in events if event["type"] == "traffic") / 1e3
    answers = [
        event for event in events if event["type"] == "answer" and event["reason"] in (None, "not_converged")
    ]
    if not answers:
        return f"{name}: no answer, {sent_kb:.0f} kB"
    settled_count = len({answer["node"] for answer in answers if answer["label"] == "settled"})
    time_s = max(answer["time_s"] for answer in answers) - INPUT_WINDOW_S
    bound = max(answer.get("error_bound", float("inf")) for answer in answers)
    return f"{name}: {settled_count} settled, {time_s:.0f} s, error bound {bound:.0e}, {sent_kb:.0f} kB"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="a directory with nodes.csv and links.csv")
    parser.add_argument("--stage", action="append", choices=STAGES, help="measure only this one; repeatable")
    parser.add_argument("--cycle-s", type=int, default=300, help="the length of the cycle")
    parser.add_argument("--cluster", action="store_true", help="run real processes instead of the simulator")
    parser.add_argument("--program", default="nexmoor", help="the path of the nexmoor program")
    arguments = parser.parse_args()
    with ThreadPoolExecutor(len(STAGES)) as executor:
        for line in executor.map(partial(measure_stage, arguments), arguments.stage or STAGES):
            print(line, flush=True)
