"""Plots how Jacobi and push-sum converge without loss, under loss, and with a corrupt device.

Usage: python3 examples/plot_iterations.py OUTPUT_FILE [--nexmoor PATH]

Each curve is one run of `nexmoor simulate --trace-iterations`. It needs matplotlib.
"""

import argparse
import json
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.figure import Figure

DEVICE_COUNT = 20
CORRUPT_INDEX = 7
WINDOW_S = 20.0
BIN_S = 0.5
MIN_RESIDUAL = 1e-13


@dataclass(frozen=True)
class Method:
    title: str
    stage: str
    settings: tuple[str, ...]
    duration_s: float


@dataclass(frozen=True)
class Condition:
    label: str
    color: str
    loss: float
    has_corrupt_device: bool


@dataclass(frozen=True)
class Run:
    """The updates of the honest devices in the binding round, and their settled answers by device."""

    iterates: list[dict[str, Any]]
    settled: dict[str, dict[str, Any]]


METHODS = [
    Method("Jacobi", "groundwater", ("groundwater.method=jacobi", "groundwater.unit=device"), 20),
    Method("push-sum", "mean_moisture", ("mean_moisture.method=push_sum", "groundwater.method=direct"), 60),
]
CONDITIONS = [
    Condition("no loss", "#0072b2", 0.0, False),
    Condition("20% loss", "#009e73", 0.2, False),
    Condition("20% loss, and a device that garbles its values", "#d55e00", 0.2, True),
]


def read_lines(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def write_scenario(nexmoor: str, directory: Path, condition: Condition) -> None:
    options = ["--nodes", str(DEVICE_COUNT), "--cycles", "1", "--loss", str(condition.loss)]
    subprocess.run(
        [nexmoor, "generate", "calm", "--out", directory, *options], check=True, capture_output=True
    )
    # This firmware passes the self-tests, so only the check can find it.
    parameters = {"mode": "oscillating_host", "relative_amplitude": 0.01}
    fault = {
        "at_s": 0,
        "until_s": 300,
        "kind": "corrupt_firmware",
        "nodes": [CORRUPT_INDEX],
        "params": parameters,
    }
    (directory / "faults.json").write_text(json.dumps([fault] if condition.has_corrupt_device else []))


def run_simulation(nexmoor: str, method: Method, condition: Condition) -> Run:
    with tempfile.TemporaryDirectory() as temporary_directory:
        scenario, trace, history = (
            Path(temporary_directory) / name for name in ["scenario", "trace", "history"]
        )
        write_scenario(nexmoor, scenario, condition)
        settings = [part for setting in method.settings for part in ["--set", setting]]
        outputs = ["--trace-iterations", str(trace), "--history", str(history)]
        subprocess.run([nexmoor, "simulate", scenario, *outputs, *settings], check=True, capture_output=True)
        iterates = [
            iterate
            for iterate in read_lines(trace)
            if iterate["stage"] == method.stage and iterate["is_binding"] and iterate["unit"] != CORRUPT_INDEX
        ]
        settled = {
            str(event["node"]): event
            for event in reversed(read_lines(history))
            if (event.get("stage"), event.get("label"), event.get("binding_cycle"))
            == (method.stage, "settled", 0)
        }
        return Run(iterates, settled)


def compute_curves(
    run: Run, exact: dict[str, dict[str, Any]]
) -> tuple[list[float], list[float], list[float]]:
    """Returns the end of each time bin, its largest residual, and the largest error at that end. Both are relative."""
    residuals: dict[float, float] = {}
    errors: dict[float, float] = {}
    latest_errors: dict[int, float] = {}
    for iterate in run.iterates:
        value = exact[str(iterate["unit"])]["value"]
        # An update has no residual until a peer has published.
        if not iterate["residual"]:
            continue
        end_s = ((iterate["time_s"] - WINDOW_S) // BIN_S + 1) * BIN_S
        residuals[end_s] = max(residuals.get(end_s, MIN_RESIDUAL), abs(iterate["residual"] / value))
        latest_errors[iterate["unit"]] = abs(iterate["values"][0] / value - 1)
        errors[end_s] = max(*latest_errors.values(), MIN_RESIDUAL)
    return list(residuals), list(residuals.values()), list(errors.values())


def describe_outcome(run: Run) -> str:
    if not run.settled:
        return "stays partial"
    last = max(run.settled.values(), key=lambda answer: answer["time_s"])
    return f"settled by {last['method']} at {last['time_s'] - WINDOW_S:.0f} s"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output_file", type=Path)
    parser.add_argument("--nexmoor", default="nexmoor", help="the binary")
    arguments = parser.parse_args()
    figure = Figure(figsize=(10, 6.5), layout="constrained")
    columns = figure.subplots(2, len(METHODS), sharex="col", sharey=True).T
    for method, (residual_axes, error_axes) in zip(METHODS, columns, strict=True):
        runs = [run_simulation(arguments.nexmoor, method, condition) for condition in CONDITIONS]
        for condition, run in zip(CONDITIONS, runs, strict=True):
            times_s, residuals, errors = compute_curves(run, runs[0].settled)
            residual_axes.semilogy(times_s, residuals, color=condition.color, label=condition.label)
            error_axes.semilogy(times_s, errors, color=condition.color, label=describe_outcome(run))
            print(f"{method.title}, {condition.label}: {len(run.iterates)} updates; {describe_outcome(run)}")
        residual_axes.set(title=f"{method.title} on {DEVICE_COUNT} devices", xlim=(0, method.duration_s))
        error_axes.axhline(1e-6, color="gray", linestyle=":", label="tolerance")
        error_axes.set_xlabel("seconds after the input window")
        error_axes.legend(loc="upper right", fontsize=9)
    columns[0][0].set(ylabel="largest residual", ylim=(MIN_RESIDUAL, 1))
    columns[0][1].set_ylabel("largest distance from the answer")
    for axes in figure.axes:
        axes.grid(alpha=0.3)
    figure.legend(
        handles=columns[0][0].get_lines(), loc="outside lower center", ncols=len(CONDITIONS), frameon=False
    )
    # A fixed salt and no date make equal runs give equal files.
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "nexmoor"}):
        figure.savefig(
            arguments.output_file, metadata={"Date": None} if arguments.output_file.suffix == ".svg" else None
        )


if __name__ == "__main__":
    main()
