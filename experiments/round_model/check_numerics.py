"""Checks the one-phase computation on a scenario's real readings and matrix.

Usage: check_numerics.py SCENARIO ZONES. ZONES is the output of `round-model SCENARIO ideal trace=2,cycles=0`.
Prints the hit rate of each guess, the bits that each quantized value needs, and the proven and the actual error.
"""

import json
import sys
from pathlib import Path
from typing import Any

import numpy as np
import scipy.io
import scipy.sparse.csgraph
from scipy.optimize import brentq
from scipy.sparse.linalg import splu

# The sampled share of the readings, and the half-widths for the mean and, relatively, for the price.
# "previous_drift" adds the last change of the mean, and its box shrinks with the square root of the device count.
BOXES = {
    "forecast": (0.5, 0.0004, 0.01),
    "previous_table": (0.0, 0.004, 0.015),
    "previous_drift": (0.0, 0.0004, 0.01),
}
TOLERANCE = 1e-6

Array = np.ndarray[Any, Any]


def compute_shares(readings: Array, mean: float, price: float) -> tuple[Array, Array]:
    """Returns each device's share and the index of its linear piece."""
    moisture, priority, minimum, maximum = readings.T
    fraction = 0.5 + (mean - moisture) / 0.2
    excess = (maximum - minimum) * fraction.clip(0, 1) - price / (2 * priority)
    return minimum + excess.clip(0), np.where(excess <= 0, 0, 1 + (fraction >= 1))


def solve_allocation(readings: Array, quota: float) -> tuple[float, float]:
    mean = readings[:, 0].mean()
    return mean, brentq(
        lambda price: compute_shares(readings, mean, price)[0].sum() - quota, 0, 1e4, xtol=1e-14
    )


def guess_allocation(
    previous: Array, current: Array, quota: float, sampled_share: float, generator: np.random.Generator
) -> tuple[float, float]:
    """Uses the previous table, the new quota and the mean change of the sampled readings."""
    mean, price = solve_allocation(previous, quota)
    is_sampled = generator.random(len(current)) < sampled_share
    return mean + ((current - previous)[is_sampled, 0].mean() if is_sampled.any() else 0), price


def quantize_columns(values: Array, step: float) -> tuple[Array, int]:
    """Returns `values` rounded to `step`, and the bits of one row as offsets from each column's minimum."""
    integers = np.round(values / step)
    return integers * step, int(np.ceil(np.log2(np.ptp(integers, axis=0) + 1)).sum())


def run_one_phase(
    matrix: Any,
    recharge: Array,
    regions: list[Array],
    readings: Array,
    quota: float,
    guess: Array,
    widths: Array,
) -> dict[str, float]:
    """Returns the bits, and the proven and actual relative errors, of the heads of one speculated round."""
    corners = [compute_shares(readings, *(guess + widths * (a, b)))[1] for a in (-1, 1) for b in (-1, 1)]
    shares, pieces = compute_shares(readings, *guess)
    is_breakpoint = (np.array(corners) != pieces).any(axis=0)
    slopes = np.c_[
        (pieces == 1) * (readings[:, 3] - readings[:, 2]) / 0.2, (pieces > 0) / (-2 * readings[:, 1])
    ]
    linear = np.c_[shares, slopes * widths] * ~is_breakpoint[:, None]

    # The root knows only the sums of `linear` and the inputs of the breakpoint devices.
    mean = readings[:, 0].mean()

    def build_point(price: float) -> Array:
        return np.array([1, *((np.array([mean, price]) - guess) / widths)])

    def compute_excess(price: float) -> float:
        return float(
            linear.sum(axis=0) @ build_point(price)
            + compute_shares(readings[is_breakpoint], mean, price)[0].sum()
            - quota
        )

    price = brentq(compute_excess, guess[1] - widths[1], guess[1] + widths[1], xtol=1e-14)
    point, listed = build_point(price), compute_shares(readings, mean, price)[0] * is_breakpoint
    exact = splu(matrix).solve(recharge - compute_shares(readings, *solve_allocation(readings, quota))[0])
    scales = np.maximum(abs(exact), 1e-3 * abs(exact).max())
    budget = TOLERANCE * scales.min()

    top = np.setdiff1d(np.arange(len(recharge)), np.concatenate(regions))
    parts = [(rows, splu(matrix[rows][:, rows]), matrix[rows][:, top].toarray()) for rows in regions]
    inverse = np.linalg.inv(
        matrix[top][:, top].toarray()
        - sum(coupling.T @ factor.solve(coupling) for _, factor, coupling in parts)
    )
    term_counts = 1 + sum(coupling.any(axis=0).astype(int) for _, _, coupling in parts)
    # Each of three coefficients is off by at most half a step, and no coordinate of `point` exceeds 1.
    row_gain = 1.5 * (abs(inverse) @ term_counts).max()
    row_step, head_step, coefficient_step = 0.1 * budget / row_gain, 0.2 * budget, 0.4 * budget
    reduced, row_bits = quantize_columns(-linear[top], row_step)
    right_side = recharge[top] - listed[top] + reduced @ point
    for rows, factor, coupling in parts:
        reduced, bits = quantize_columns(coupling.T @ factor.solve(linear[rows]), row_step)
        right_side += reduced @ point - coupling.T @ factor.solve(recharge[rows] - listed[rows])
        row_bits = max(row_bits, bits)
    heads, bound, coefficient_bits = np.zeros(len(recharge)), 0, 0
    heads[top], head_bits = quantize_columns(inverse @ right_side, head_step)
    for rows, factor, coupling in parts:
        coefficients, bits = quantize_columns(
            factor.solve(np.outer(recharge[rows], [1, 0, 0]) - linear[rows]), coefficient_step
        )
        weights = -factor.solve(coupling)
        heads[rows] = coefficients @ point - factor.solve(listed[rows]) + weights @ heads[top]
        bound = max(
            bound,
            1.5 * coefficient_step + abs(weights).sum(axis=1).max() * (row_gain * row_step + head_step / 2),
        )
        coefficient_bits = max(coefficient_bits, bits)
    return {
        "top_rows": len(top),
        "breakpoints": int(is_breakpoint.sum()),
        "row_bits": row_bits,
        "head_bits": head_bits,
        "coefficient_bits": coefficient_bits,
        "bound": bound / scales.min(),
        "error": (abs(heads - exact) / scales).max(),
    }


