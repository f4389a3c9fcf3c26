"""Renders the results as Markdown tables. A case with a failed run is never shown as meeting a target."""

import re
import statistics
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from cases import CASES, CONTINUAL_SCENARIOS, MEDIA, RADIOS, SIZES, SUM_METHODS, TOPOLOGIES
from results import Results

JACOBI, DIRECT, STEADY = "valley 4000 jacobi", "valley 4000 direct", "steady 4000 direct"
STORM, LARGE = "storm 4000 auto", "valley 40000 direct"


@dataclass(frozen=True)
class Target:
    """One row. `must` and `goal` are upper limits on `value`, or lower limits with `is_minimum`."""

    title: str
    case: str
    value: float | None
    unit: str
    must: float | None
    goal: float | None
    flood_ratio: float | None = None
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
    get_value = results.find_maximum

    def build_target(title: str, case: str, field: str, unit: str, must: float, goal: float | None) -> Target:
        flood_ratio = get_flood_ratio(results, case) if field == "time_s" else None
        return Target(title, case, get_value(case, field), unit, must, goal, flood_ratio)

    def build_memory_target(statistic: str, device: str) -> Target:
        parts = [get_value("agent", f"{statistic}_anonymous_mb"), get_value("device binary", "mapped_mb")]
        total = None if None in parts else sum(filter(None, parts))
        return Target(f"resident memory, 4,000 devices, {device}", "agent", total, "MB", 12, 6)

    speed_ratio = divide_values(get_value("cluster", "time_s"), get_value("cluster", "simulated_time_s"))
    deviation = None if speed_ratio is None else 100 * abs(speed_ratio - 1)
    time_growth = divide_values(get_flood_ratio(results, LARGE), get_flood_ratio(results, DIRECT))
    byte_growth = divide_values(get_value(LARGE, "median_kb"), get_value(DIRECT, "median_kb"))
    rate, write_ms = get_value("throughput", "inputs_per_s"), get_value("throughput", "write_ms")
    p99_ms, p99_goal_ms = get_value("throughput", "p99_ms"), write_ms and 2 * write_ms + 2
    return [
        build_target("`valley`, 4,000, Jacobi", JACOBI, "time_s", "s", 45, 30),
        build_target("`valley`, 4,000, `direct`", DIRECT, "time_s", "s", 20, 14),
        build_target("`steady`, 4,000, `direct`", STEADY, "time_s", "s", 24, 16),
        build_target("`valley`, 4,000, `hopping`", "valley 4000 hopping", "time_s", "s", 60, 38),
        build_target("`valley`, 4,000, `wisun_fsk_50`", "wisun_fsk_50", "time_s", "s", 70, 40),
        build_target("`valley`, 1,000, `shared`", "valley 1000 shared", "time_s", "s", 60, 30),
        build_target("`valley`, 1,000, Jacobi", "valley 1000 jacobi", "time_s", "s", 28, 18),
        build_target("`valley`, 1,000, `direct`", "valley 1000 direct", "time_s", "s", 12, 8),
        build_target("`valley`, 1,000 processes", "cluster", "time_s", "s", 11, 7),
        Target("the same, difference from the simulator", "cluster", deviation, "%", 20, None),
        build_target("`storm`, 4,000, after the last fault", STORM, "time_s", "s", 30, 20),
        build_target("busiest relay killed in mid-sweep, extra time", "relay killed", "extra_s", "s", 5, 2),
        build_target("sent in a cycle, median device, `direct`", DIRECT, "median_kb", "kB", 60, 15),
        build_target("sent in a cycle, busiest device, `direct`", DIRECT, "busiest_kb", "kB", 300, 160),
        build_memory_target("median", "median agent"),
        build_memory_target("max", "largest agent"),
        build_target("CPU in a cycle, 4,000 devices, median agent", "agent", "median_cpu_ms", "ms", 200, 50),
        build_target("CPU in a cycle, 4,000 devices, busiest agent", "agent", "max_cpu_ms", "ms", 200, 50),
        build_target("protocol heap, 4,000 devices, median agent", "heap", "median_kb", "kB", 512, 64),
        build_target("protocol heap, 4,000 devices, largest agent", "heap", "max_kb", "kB", 512, 64),
        build_target("`valley`, 40,000, `direct`", LARGE, "time_s", "s", 90, 45),
        Target("the same, floods relative to 4,000", LARGE, time_growth, "x", None, 1),
        Target("the same, median bytes relative to 4,000", LARGE, byte_growth, "x", None, 2),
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
            format_number(target.flood_ratio),
            describe_runs(results, target.case),
            describe_failures(results, target.case) or target.get_verdict(),
        ]
        for target in list_targets(results)
    )
    return format_table(["measure", "must", "goal", "measured", "floods", "seeds x cycles", "result"], rows)


def format_figures(results: Results, case: str) -> list[str]:
    error = results.find_maximum(case, "error")
    return [
        format_number(results.find_maximum(case, "time_s")),
        format_number(get_flood_ratio(results, case)),
        format_number(results.find_maximum(case, "median_kb")),
        format_number(results.find_maximum(case, "busiest_kb")),
        describe_failures(results, case) or ("-" if error is None else f"{error:.0e}"),
    ]


FIGURE_HEADER = ["time (s)", "floods", "median kB", "busiest kB", "error"]


def render_scenarios(results: Results) -> str:
    sizes = [f"valley {size} {method}" for method in ["direct", "jacobi"] for size in SIZES]
    sizes += [f"valley {size} {medium}" for size, medium in MEDIA]
    cases = [*sizes, LARGE, STEADY, STORM, "relay killed", *RADIOS, "twice the delay", *TOPOLOGIES]
    rows = ([case, describe_runs(results, case), *format_figures(results, case)] for case in cases)
    return format_table(["case", "seeds x cycles", *FIGURE_HEADER], rows)


def render_on_time_shares(results: Results) -> str:
    def format_shares(case: str, field: str) -> str:
        shares = [run[field] for run in results.list_runs(case) if field in run]
        return f"{statistics.mean(shares):.0f}% ({min(shares):.0f} to {max(shares):.0f})" if shares else "-"

    rows = (
        [
            case,
            format_number(scenario.deadline_s, "s"),
            describe_runs(results, case),
            describe_failures(results, case) or format_shares(case, "on_time_percent"),
            format_shares(case, "acknowledged_percent"),
            *(format_number(results.find_maximum(case, field)) for field in ["median_kb", "busiest_kb"]),
        ]
        for case, scenario in CONTINUAL_SCENARIOS.items()
    )
    header = [
        "case",
        "deadline",
        "seeds x cycles",
        "on time",
        "acknowledged on time",
        "median kB",
        "busiest kB",
    ]
    return format_table(header, rows)


def render_sums(results: Results) -> str:
    rows = (
        [f"`{kind}`", f"{size:,}", f"`{method}`", *format_figures(results, f"{kind} {size} {method}")]
        for kind in ["calm", "valley"]
        for size in SIZES
        for method in SUM_METHODS
    )
    return format_table(["scenario", "devices", "method", *FIGURE_HEADER], rows)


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
    renderers = {
        "on_time": render_on_time_shares,
        "targets": render_targets,
        "scenarios": render_scenarios,
        "sums": render_sums,
        "failures": render_failures,
        "sources": render_sources,
    }

    def render_block(match: re.Match[str]) -> str:
        return f"<!-- begin {match[1]} -->\n{renderers[match[1]](results)}\n\n<!-- end -->"

    path.write_text(
        re.sub(r"<!-- begin (\w+) -->.*?<!-- end -->", render_block, path.read_text(), flags=re.DOTALL)
    )
