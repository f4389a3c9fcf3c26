"""Renders the results as Markdown tables. A case with a failed run is never shown as meeting a target."""

import re
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from itertools import product
from pathlib import Path

from cases import CASES, SIZES, SUM_METHODS
from results import Results


@dataclass(frozen=True)
class Target:
    """One row. `must` and `goal` are upper limits on `value`, or lower limits with `is_minimum`."""

    title: str
    case: str
    value: float | None
    unit: str
    must: float | None
    goal: float | None
    is_minimum: bool = False

    def get_verdict(self) -> str:
        if self.value is None:
            return "not measured"
        sign = -1 if self.is_minimum else 1
        if self.goal is not None and sign * self.value <= sign * self.goal:
            return "goal met"
        if self.must is None:
            return "goal missed"
        return "must met" if sign * self.value <= sign * self.must else "**missed**"


def format_number(value: float | None, unit: str = "") -> str:
    if value is None:
        return "-"
    return f"{value:,.0f} {unit}".strip() if abs(value) >= 100 else f"{value:.3g} {unit}".strip()


def format_table(header: list[str], rows: Iterable[list[str]]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in [header, ["---"] * len(header), *rows])


def divide_values(numerator: float | None, denominator: float | None) -> float | None:
    return numerator / denominator if numerator is not None and denominator else None


def get_flood_ratio(results: Results, case: str) -> float | None:
    run = results.find_worst_run(case, "time_s") or {}
    return divide_values(run.get("time_s"), run.get("flood_s"))


def describe_runs(results: Results, case: str) -> str:
    runs = results.list_runs(case)
    return f"{len(runs)} x {runs[0]['cycle_count']}" if runs else "-"


def describe_failures(results: Results, case: str) -> str:
    runs = results.list_runs(case)
    failure_count = sum(bool(run.get("failure")) for run in runs)
    return f"**failed in {failure_count} of {len(runs)}**" if failure_count else ""


def list_targets(results: Results) -> list[Target]:
    def build_target(title: str, case: str, field: str, unit: str, must: float, goal: float | None) -> Target:
        return Target(title, case, results.find_maximum(case, field), unit, must, goal)

    def build_time_target(case: str, must: float, goal: float) -> Target:
        return build_target(case, case, "time_s", "s", must, goal)

    def build_share_target(case: str, must: float) -> Target:
        share = results.compute_mean(case, "on_time_percent")
        return Target(f"{case}, on time", case, share, "%", must, 99.9, is_minimum=True)

    def build_traffic_target(case: str, must: float) -> Target:
        return build_target("the same, busiest device", case, "busiest_kb", "kB", must, None)

    def build_relay_target(case: str, must: float) -> Target:
        return build_target(f"{case}, extra time", case, "extra_s", "s", must, None)

    rate, write_ms = (results.find_maximum("throughput", field) for field in ["inputs_per_s", "write_ms"])
    p99_ms, p99_goal_ms = results.find_maximum("throughput", "p99_ms"), write_ms and 2 * write_ms + 2
    return [
        build_time_target("wisun valley 4000", 20, 11),
        build_traffic_target("wisun valley 4000", 200),
        build_share_target("wisun field 4000", 95),
        build_traffic_target("wisun field 4000", 560),
        build_time_target("wisun valley 1000", 14, 7),
        build_time_target("wisun valley 10000", 45, 26),
        build_time_target("wisun steady 4000", 30, 16),
        build_time_target("wisun storm 4000", 40, 25),
        build_time_target("wisun valley 1000 jacobi", 30, 20),
        build_share_target("wisun field 1000", 99),
        build_share_target("wisun dusk 1000", 97),
        build_share_target("wisun streaming 1000", 99),
        build_relay_target("wisun relay killed", 8),
        build_relay_target("ideal relay killed", 5),
        build_time_target("ideal valley 4000", 13, 8),
        build_time_target("ideal storm 4000", 25, 15),
        build_time_target("ideal valley 4000 jacobi", 30, 20),
        build_time_target("ideal valley 40000", 90, 45),
        build_time_target("hopping valley 4000", 30, 16),
        build_time_target("slow valley 4000", 40, 25),
        build_time_target("shared valley 1000", 35, 20),
        build_target("protocol heap, 4,000 devices, median agent", "heap", "median_kb", "kB", 512, 64),
        build_target("protocol heap, 4,000 devices, largest agent", "heap", "max_kb", "kB", 512, 64),
        build_target("16 x 16 processes on 8 cores, mean", "grid", "mean_time_s", "s", 1, 0.2),
        build_target("the same, all stages", "grid", "time_s", "s", 6, 2),
        Target("stored inputs, 64 clients", "throughput", rate, "/s", 5000, None, is_minimum=True),
        Target("the same, p99 latency", "throughput", p99_ms, "ms", None, p99_goal_ms),
        build_target("wall time to simulate 3 cycles of 4,000", "wall", "wall_s", "s", 120, 30),
    ]


