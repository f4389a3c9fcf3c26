"""The equations that MODFLOW solves in one time step, as its shared library formulates them."""

import re
import shutil
import subprocess
import sys
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Any

import numpy
import scipy
from numpy.typing import NDArray

from .errors import ModflowError

MAX_REPORTED_CHARACTERS = 1000


@dataclass(frozen=True)
class Equations:
    """`matrix @ heads = inflows` in the model's units, without inactive and constant-head cells."""

    matrix: Any
    inflows: NDArray[numpy.float64]
    heads: NDArray[numpy.float64]
    pumping_rates: NDArray[numpy.float64]
    """The extraction by WEL packages, which `inflows` includes."""
    has_mover_well: NDArray[numpy.bool_]
    """Whether the cell has an entry of a WEL package that uses MVR."""
    boundary_conductances: NDArray[numpy.float64]
    """The part of the diagonal that a boundary can lose when it changes state."""
    boundary_ranges: NDArray[numpy.float64]
    """The minimum and the maximum head at which the cell's boundaries keep their state."""
    has_routed_flow: NDArray[numpy.bool_]
    """Whether the cell has a boundary of SFR, LAK or UZF, or of a package that uses MVR."""
    routed_inflows: NDArray[numpy.float64]
    """The inflow from those boundaries."""
    routed_slopes: NDArray[numpy.float64]
    """The derivative of `routed_inflows` with respect to the cell's head, at fixed stages."""
    nodes: NDArray[numpy.int_]
    """The node number of each row, from 0 and ascending."""
    tops: NDArray[numpy.float64]
    bottoms: NDArray[numpy.float64]
    is_convertible: NDArray[numpy.bool_]
    """Whether the cell's transmissivity follows its saturated thickness."""
    has_newton: NDArray[numpy.bool_]
    """Whether the cell stays in the equations if it goes dry."""
    has_convertible_storage: NDArray[numpy.bool_]
    """Whether the cell's storage changes when the head crosses its top or its bottom."""
    storages: NDArray[numpy.float64]
    """The volume that the cell releases per unit of a fall of its head."""
    start_heads: NDArray[numpy.float64]
    """The heads before a transient time step, or else `heads`."""

    @property
    def is_dry(self) -> NDArray[numpy.bool_]:
        """Under NEWTON, a dry cell keeps its row, with a head below its bottom."""
        return self.is_convertible & (self.heads <= self.bottoms)


def find_library(library: str | Path | None) -> Path:
    """Returns `library`, or else the libmf6 that was installed with the `mf6` on the PATH."""
    if library is not None:
        return Path(library).resolve()
    if executable := shutil.which("mf6"):
        directory = Path(executable).resolve().parent
        for path in (directory / "libmf6.so", directory.parent / "lib" / "libmf6.so"):
            if path.exists():
                return path
    raise ModflowError("libmf6.so was not found; put MODFLOW's mf6 on the PATH, or pass the path as library")


def find_cause(directory: Path, process: subprocess.CompletedProcess[str]) -> str:
    """Returns the start of MODFLOW's error report, or else the worker's message or the exit code."""
    logs = [path.read_text(errors="replace") for path in directory.glob("mfsim.*") if path.suffix != ".nam"]
    reports = (re.search(r"ERROR REPORT:(.*)", log, re.DOTALL) for log in [process.stdout, *logs])
    cause = next((report[1] for report in reports if report), None)
    if cause is None:
        # The last line of a traceback is the exception, and a Fortran runtime error precedes its backtrace.
        has_traceback = "Traceback (most recent call last)" in process.stderr
        cause = process.stderr.strip().splitlines()[-1] if has_traceback else process.stderr
    # MODFLOW wraps its report at 78 columns, in the middle of a path that is longer than a line.
    cause = re.sub(r"(?<=\S{70})\n *", "", cause)
    return " ".join(cause.split())[:MAX_REPORTED_CHARACTERS] or f"the exit code is {process.returncode}"


def run_worker(script_name: str, directory: Path, library: Path, *arguments: object) -> dict[str, Any]:
    """Runs a script of this package on the simulation in `directory`, and returns the arrays that it saves."""
    script_path, output_path = Path(__file__).with_name(script_name), directory / "arrays.npz"
    process = subprocess.run(
        [sys.executable, "-P", *map(str, [script_path, library, output_path, *arguments])],
        cwd=directory,
        capture_output=True,
        errors="replace",
        check=False,
    )
    if process.returncode != 0 or not output_path.exists():
        raise ModflowError(f"MODFLOW failed: {find_cause(directory, process)}")
    with numpy.load(output_path) as arrays:
        return dict(arrays)


def build_equations(arrays: dict[str, Any]) -> Equations:
    """Converts the arrays that worker.py saves."""
    # MODFLOW's diagonal is negative, and its right-hand side is the outflow.
    matrix = -scipy.sparse.csr_array((arrays["values"], arrays["columns"], arrays["row_offsets"]))
    is_unknown, heads = arrays["is_unknown"], arrays["heads"]
    # The library ignores floating-point errors, and its test for convergence passes on NaN.
    if not numpy.isfinite(numpy.concatenate([heads[is_unknown], matrix[is_unknown].data])).all():
        raise ModflowError(
            "MODFLOW failed: the heads or the conductances are not finite, so its solver has diverged; run mf6 on the "
            "model, and change the IMS settings or the starting heads until it converges"
        )
    matrix.eliminate_zeros()
    inflows = -arrays["right_hand_side"] - matrix[:, ~is_unknown] @ heads[~is_unknown]
    vectors = (inflows, *(arrays[field.name] for field in fields(Equations)[2:]))
    return Equations(matrix[is_unknown][:, is_unknown], *(vector[is_unknown] for vector in vectors))
