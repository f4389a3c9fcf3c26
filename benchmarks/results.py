"""The cache of results: one entry for each case and seed, tagged with the program that produced it."""

import json
import statistics
from pathlib import Path

from scenarios import Json

FORMAT_VERSION = 1


class Results:
    def __init__(self, path: Path) -> None:
        self.path = path
        document: Json = (
            json.loads(path.read_text()) if path.exists() else {"version": FORMAT_VERSION, "runs": []}
        )
        if document["version"] != FORMAT_VERSION:
            raise SystemExit(f"{path}: version is {document['version']}; expected {FORMAT_VERSION}")
        self.runs: list[Json] = document["runs"]

    def list_runs(self, case: str) -> list[Json]:
        return [run for run in self.runs if run["case"] == case]

    def find_worst_run(self, case: str, field: str) -> Json | None:
        runs = [run for run in self.list_runs(case) if run.get(field) is not None]
        return max(runs, key=lambda run: run[field], default=None)

    def find_maximum(self, case: str, field: str) -> float | None:
        run = self.find_worst_run(case, field)
        return float(run[field]) if run else None

    def compute_mean(self, case: str, field: str) -> float | None:
        values = [float(run[field]) for run in self.list_runs(case) if field in run]
        return statistics.mean(values) if values else None

    def add_run(self, run: Json) -> None:
        """Saves `run`, and drops its case's runs of the same seed or of another build."""
        self.runs = [
            other
            for other in self.runs
            if other["case"] != run["case"]
            or (other["seed"] != run["seed"] and other["build"] == run["build"])
        ]
        self.runs.append(json.loads(json.dumps(run), parse_float=lambda text: float(f"{float(text):.4g}")))
        self.runs.sort(key=lambda run: (run["case"], run["seed"]))
        lines = ",\n".join(json.dumps(run) for run in self.runs)
        temporary_path = self.path.with_suffix(".tmp")
        temporary_path.write_text(f'{{"version": {FORMAT_VERSION}, "runs": [\n{lines}\n]}}\n')
        temporary_path.replace(self.path)
