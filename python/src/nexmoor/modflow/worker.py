"""Runs a simulation in MODFLOW's shared library, and saves the equations of one time step.

This is a process of its own because the library exits on an input error.
Usage: worker.py LIBRARY MODEL STRESS_PERIOD OUTPUT_PATH [WELL_PACKAGE...], in the simulation's directory.
"""

import sys

import numpy
from xmipy import XmiWrapper


def solve_time_step(modflow: XmiWrapper, solution_id: int, stress_period: int) -> None:
    """Solves the first time step of `stress_period`, and leaves its equations formulated at the solution."""
    modflow.prepare_time_step(0)
    # A stress period may have a length of 0, so the time does not identify it.
    while (period := modflow.get_value("TDIS/KPER")[0] - 1) < stress_period:
        modflow.do_time_step()
        if not modflow.get_value(f"SLN_{solution_id}/ICNVG")[0]:
            sys.exit(
                f"time step {modflow.get_value('TDIS/KSTP')[0]} of stress period {period} did not converge"
            )
        modflow.finalize_time_step()
        modflow.prepare_time_step(0)
    modflow.prepare_solve(solution_id)
    iteration_count = int(modflow.get_value(f"SLN_{solution_id}/MXITER")[0]) - 1
    if not any(modflow.solve(solution_id) for _ in range(iteration_count)):
        sys.exit(f"stress period {stress_period} did not converge in {iteration_count} outer iterations")
    # Pseudo-transient continuation would add a term to the diagonal.
    modflow.get_value_ptr(f"SLN_{solution_id}/IALLOWPTC")[0] = 0
    modflow.solve(solution_id)


def save_equations(
    library: str, model: str, stress_period: str, output_path: str, *well_packages: str
) -> None:
    modflow = XmiWrapper(library)
    modflow.initialize()
    solution_id = int(modflow.get_value(f"{model}/IDSOLN")[0])
    solve_time_step(modflow, solution_id, int(stress_period))
    heads = modflow.get_value(f"{model}/X")
    pumping_rates = numpy.zeros(len(heads))
    for package in well_packages:
        well_count = modflow.get_value(f"{model}/{package}/NBOUND")[0]
        rows = modflow.get_value(f"{model}/{package}/NODELIST")[:well_count] - 1
        rates = modflow.get_value(f"{model}/{package}/RHS")[:well_count]
        numpy.add.at(pumping_rates, rows, rates.clip(min=0))
    has_all_nodes = modflow.get_value(f"{model}/DIS/NODESUSER")[0] == len(heads)
    has_storage = modflow.get_value(f"{model}/INSTO")[0] and not modflow.get_value(f"{model}/ISS")[0]
    storage_types = modflow.get_value(f"{model}/STO/ICONVERT") if has_storage else numpy.zeros(len(heads))
    numpy.savez(
        output_path,
        values=modflow.get_value(f"SLN_{solution_id}/AMAT"),
        columns=modflow.get_value(f"SLN_{solution_id}/JA") - 1,
        row_offsets=modflow.get_value(f"SLN_{solution_id}/IA") - 1,
        right_hand_side=modflow.get_value(f"SLN_{solution_id}/RHS"),
        nodes=numpy.arange(len(heads)) if has_all_nodes else modflow.get_value(f"{model}/DIS/NODEUSER") - 1,
        is_unknown=modflow.get_value(f"{model}/IBOUND") > 0,
        heads=heads,
        pumping_rates=pumping_rates,
        tops=modflow.get_value(f"{model}/DIS/TOP"),
        bottoms=modflow.get_value(f"{model}/DIS/BOT"),
        is_convertible=modflow.get_value(f"{model}/NPF/ICELLTYPE") != 0,
        has_convertible_storage=storage_types != 0,
    )


if __name__ == "__main__":
    save_equations(*sys.argv[1:])
