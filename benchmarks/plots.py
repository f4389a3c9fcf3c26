"""Draws the plots of docs/performance.md."""

from pathlib import Path

import matplotlib
from cases import SIZES, SUM_METHODS
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from results import Results

MIN_ERROR = 1e-9
PLOTTED_SIZES = [*SIZES, 10_000]


def create_figure() -> tuple[Figure, list[Axes]]:
    figure = Figure(figsize=(9, 3.6), layout="constrained")
    panels = [figure.add_subplot(1, 2, index, xscale="log", yscale="log") for index in [1, 2]]
    for panel in panels:
        panel.grid(alpha=0.3)
    return figure, panels


def save_figure(figure: Figure, path: Path) -> None:
    handles = {
        line.get_label(): line for panel in figure.axes for line in panel.get_legend_handles_labels()[0]
    }
    figure.legend(
        handles=list(handles.values()),
        loc="outside lower center",
        ncols=6,
        frameon=False,
        columnspacing=0.8,
        fontsize=9,
    )
    # A fixed salt and no date make equal results give equal files.
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "nexmoor"}):
        figure.savefig(path, metadata={"Date": None})


def draw_errors(results: Results, path: Path) -> None:
    figure, panels = create_figure()
    for panel, kind in zip(panels, ["calm", "valley"], strict=True):
        panel.set(title=f"{kind}, 1,000 devices", xlabel="time (s)", ylabel="largest relative error")
        panel.set(xlim=(0.25, 300), ylim=(MIN_ERROR, 3))
        for index, method in enumerate(SUM_METHODS):
            for run in results.list_runs(f"{kind} 1000 {method}"):
                points = run.get("errors_by_time", [])
                times_s, errors = [point[0] for point in points], [max(point[1], 1e-16) for point in points]
                panel.step(times_s, errors, f"C{index}", where="post", label=method)
        panel.axhline(1e-6, color="gray", linestyle=":", label="tolerance")
    save_figure(figure, path)


def draw_sizes(results: Results, case_patterns: dict[str, str], path: Path) -> None:
    """`case_patterns` maps each line's label to its cases' name, with `{}` for the size."""
    figure, (time_panel, byte_panel) = create_figure()
    time_panel.set(xlabel="devices", ylabel="slowest device (s)")
    byte_panel.set(xlabel="devices", ylabel="kB sent: median, busiest (dashed)")

    def draw_line(panel: Axes, method: str, field: str, style: str, label: str | None) -> None:
        values = {
            size: results.find_maximum(case_patterns[method].format(size), field) for size in PLOTTED_SIZES
        }
        points = {size: value for size, value in values.items() if value}
        panel.plot(list(points), list(points.values()), style, label=label, markersize=4)

    for index, method in enumerate(case_patterns):
        draw_line(time_panel, method, "time_s", f"C{index}o-", method)
        draw_line(byte_panel, method, "median_kb", f"C{index}o-", None)
        draw_line(byte_panel, method, "busiest_kb", f"C{index}o--", None)
    draw_line(time_panel, list(case_patterns)[-1], "flood_s", "k:", "one flood")
    for panel in [time_panel, byte_panel]:
        ticks = [size for size in PLOTTED_SIZES if size <= panel.get_xlim()[1]]
        panel.set_xticks(ticks, [f"{size:,}" for size in ticks])
        panel.set_xticks([], minor=True)
    save_figure(figure, path)


def draw_plots(results: Results, output_directory: Path) -> None:
    output_directory.mkdir(exist_ok=True)
    draw_errors(results, output_directory / "error-by-time.svg")
    # Push-sum never finishes, so its bytes depend only on when it is stopped.
    sum_patterns = {method: f"calm {{}} {method}" for method in SUM_METHODS[1:]}
    draw_sizes(results, sum_patterns, output_directory / "sums-by-size.svg")
    solver_patterns = {"jacobi": "wisun valley {} jacobi", "default": "wisun valley {}"}
    draw_sizes(results, solver_patterns, output_directory / "pipeline-by-size.svg")
