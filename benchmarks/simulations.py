"""Measurements in virtual time, which do not depend on the machine's load. `nexmoor check` judges each run."""

import json
import re
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from scenarios import Json, Scenario, edit_json

REPOSITORY = Path(__file__).resolve().parent.parent
UNMET_EXIT_CODE = 3
DEVICES_PER_THREAD = 2000


@dataclass(frozen=True)
class Run:
    """One scenario and seed, with a temporary directory."""

    program: Path
    scenario: Scenario
    seed: int
    directory: Path
    timeout_s: float

    def get_scenario_path(self) -> Path:
        return self.directory / "scenario"

    def get_history_path(self) -> Path:
        return self.directory / "history.jsonl"

    def build_command(self, *arguments: str) -> list[str]:
        method = f"--set=groundwater.method={self.scenario.method}"
        return [str(self.program), *arguments, "--json", method]

    def build_run_command(self, *arguments: str) -> list[str]:
        history = f"--history={self.get_history_path()}"
        return self.build_command(*arguments, str(self.get_scenario_path()), history, f"--seed={self.seed}")

    def read_output(self, command: list[str]) -> list[Json]:
        """Returns the JSON lines of `command`. A broken promise is a result, not an error."""
        process = subprocess.run(command, check=False, capture_output=True, text=True, timeout=self.timeout_s)
        if process.returncode != UNMET_EXIT_CODE:
            process.check_returncode()
        return [json.loads(line) for line in process.stdout.splitlines()]

    def read_events(self, event_type: str) -> Iterator[Json]:
        with self.get_history_path().open() as file:
            yield from (json.loads(line) for line in file if f'"type":"{event_type}"' in line)


def check_history(run: Run) -> Json:
    """Returns the figures of the slowest and the busiest cycle, with a `failure` if the check fails."""
    paths = map(str, [run.get_scenario_path(), run.get_history_path()])
    deadline_s = run.scenario.deadline_s
    options = [f"--deadline-s={deadline_s or run.scenario.cycle_s}", *(["--on-time=0"] if deadline_s else [])]
    [report] = run.read_output(run.build_command("check", *paths, *options))
    cycles = report["cycles"]
    failures = [violation["message"] for violation in report["violations"][:1]] + [
        f"{cycles[index]['unsettled_required_count']} devices unsettled in cycle {index}"
        for index in report["missed_cycles"]
    ]
    return {
        "cycle_times_s": [cycle["settle_max_s"] or 0 for cycle in cycles],
        "time_s": max(cycle["settle_max_s"] or 0 for cycle in cycles) or None,
        "median_kb": max(cycle["sent_p50_kb"] or 0 for cycle in cycles),
        "busiest_kb": max(cycle["sent_max_kb"] or 0 for cycle in cycles),
        **{
            f"{name}_percent": 100 * report[f"{name}_share"]
            for name in ["on_time", "acknowledged"]
            if deadline_s
        },
        "error": max(report["max_errors"]),
        "failure": "; ".join(failures),
    }


def measure_simulation(run: Run, is_exclusive: bool = False) -> Json:
    """With `is_exclusive` nothing else runs, so the simulator chooses its own thread count."""
    options = [] if is_exclusive else [f"--threads={max(1, run.scenario.device_count // DEVICES_PER_THREAD)}"]
    start_s = time.monotonic()
    *cycles, totals = run.read_output(run.build_run_command("simulate", *options))
    wall_s = time.monotonic() - start_s
    result = check_history(run)
    cycle = cycles[result["cycle_times_s"].index(result["time_s"] or 0)]
    return result | {
        "flood_s": cycle["flood_s"],
        "stage_times_s": [(stage["settle_s"] or {}).get("max", 0) for stage in cycle["stages"]],
        "wall_s": wall_s,
        "failure": "; ".join(filter(None, [result["failure"], *totals["violations"][:1]])),
    }


def measure_relay_failure(run: Run) -> Json:
    """Repeats a cycle with its busiest honest device killed a third of the way through the first sweep."""
    baseline = measure_simulation(run)
    faults_path = run.get_scenario_path() / "faults.json"
    faults = [fault for fault in json.loads(faults_path.read_text()) if fault["kind"] == "corrupt_firmware"]
    corrupt_nodes = {node for fault in faults for node in fault["nodes"]}
    traffic = (event for event in run.read_events("traffic") if event["node"] not in corrupt_nodes)
    relay = max(traffic, key=lambda event: event["sent_bytes"])["node"]
    at_s = run.scenario.input_window_s + baseline["stage_times_s"][0] / 3
    crash = {"kind": "crash", "nodes": [relay], "at_s": at_s, "until_s": run.scenario.cycle_s, "params": {}}
    edit_json(faults_path, lambda faults: [*faults, crash])
    result = measure_simulation(run)
    extra_s = result["time_s"] and baseline["time_s"] and result["time_s"] - baseline["time_s"]
    return result | {"extra_s": extra_s, "failure": baseline["failure"] or result["failure"]}


def measure_sum(method: str, run: Run) -> Json:
    """Runs one method of experiments/sums. A wrong mean is a result here, since some methods give one."""
    command = [str(run.program.with_name("sums")), str(run.get_scenario_path()), method, f"--seed={run.seed}"]
    [result] = run.read_output(command)
    points = result["errors_by_time"]
    # The plot's time axis is logarithmic, so later points can be further apart.
    indexes = sorted({round(1.15**exponent) - 1 for exponent in range(100)} | {len(points) - 1})
    sent_bytes = result.pop("sent_bytes")
    return result | {
        "median_kb": sent_bytes["p50"] / 1e3,
        "busiest_kb": sent_bytes["max"] / 1e3,
        "errors_by_time": [points[index] for index in indexes if 0 <= index < len(points)],
    }


def measure_heap(run: Run) -> Json:
    """Runs the testbed's allocation-counting test, which generates its own `valley` of 4,000 devices."""
    test = ["--test=soak", "--", "--ignored", "--nocapture", "the_heap_is_bounded"]
    command = ["cargo", "test", "--release", "-p", "nexmoor-testbed", *test]
    process = subprocess.run(
        command, cwd=REPOSITORY, check=False, capture_output=True, text=True, timeout=run.timeout_s
    )
    match = re.search(r"median: (\d+), max: (\d+)", process.stdout)
    if not match:
        return {"failure": f"the test printed no heap sizes: {process.stderr[-300:]}"}
    sizes = {"median_kb": int(match[1]) / 1e3, "max_kb": int(match[2]) / 1e3}
    return sizes | {"source": "generated"}
