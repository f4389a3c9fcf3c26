"""Runs one cycle of a deployment in virtual time, over the modelled radio."""

import json
import tempfile
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

from .binary import run_command
from .deployment import Deployment, format_device_name, format_table, validate_device_names
from .documents import DeviceName, select_fields
from .values import InputValues, flatten_input


@dataclass(frozen=True)
class SimulatedAnswer:
    """A stage's answer at one device at the end of the cycle. It has held since `time_s`."""

    label: Literal["settled", "partial"]
    reason: str | None
    value: float | list[float] | None
    error_bound: float | None
    round: int
    time_s: float
    contributor_count: int
    excluded: list[DeviceName]
    absent: list[DeviceName]

    @property
    def is_settled(self) -> bool:
        return self.label == "settled"


@dataclass(frozen=True)
class SimulationResult:
    answers: dict[str, dict[Hashable, SimulatedAnswer]]
    """The answers by stage and node, in the order of the graph's nodes."""
    sent_bytes: dict[Hashable, int]
    """The bytes that each node sent over the radio."""
    violations: list[str]
    """The first of the broken promises that the simulator detected."""


def simulate(
    deployment: Deployment,
    inputs: Mapping[Any, InputValues],
    parameters: Mapping[str, float] | None = None,
    *,
    faults: Sequence[Mapping[str, object]] = (),
    seed: int = 1,
    duration_s: float = 300.0,
    input_window_s: float = 20.0,
) -> SimulationResult:
    """Submits each node's entry of `inputs` within the input window. `faults` are entries of faults.json."""
    flat_inputs = {node: flatten_input(values) for node, values in inputs.items()}
    fields = dict.fromkeys(name for values in flat_inputs.values() for name in values)
    for node, values in flat_inputs.items():
        # The simulator would skip the whole reading.
        if values and (names := [name for name in fields if values.get(name) is None]):
            raise ValueError(f"the input of node {node!r} has no number for {', '.join(names)}")
    readings = ({**values, "cycle": 0, "node_id": node} for node, values in flat_inputs.items())
    settings = {"cycle_duration_s": duration_s, "input_window_s": input_window_s}
    parameter_lists = {name: [float(value)] for name, value in (parameters or {}).items()}
    with tempfile.TemporaryDirectory(prefix="nexmoor-") as directory_name:
        directory = Path(directory_name)
        deployment.write_directory(directory)
        if inputs:
            (directory / "readings.csv").write_bytes(format_table(["cycle", "node_id", *fields], readings))
        (directory / "scenario.json").write_text(json.dumps(settings | parameter_lists))
        (directory / "faults.json").write_text(json.dumps([convert_fault(fault) for fault in faults]))
        history_path = directory / "history.jsonl"
        options = [f"--history={history_path}", f"--seed={seed}"]
        report = run_command("simulate", directory, *options)
        with history_path.open("rb") as lines:
            events = [json.loads(line) for line in lines]
    return summarize_history(events, list(deployment.graph), report["violations"])


def convert_fault(fault: Mapping[str, Any]) -> dict[str, Any]:
    """Replaces the graph's nodes by device names."""
    converted = dict(fault)
    if "nodes" in fault:
        converted["nodes"] = [format_device_name(node) for node in fault["nodes"]]
    if "sides" in fault:
        converted["sides"] = [[format_device_name(node) for node in side] for side in fault["sides"]]
    return converted


def summarize_history(events: list[Any], nodes: list[Hashable], violations: list[str]) -> SimulationResult:
    answer_events = sorted(
        (event for event in events if event["type"] == "answer"), key=lambda event: event["time_s"]
    )
    last_events: dict[str, dict[str, Any]] = {}
    for event in answer_events:
        last_events.setdefault(event["stage"], {})[str(event["node"])] = event
    names = {node: format_device_name(node) for node in nodes}
    answers = {
        stage: {node: convert_answer(by_name[name]) for node, name in names.items() if name in by_name}
        for stage, by_name in last_events.items()
    }
    traffic = {str(event["node"]): event["sent_bytes"] for event in events if event["type"] == "traffic"}
    validate_device_names(traffic, nodes)
    return SimulationResult(answers, {node: traffic.get(name, 0) for node, name in names.items()}, violations)


def convert_answer(event: dict[str, Any]) -> SimulatedAnswer:
    return SimulatedAnswer(**select_fields(SimulatedAnswer, {"error_bound": None} | event))