def render_targets(results: Results) -> str:
    rows = (
        [
            target.title,
            *(format_number(value, target.unit) for value in [target.must, target.goal, target.value]),
            describe_failures(results, target.case) or target.get_verdict(),
        ]
        for target in list_targets(results)
    )
    return format_table(["measure", "must", "goal", "measured", "result"], rows)


def format_range(values: list[float]) -> str:
    return " to ".join(dict.fromkeys(map(format_number, [min(values), max(values)]))) if values else "-"


def format_figures(results: Results, case: str) -> list[str]:
    error = results.find_maximum(case, "error")
    return [
        format_number(get_flood_ratio(results, case)),
        format_number(results.find_maximum(case, "median_kb")),
        format_number(results.find_maximum(case, "busiest_kb")),
        describe_failures(results, case) or ("-" if error is None else f"{error:.0e}"),
    ]


FIGURE_HEADER = ["floods", "median kB", "busiest kB", "error"]


def render_scenarios(sections: list[str], results: Results) -> str:
    def format_times(case: str, cycles: slice) -> str:
        runs = results.list_runs(case)
        return format_range([time_s for run in runs for time_s in run.get("cycle_times_s", [])[cycles]])

    rows = (
        [
            case.name,
            describe_runs(results, case.name),
            *(format_times(case.name, cycles) for cycles in [slice(1), slice(1, None)]),
            *format_figures(results, case.name),
        ]
        for case in CASES
        if case.section in sections
    )
    header = ["case", "seeds x cycles", "first cycle (s)", "later cycles (s)", *FIGURE_HEADER]
    return format_table(header, rows)


def render_on_time_shares(results: Results) -> str:
    def format_shares(case: str, field: str) -> str:
        shares = [run[field] for run in results.list_runs(case) if field in run]
        return f"{format_number(results.compute_mean(case, field))}% ({format_range(shares)})"

    rows = (
        [
            case,
            describe_runs(results, case),
            describe_failures(results, case) or format_shares(case, "on_time_percent"),
            format_shares(case, "acknowledged_percent"),
            *(format_number(results.find_maximum(case, field)) for field in ["median_kb", "busiest_kb"]),
        ]
        for case in [case.name for case in CASES if case.section == "continual"]
    )
    header = ["case", "seeds x cycles", "on time", "acknowledged on time", "median kB", "busiest kB"]
    return format_table(header, rows)


def render_sums(results: Results) -> str:
    def format_row(kind: str, size: int, method: str) -> list[str]:
        case = f"{kind} {size} {method}"
        time = format_number(results.find_maximum(case, "time_s"))
        return [f"`{kind}`", f"{size:,}", f"`{method}`", time, *format_figures(results, case)]

    rows = (format_row(*key) for key in product(["calm", "valley"], SIZES, SUM_METHODS))
    return format_table(["scenario", "devices", "method", "time (s)", *FIGURE_HEADER], rows)


def render_failures(results: Results) -> str:
    failures = [run for run in results.runs if run.get("failure")]
    lines = [f"- {run['case']}, seed {run['seed']}: {' '.join(run['failure'].split())}" for run in failures]
    return "\n".join(
        [f"{len(failures)} of {len(results.runs)} runs failed.", *([""] if lines else []), *lines]
    )


def render_sources(results: Results) -> str:
    rows = []
    for section in dict.fromkeys(case.section for case in CASES):
        cases = [case for case in CASES if case.section == section]
        runs = [run for case in cases for run in results.list_runs(case.name)]
        cells = [
            ", ".join(map(str, sorted({run[field] for run in runs}))) or "-"
            for field in ["commit", "seed", "source", "machine"]
        ]
        load = format_number(
            results.find_maximum(section, "load_average") if cases[-1].is_exclusive else None
        )
        rows.append([f"`{section}`", *cells, load])
    return format_table(["section", "commit", "seeds", "scenarios", "machine", "load at the start"], rows)


def update_page(path: Path, results: Results) -> None:
    """Replaces the text between `<!-- begin NAME -->` and `<!-- end -->`, and leaves the prose alone."""
    renderers: dict[str, Callable[[Results], str]] = {
        "on_time": render_on_time_shares,
        "targets": render_targets,
        "wisun": partial(render_scenarios, ["wisun"]),
        "scenarios": partial(render_scenarios, ["media", "large", "radios", "topologies"]),
        "sums": render_sums,
        "failures": render_failures,
        "sources": render_sources,
    }

    def render_block(match: re.Match[str]) -> str:
        return f"<!-- begin {match[1]} -->\n{renderers[match[1]](results)}\n\n<!-- end -->"

    path.write_text(
        re.sub(r"<!-- begin (\w+) -->.*?<!-- end -->", render_block, path.read_text(), flags=re.DOTALL)
    )