def find_overlap_hops(matrix: Any, regions: list[Array], change: float, budget: float) -> int | None:
    """Returns the overlap at which the previous heads, as a region's boundary values, cause an error below `budget`."""
    distances = [
        scipy.sparse.csgraph.dijkstra(abs(matrix), indices=rows, unweighted=True, min_only=True)
        for rows in regions
    ]
    for hop_count in range(1, 200):
        errors = []
        for distance in distances:
            inner, outer = np.flatnonzero(distance <= hop_count), np.flatnonzero(distance > hop_count)
            error = splu(matrix[inner][:, inner]).solve(
                abs(matrix[inner][:, outer]) @ np.full(len(outer), change)
            )
            errors.append(error[distance[inner] == 0].max())
        if max(errors) < budget:
            return hop_count
    return None


def main() -> None:
    directory, generator = Path(sys.argv[1]), np.random.default_rng(1)
    zones = [json.loads(line) for line in Path(sys.argv[2]).read_text().splitlines()]
    regions = [np.array(zone["inner_rows"]) for zone in zones if zone["level"] == 1]
    matrix = scipy.io.mmread(directory / "aquifer.mtx").tocsc()
    recharge = np.loadtxt(directory / "recharge.csv", delimiter=",", skiprows=1)[:, 1]
    cycles = np.loadtxt(directory / "readings.csv", delimiter=",", skiprows=1)[:, 2:].reshape(
        -1, len(recharge), 4
    )
    quotas = json.loads((directory / "scenario.json").read_text())["quota_m3"]
    changes = abs(np.round(np.diff(cycles[:, :, 0], axis=0) * 1e5)).astype(int) * 2
    print(
        "Rice code of a moisture change:",
        min((changes >> width).mean() + 1 + width for width in range(16)).round(2),
        "bits",
    )
    for name, (sampled_share, mean_box, price_box) in BOXES.items():
        results, first_cycle = [], 2 if name == "previous_drift" else 1
        for cycle in range(first_cycle, len(cycles)):
            previous, current, quota = cycles[cycle - 1], cycles[cycle], quotas[cycle]
            guess = np.array(guess_allocation(previous, current, quota, sampled_share, generator))
            widths = np.array([mean_box, price_box * guess[1]])
            if name == "previous_drift":
                guess[0] += (previous - cycles[cycle - 2])[:, 0].mean()
                widths *= (4000 / len(recharge)) ** 0.5
            if (abs(np.array(solve_allocation(current, quota)) - guess) < widths).all():
                results.append(run_one_phase(matrix, recharge, regions, current, quota, guess, widths))
        maximums = ", ".join(f"{key} {max(result[key] for result in results):.3g}" for key in results[0])
        print(f"{name}: {len(results)} hits in {len(cycles) - first_cycle} cycles; maximums: {maximums}")
    heads = [
        splu(matrix).solve(
            recharge - compute_shares(cycles[index], *solve_allocation(cycles[index], quotas[index]))[0]
        )
        for index in (0, 1)
    ]
    budget = TOLERANCE * max(abs(heads[1]).min(), 1e-3 * abs(heads[1]).max())
    print(
        "overlap without the root:",
        find_overlap_hops(matrix, regions, abs(heads[1] - heads[0]).max(), budget),
        "hops",
    )


if __name__ == "__main__":
    main()
