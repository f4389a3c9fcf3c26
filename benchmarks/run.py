"""Builds the product, measures it, and rewrites the tables and plots of docs/performance.md.

A run that the results file holds for the same build is skipped, so an interrupted command resumes.
Exits with 1 if a run fails its check or times out.
"""

import argparse
import hashlib
import os
import re
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import replace
from pathlib import Path

from cases import CASES, Case
from results import Results
from scenarios import Json, write_scenario
from simulations import REPOSITORY, Run
from tables import update_page

SECTIONS = list(dict.fromkeys(case.section for case in CASES))
PUBLISHED_RESULTS_PATH = REPOSITORY / "benchmarks" / "results.json"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("--only", nargs="+", choices=SECTIONS, default=SECTIONS, help="measure only these sections")
    add_option("--skip", nargs="+", choices=SECTIONS, default=[], help="leave out these sections")
    add_option(
        "--seeds", nargs="+", type=int, default=[101, 102, 103, 104, 105], help="costly cases use the first"
    )
    add_option(
        "--jobs", type=int, default=max(1, (os.cpu_count() or 1) * 3 // 4), help="simulations at a time"
    )
    add_option(
        "--scenarios", type=Path, help="use its KIND-NODES-SEED directories, and generate only the rest"
    )
    add_option("--timeout-s", type=float, default=3600, help="a command that takes longer is a failed run")
    add_option("--force", action="store_true", help="repeat runs that the results file holds")
    add_option("--render", action="store_true", help="only rewrite the page from the results file")
    add_option("--program", type=Path, help="a built nexmoor, with sums and examples/submit_load beside it")
    add_option(
        "--results", type=Path, default=PUBLISHED_RESULTS_PATH, help="another file leaves the page alone"
    )
    add_option("--max-devices", type=int, help="shrink every mesh, for a quick trial; needs --results")
    arguments = parser.parse_args()
    if arguments.max_devices and arguments.results.resolve() == PUBLISHED_RESULTS_PATH:
        parser.error("--max-devices needs another --results file")
    if arguments.scenarios and not arguments.scenarios.is_dir():
        parser.error(f"--scenarios {arguments.scenarios} is not a directory")
    if arguments.jobs < 1:
        parser.error(f"--jobs is {arguments.jobs}; it must be at least 1")
    return arguments


def build_programs() -> Path:
    targets = ["-p", "nexmoor", "-p", "sums", "-p", "nexmoor-agent", "--bins", "--example=submit_load"]
    subprocess.run(["cargo", "build", "--release", *targets], cwd=REPOSITORY, check=True)
    return REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target") / "release" / "nexmoor"


def describe_build(program: Path) -> Json:
    processor = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    commit = subprocess.check_output(["git", "rev-parse", "--short", "HEAD"], cwd=REPOSITORY, text=True)
    return {
        "build": hashlib.sha256(program.read_bytes()).hexdigest()[:12],
        "commit": commit.strip(),
        "machine": f"{os.cpu_count()} cores of {processor[1] if processor else os.uname().machine}",
    }


def measure_case(arguments: argparse.Namespace, case: Case, seed: int) -> Json:
    device_count = min(case.scenario.device_count, arguments.max_devices or case.scenario.device_count)
    scenario, start_s = replace(case.scenario, device_count=device_count), time.monotonic()
    result = {"case": case.name, "seed": seed, "cycle_count": scenario.cycle_count, "source": "generated"}
    result["load_average"] = os.getloadavg()[0]
    with tempfile.TemporaryDirectory(prefix="nexmoor-benchmark-") as directory:
        run = Run(arguments.program, scenario, seed, Path(directory), arguments.timeout_s)
        try:
            if write_scenario(run.program, scenario, seed, arguments.scenarios, run.get_scenario_path()):
                result["source"] = "supplied"
            result |= case.measure(run)
        except subprocess.TimeoutExpired:
            result["failure"] = f"no result within {run.timeout_s:.0f} s of wall time"
        except subprocess.CalledProcessError as error:
            result["failure"] = f"exit code {error.returncode}: {str(error.stderr or error.stdout)[-300:]}"
        except OSError as error:
            result["failure"] = str(error)
    return result | {"duration_s": time.monotonic() - start_s}


def measure_cases(arguments: argparse.Namespace, results: Results) -> bool:
    """Returns whether every selected run passed, cached ones included."""
    arguments.program = (arguments.program or build_programs()).resolve()
    build = describe_build(arguments.program)
    cases = [case for case in CASES if case.section in set(arguments.only) - set(arguments.skip)]
    # The costly cases start first, so that none runs alone at the end.
    cases.sort(key=lambda case: -case.scenario.device_count * case.scenario.cycle_count)
    cached = {(run["case"], run["seed"]) for run in results.runs if run["build"] == build["build"]}
    for is_exclusive in [False, True]:
        executor = ThreadPoolExecutor(1 if is_exclusive else arguments.jobs)
        futures = [
            executor.submit(measure_case, arguments, case, seed)
            for case in cases
            for seed in arguments.seeds[: case.max_seed_count]
            if case.is_exclusive == is_exclusive and (arguments.force or (case.name, seed) not in cached)
        ]
        try:
            for count, future in enumerate(as_completed(futures), 1):
                run = future.result()
                results.add_run(run | build)
                outcome = f"FAILED: {run['failure']}" if run.get("failure") else "done"
                name = f"{run['case']}, seed {run['seed']}"
                print(f"{count}/{len(futures)} {name} ({run['duration_s']:.0f} s): {outcome}", flush=True)
        finally:
            executor.shutdown(cancel_futures=True)
    return not any(run.get("failure") for case in cases for run in results.list_runs(case.name))


def run_benchmarks() -> int:
    arguments = parse_arguments()
    results = Results(arguments.results)
    is_passed = arguments.render or measure_cases(arguments, results)
    if arguments.results.resolve() == PUBLISHED_RESULTS_PATH:
        # A machine that only measures needs no matplotlib.
        from plots import draw_plots

        update_page(REPOSITORY / "docs" / "performance.md", results)
        draw_plots(results, REPOSITORY / "docs" / "plots")
    return 0 if is_passed else 1


if __name__ == "__main__":
    raise SystemExit(run_benchmarks())
