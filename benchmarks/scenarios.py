"""Builds the scenario directory of one run, from `nexmoor generate` or from a supplied directory."""

import csv
import json
import shutil
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]


@dataclass(frozen=True)
class Scenario:
    kind: str
    device_count: int
    cycle_count: int = 3
    method: str = "auto"
    topology: str | None = None
    radio: str = "wisun_fsk_150"
    medium: str = "ideal"
    cpu: str = "none"
    deadline_s: float | None = None
    """If set, the run is judged by its on-time share, for faults or inputs that never stop."""
    delay_factor: float = 1
    cycle_s: float = 300
    input_window_s: float = 20


def edit_json(path: Path, edit: Callable[[Any], Any]) -> None:
    path.write_text(json.dumps(edit(json.loads(path.read_text()))))


def edit_rows(path: Path, edit: Callable[[list[Json]], list[Json]]) -> None:
    rows = edit(read_rows(path))
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, rows[0])
        writer.writeheader()
        writer.writerows(rows)


def read_rows(path: Path) -> list[Json]:
    return list(csv.DictReader(path.read_text().splitlines()))


def write_scenario(
    program: Path, scenario: Scenario, seed: int, supplied_directory: Path | None, output_directory: Path
) -> bool:
    """Returns whether `supplied_directory` held the scenario. Otherwise it is generated."""
    name = f"{scenario.kind}-{scenario.device_count}-{seed}"
    source = supplied_directory / name if supplied_directory and not scenario.topology else None
    if source and source.is_dir():
        shutil.copytree(source, output_directory)
    else:
        source = None
        options = [f"--nodes={scenario.device_count}", f"--seed={seed}", f"--out={output_directory}"]
        options += [f"--cycles={max(3, scenario.cycle_count)}"]
        options += [f"--topology={scenario.topology}"] if scenario.topology else []
        subprocess.run(
            [program, "generate", scenario.kind, *options], check=True, capture_output=True, text=True
        )

    def edit_settings(settings: Json) -> Json:
        return settings | {
            "cycle_duration_s": scenario.cycle_s,
            "input_window_s": scenario.input_window_s,
            "radio_profile": scenario.radio,
            "medium": scenario.medium,
            "cpu_profile": scenario.cpu,
            "quota_m3": settings["quota_m3"][: scenario.cycle_count],
        }

    edit_json(output_directory / "scenario.json", edit_settings)
    edit_rows(
        output_directory / "readings.csv",
        lambda rows: [row for row in rows if int(row["cycle"]) < scenario.cycle_count],
    )
    edit_rows(
        output_directory / "links.csv",
        lambda rows: [row | {"delay_ms": float(row["delay_ms"]) * scenario.delay_factor} for row in rows],
    )
    return source is not None
