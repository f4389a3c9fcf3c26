"""The central solution of the irrigation workflow."""

from collections.abc import Mapping

import numpy as np
import numpy.typing as npt

from .deployment import Deployment, Plan

Vector = npt.NDArray[np.float64]


def split_volume(volume: float, demand: Vector, limits: tuple[Vector, Vector], priority: Vector) -> Vector:
    """Returns the optimal shares of at most `volume`. Minimums that exceed it shrink in proportion."""
    lower, upper = limits
    if lower.sum() > volume:
        return np.asarray(lower * volume / lower.sum())
    # The total is piecewise linear in the price, with a breakpoint where a device reaches a limit.
    prices = np.sort(np.concatenate([priority * (demand - lower), priority * (demand - upper), [0]]))[::-1]
    totals = np.clip(demand - prices[:, None] / priority, lower, upper).sum(axis=1)
    return np.asarray(np.clip(demand - np.interp(volume, totals, prices) / priority, lower, upper))


def solve_workflow(
    deployment: Deployment,
    plan: Plan,
    inputs: Mapping[int, Mapping[str, float]],
    quota: float | None,
    balances: Mapping[str, float],
) -> dict[str, list[float]]:
    """Returns each device's exact value by stage. A stage that has no solution is left out."""
    if not inputs:
        return {}
    moisture, priority, lower, upper = (
        np.array([values[field] for values in inputs.values()])
        for field in ("moisture", "priority", "min_m3", "max_m3")
    )
    solution = {"mean_moisture": [float(moisture.mean())] * len(deployment.devices)}
    demand = lower + (upper - lower) * np.clip(0.5 + (moisture.mean() - moisture) / plan.ramp_width, 0, 1)
    # A device pays the higher of its farm's price and the quota's, so it gets the smaller of the two shares.
    upper = demand.copy()
    for farm, balance in balances.items():
        mask = np.array([deployment.get_farm(device) == farm for device in inputs])
        upper[mask] = split_volume(balance, demand[mask], (lower[mask], demand[mask]), priority[mask])
    lower = np.minimum(lower, upper)
    if quota is None or lower.sum() > quota:
        return solution
    allocation = np.zeros(len(deployment.devices))
    allocation[list(inputs)] = split_volume(quota, demand, (lower, upper), priority)
    heads, members = np.zeros(len(deployment.devices)), plan.members
    matrix = np.array(deployment.matrix)[np.ix_(members, members)]
    heads[members] = np.linalg.solve(matrix, (np.array(plan.recharge) - allocation)[members])
    return solution | {"allocation": allocation.tolist(), "groundwater": heads.tolist()}


def compute_relative_error(value: float, exact_values: list[float], device: int) -> float:
    scale = max(abs(exact_values[device]), 0.001 * max(map(abs, exact_values)), 1e-300)
    return abs(value - exact_values[device]) / scale
