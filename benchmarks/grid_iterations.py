"""Times neighbor iterations on a 16 x 16 grid of processes that share 8 cores, alternating between programs."""

import argparse
import json
import os
import resource
import statistics
import subprocess
import tempfile
from pathlib import Path

from scenarios import Scenario, write_scenario

CORE_COUNT = 8
INPUT_WINDOW_S = 2
HEADER = """
weak_nodes = "settle_if_verified"
input = [{ name = "moisture" }, { name = "priority" }, { name = "min_m3" }, { name = "max_m3" }]
parameter = [{ name = "quota_m3" }]
[[stage]]
name = "result"
"""
SOLVE = """
processor = "linear_solve"
method = "jacobi"
field = "min_m3"
matrix = { matrix_file = "aquifer.mtx" }
constant = { vector_file = "recharge.csv", column = "recharge" }
"""
STAGES = {
    "push_sum": 'processor = "mean"\nfield = "moisture"\nmethod = "push_sum"',
    "push_flow": 'processor = "mean"\nfield = "moisture"\nmethod = "push_flow"',
    "textbook_jacobi": SOLVE + "echo_cancellation = false",
    "jacobi": SOLVE,
}


def measure_run(program: Path, directory: Path, base_port: int) -> tuple[float, float]:
    """Returns the seconds until the slowest device settles, and the CPU seconds of the whole run."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:CORE_COUNT]))
    history_path = directory.parent / "history.jsonl"
    history_path.unlink(missing_ok=True)
    options = [f"--history={history_path}", f"--base-port={base_port}"]
    initial_cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    command = ["taskset", "-c", cores, str(program), "cluster", "run", str(directory), *options]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - initial_cpu_s
    times_s: dict[int, float] = {}
    for event in map(json.loads, history_path.read_text().splitlines()):
        if event["type"] == "answer":
            time_s = event["time_s"] if event["label"] == "settled" else float("inf")
            times_s[event["node"]] = min(time_s, times_s.get(event["node"], time_s))
    return max(times_s.values()) - INPUT_WINDOW_S, cpu_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--stage", choices=STAGES, action="append")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--cycle-s", type=float, default=36)
    parser.add_argument("--base-port", type=int, default=21000)
    arguments = parser.parse_args()
    scenario = Scenario(
        "ideal",
        256,
        1,
        topology="grid",
        radio="unlimited",
        cycle_s=arguments.cycle_s,
        input_window_s=INPUT_WINDOW_S,
    )
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory) / "grid"
        write_scenario(arguments.programs[0], scenario, 1, None, directory)
        for stage in arguments.stage or STAGES:
            (directory / "workflow.toml").write_text(HEADER + STAGES[stage])
            runs = [
                [measure_run(program, directory, arguments.base_port) for program in arguments.programs]
                for _ in range(arguments.runs)
            ]
            for index, program in enumerate(arguments.programs):
                time_s, cpu_s = (statistics.median(run[index][field] for run in runs) for field in (0, 1))
                print(f"{stage:16} {time_s:6.2f} s {cpu_s:6.1f} CPU s  {program}", flush=True)


if __name__ == "__main__":
    main()
