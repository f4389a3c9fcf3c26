"""Loads a simulation in MODFLOW's shared library, and saves the grid and the units that it has read.

Usage: grid_worker.py LIBRARY OUTPUT_PATH MODEL GRID_TYPE, in the simulation's directory. GRID_TYPE is DIS6 or DISV6.
"""

import sys
from typing import Any

import numpy
from xmipy import XmiWrapper

COMMON_VARIABLES = ("MSHAPE", "LENUNI", "XORIGIN", "YORIGIN", "ANGROT")
VARIABLES_BY_GRID_TYPE = {"DIS6": ("DELR", "DELC"), "DISV6": ("VERTICES", "CELLXY", "IAVERT", "JAVERT")}


def save_grid(library: str, output_path: str, model: str, grid_type: str) -> None:
    modflow = XmiWrapper(library)
    modflow.initialize()
    paths = {name: f"{model}/DIS/{name}" for name in COMMON_VARIABLES + VARIABLES_BY_GRID_TYPE[grid_type]}
    paths |= {name: f"TDIS/{name}" for name in ("NPER", "ITMUNI")}
    arrays: dict[str, Any] = {name: modflow.get_value(path) for name, path in paths.items()}
    numpy.savez(output_path, **arrays)


if __name__ == "__main__":
    save_grid(*sys.argv[1:])
