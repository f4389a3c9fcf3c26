"""The central solution of the irrigation workflow."""

from collections.abc import Mapping

import numpy as np

from .deployment import Deployment, Plan


def solve_workflow(
    deployment: Deployment, plan: Plan, inputs: Mapping[int, Mapping[str, float]], quota: float | None
) -> dict[str, list[float]]:
    """Returns each device's exact value by stage. A stage that has no solution is left out."""
    if not inputs:
        return {}
    moisture, priority, lower, upper = (
        np.array([values[field] for values in inputs.values()])
        for field in ("moisture", "priority", "min_m3", "max_m3")
    )
    solution = {"mean_moisture": [float(moisture.mean())] * len(deployment.devices)}
    if quota is None or lower.sum() > quota:
        return solution
    demand = lower + (upper - lower) * np.clip(0.5 + (moisture.mean() - moisture) / plan.ramp_width, 0, 1)
    # The total is piecewise linear in the price, with a breakpoint where a device reaches its minimum.
    prices = np.sort(np.append(priority * (demand - lower), 0))[::-1]
    totals = np.maximum(demand - prices[:, None] / priority, lower).sum(axis=1)
    allocation = np.zeros(len(deployment.devices))
    allocation[list(inputs)] = np.maximum(demand - np.interp(quota, totals, prices) / priority, lower)
    heads, members = np.zeros(len(deployment.devices)), plan.members
    matrix = np.array(deployment.matrix)[np.ix_(members, members)]
    heads[members] = np.linalg.solve(matrix, (np.array(plan.recharge) - allocation)[members])
    return solution | {"allocation": allocation.tolist(), "groundwater": heads.tolist()}


def compute_relative_error(value: float, exact_values: list[float], device: int) -> float:
    scale = max(abs(exact_values[device]), 0.001 * max(map(abs, exact_values)), 1e-300)
    return abs(value - exact_values[device]) / scale
