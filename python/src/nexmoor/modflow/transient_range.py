"""Confirms the valid heads of a transient import against MODFLOW, over time steps that reach the equilibrium.

A probe is a history of heads of the linear system that stays within the ranges. MODFLOW takes the same time steps with the
inflows that this history needs, so both have the same error of discretization, and differ by that of the linearization.
See journal/decisions/modflow-import.md.
"""

import functools
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy
import scipy
from numpy.typing import NDArray

from .equations import Equations
from .errors import ModflowError
from .valid_range import (
    LIMIT_MARGIN,
    MAX_CONFIRMATION_COUNT,
    MAX_WELL_GROUP_COUNT,
    PATTERN_MARGIN,
    Vector,
    intersect_ranges,
)

STEP_CYCLE_COUNTS = 2.0 ** numpy.arange(22)
"""The lengths of the time steps in each phase of a probe, in cycles. They add up to 40 years of five-minute cycles."""

Mask = NDArray[numpy.bool_]


@dataclass(frozen=True)
class TransientCheck:
    """A transient import in the model's units. A limit is a fall and a rise of every head from its start."""

    system: Equations
    """The equations without their storage term."""
    is_pumped: Mask
    is_answered: Mask
    replaced_rates: Vector
    other_ranges: Vector
    cycle_duration: float
    run_steps: Callable[[NDArray[numpy.int_], Vector, Vector], Vector]
    """`FlowModel.compute_stepped_heads`."""

    @functools.cached_property
    def _start_ranges(self) -> Vector:
        return numpy.sort(numpy.column_stack([self.system.start_heads, self.system.heads]))

    def _compute_ranges(self, fall: float, rise: float) -> Vector:
        return intersect_ranges(self.other_ranges, self._start_ranges + numpy.array([-fall, rise]))

    def _build_step_matrix(self, duration: float) -> Any:
        return (self.system.matrix + scipy.sparse.diags_array(self.system.storages / duration)).tocsr()

    def _compute_probe(self, phases: list[Mask], ranges: Vector) -> tuple[Vector, Vector, Vector]:
        """Returns each step's duration, heads and added inflows.

        In each phase, the rows of its mask are at their minimums, and the other wells stop.
        """
        system, heads, steps = self.system, self.system.start_heads, []
        for is_held in phases:
            for duration in self.cycle_duration * STEP_CYCLE_COUNTS:
                matrix = self._build_step_matrix(duration)
                inflows = system.inflows + system.storages / duration * heads
                heads = numpy.where(is_held, ranges[:, 0], 0.0)
                if not is_held.all():
                    free_equations = matrix[~is_held]
                    heads[~is_held] = scipy.sparse.linalg.spsolve(
                        free_equations[:, ~is_held].tocsc(),
                        (inflows + self.replaced_rates)[~is_held] - free_equations @ heads,
                    )
                heads = heads.clip(*ranges.T)
                steps.append((duration, heads, matrix @ heads - inflows))
        durations, all_heads, added_inflows = map(numpy.array, zip(*steps, strict=True))
        return durations, all_heads, added_inflows

    def _measure_error(self, phases: list[Mask], fall: float, rise: float) -> float:
        durations, heads, inflows = self._compute_probe(phases, self._compute_ranges(fall, rise))
        errors = abs(self.run_steps(self.system.nodes, durations, inflows) - heads)[:, self.is_answered]
        return float(numpy.nan_to_num(errors, nan=numpy.inf).max())

    def _measure_extent(self, phases: list[Mask], fall: float, rise: float) -> Vector:
        """Returns the largest fall and the largest rise that the probe reaches."""
        _, heads, _ = self._compute_probe(phases, self._compute_ranges(fall, rise))
        lows, highs = self._start_ranges.T
        return numpy.array([(lows - heads).max(), (heads - highs).max()]).clip(min=0)

    def confirm_ranges(self, tolerance_m: float, unit_length_m: float) -> Vector:
        """Narrows `other_ranges` until each probe is within `tolerance_m` of MODFLOW at the rows of `is_answered`."""
        max_error, stopped = PATTERN_MARGIN * tolerance_m / unit_length_m, numpy.zeros_like(self.is_pumped)
        try:
            drift = self._measure_error([stopped], 0.0, 0.0)
        except ModflowError as error:
            raise ModflowError(
                f"transient is True, but no run confirms the model over time steps of up to {STEP_CYCLE_COUNTS[-1]:.0f} "
                f"cycles; raise OUTER_MAXIMUM, or import a stress period that is at equilibrium. {error}"
            ) from error
        if drift > max_error:
            raise ModflowError(
                f"transient is True, but MODFLOW's heads move {drift * unit_length_m:.3g} m away from the linear "
                f"system's while those stay constant, and the tolerance is {tolerance_m:g} m; a lake, a stream, the "
                "unsaturated zone or the storage is not at equilibrium, so import a stress period in which it is"
            )

        def confirm_limit(limit: float, measure_error: Callable[[float], float], max_error: float) -> float:
            for _ in range(MAX_CONFIRMATION_COUNT):
                try:
                    if (error := measure_error(limit)) <= max_error:
                        return limit
                except ModflowError:
                    # MODFLOW may not converge so far from the model's own heads.
                    error = numpy.inf
                limit *= max(0.25, LIMIT_MARGIN * numpy.sqrt(max_error / error))
            return 0.0

        # A probe needs a finite fall, so a head without a lower limit starts with the thickness of its cell.
        falls = self._start_ranges[:, 0] - self.other_ranges[:, 0]
        falls = numpy.where(numpy.isfinite(falls), falls, self.system.tops - self.system.bottoms)
        first_fall = float(falls[self.is_pumped].max(initial=0))
        natural_fall, first_rise = self._measure_extent([stopped], numpy.inf, numpy.inf)
        fall = first_fall = max(first_fall, natural_fall)
        rise = confirm_limit(first_rise, functools.partial(self._measure_error, [stopped], 0.0), max_error)

        groups = numpy.where(self.is_pumped, self.is_pumped.cumsum() % MAX_WELL_GROUP_COUNT, -1)
        group_masks = [groups == group for group in numpy.unique(groups[self.is_pumped])]
        for is_held in [self.is_pumped, *(group_masks if len(group_masks) > 1 else [])]:
            measure_error = functools.partial(self._measure_error, [is_held, stopped])
            confirmed_fall = confirm_limit(fall, functools.partial(measure_error, rise=rise), max_error)
            if confirmed_fall < fall:
                # The rise must leave a part of the tolerance for the fall.
                shared_rise = confirm_limit(
                    rise, functools.partial(measure_error, 0.0), (max_error + drift) / 2
                )
                if shared_rise < rise:
                    rise = shared_rise
                    confirmed_fall = confirm_limit(
                        fall, functools.partial(measure_error, rise=rise), max_error
                    )
            fall = confirmed_fall
        return self._compute_ranges(
            fall if fall < first_fall else numpy.inf, rise if rise < first_rise else numpy.inf
        )
