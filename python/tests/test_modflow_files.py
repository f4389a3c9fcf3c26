"""Imports of hand-written input files, in forms that mf6 accepts and flopy does not write."""

import shutil
import subprocess

import flopy
import numpy
import pytest
from test_modflow import assert_heads, pytestmark  # noqa: F401

from nexmoor.modflow import ModflowError, Well, import_model

WELLS = [Well("V-1", 250, 350)]
#: The rate of devices.wel, per cycle.
ALLOCATIONS_M3 = {"V-1": 0.5}


def format_block(header, *lines):
    return "".join(f"{line}\n" for line in (f"BEGIN {header}", *lines, f"END {header.split()[0]}"))


def format_list_package(*blocks, options=()):
    return format_block("OPTIONS", *options) + format_block("DIMENSIONS", "MAXBOUND 16") + "".join(blocks)


def format_solution(*options):
    return (
        format_block("OPTIONS", *options)
        + format_block("NONLINEAR", "OUTER_DVCLOSE 1e-9")
        + format_block("LINEAR", "INNER_DVCLOSE 1e-10", "INNER_RCLOSE 1e-8")
    )


def format_conductivity(*lines):
    return format_block("GRIDDATA", "ICELLTYPE", "CONSTANT 0", "K", *lines)


def format_simulation(name_file="m.nam"):
    return (
        format_block("TIMING", "TDIS6 m.tdis")
        + format_block("MODELS", f"GWF6 {name_file} m")
        + format_block("EXCHANGES")
        + format_block("SOLUTIONGROUP 1", "IMS6 m.ims m")
    )


def format_timing(*lines):
    header = format_block("OPTIONS", "TIME_UNITS days") + format_block("DIMENSIONS", "NPER 2")
    return header + format_block("PERIODDATA", *lines)


def format_name_file(*packages, options=(), grid_path="m.dis"):
    lines = [f"DIS6 {grid_path}", "IC6 m.ic", "NPF6 m.npf", "CHD6 m.chd", "WEL6 devices.wel", "OC6 m.oc"]
    return format_block("OPTIONS", *options) + format_block("PACKAGES", *lines, *packages)


#: A confined model of 4 x 4 cells and two steady stress periods.
BASE_FILES = {
    "mfsim.nam": format_simulation(),
    "m.tdis": format_timing("180 1 1", "185 1 1"),
    "m.ims": format_solution(),
    "m.nam": format_name_file(),
    "m.dis": format_block("OPTIONS", "LENGTH_UNITS meters")
    + format_block("DIMENSIONS", "NLAY 1", "NROW 4", "NCOL 4")
    + format_block(
        "GRIDDATA", "DELR\nCONSTANT 100", "DELC\nCONSTANT 100", "TOP\nCONSTANT 0", "BOTM\nCONSTANT -30"
    ),
    "m.ic": format_block("GRIDDATA", "STRT", "CONSTANT 40"),
    "m.npf": format_conductivity("CONSTANT 8"),
    "m.chd": format_list_package(format_block("PERIOD 1", "1 1 1 40.0", "1 4 1 41.0")),
    "devices.wel": format_list_package(format_block("PERIOD 1", "1 1 3 -144")),
    "m.oc": format_block("OPTIONS", "HEAD FILEOUT m.hds") + format_block("PERIOD 1", "SAVE HEAD ALL"),
}


def build_well_files(*blocks, options=(), name=""):
    package = format_list_package(*blocks, options=options)
    return {"m.nam": format_name_file(f"WEL6 town.wel {name}"), "town.wel": package}


def build_recharge_files(options, *blocks):
    package = format_block("OPTIONS", "READASARRAYS", "AUXILIARY conc mult", "AUXMULTNAME mult", *options)
    return {"m.nam": format_name_file("RCH6 m.rch"), "m.rch": package + "".join(blocks)}


FIRST_PERIOD, SECOND_PERIOD = format_block("PERIOD 1", "1 3 3 -200"), format_block("PERIOD 2", "1 3 3 -900")
RECHARGE = "RECHARGE\nCONSTANT 0.001"
CASES = {
    "adjacent_periods": build_well_files(FIRST_PERIOD, SECOND_PERIOD),
    "comment_between_periods": build_well_files(FIRST_PERIOD, "# summer\n", SECOND_PERIOD),
    "second_auxiliary_array": build_recharge_files(
        [],
        format_block("PERIOD 1", RECHARGE, "conc\nCONSTANT 5", "mult\nCONSTANT 2"),
        format_block("PERIOD 2", RECHARGE, "mult\nCONSTANT 0.1"),
    ),
    "auxiliary_time_array_series": build_recharge_files(
        ["TAS6 FILEIN m.tas"], format_block("PERIOD 1", RECHARGE, "mult TIMEARRAYSERIES factor")
    )
    | {
        "m.tas": format_block("ATTRIBUTES", "NAME factor", "METHOD linear")
        + format_block("TIME 0", "CONSTANT 1")
        + format_block("TIME 365", "CONSTANT 3")
    },
    "list_without_rows": build_well_files(FIRST_PERIOD, "\n", format_block("PERIOD 2", "OPEN/CLOSE rows.txt"))
    | {"rows.txt": "# layer row column q\n"},
    "unnamed_packages_with_mover": {
        "m.nam": format_name_file("WEL6 a.wel", "WEL6 b.wel", "SFR6 m.sfr", "MVR6 m.mvr"),
        "a.wel": format_list_package(format_block("PERIOD 1", "1 3 3 -900"), options=["MOVER"]),
        "b.wel": format_list_package(format_block("PERIOD 1", "1 4 4 -10"), options=["MOVER"]),
        "m.sfr": format_block("OPTIONS", "MOVER")
        + format_block("DIMENSIONS", "NREACHES 1")
        + format_block("PACKAGEDATA", "1 1 2 4 100 5 0.001 50 1 1 0.03 0 1 0")
        + format_block("CONNECTIONDATA", "1"),
        "m.mvr": format_block("DIMENSIONS", "MAXMVR 1", "MAXPACKAGES 3")
        + format_block("PACKAGES", "WEL-2", "WEL-3", "SFR-1")
        + format_block("PERIOD 1", "WEL-2 1 SFR-1 1 FACTOR 1"),
    },
    "named_and_unnamed_packages": build_well_files(FIRST_PERIOD, name="town"),
    "repeat_counts": {"m.npf": format_conductivity("INTERNAL", "3*5.0 8D0", "4*2", "4*3", "4*4")},
    "comments": build_well_files(format_block("PERIOD 1", "// caf\xe9", "1 3 3 -200 # no FILEIN here")),
    "apostrophe": build_well_files(format_block("PERIOD 1", "1 3 3 -200 o'brien"), options=["BOUNDNAMES"]),
    "grid_arrays": build_well_files(format_block("PERIOD 1", "Q", "CONSTANT -5"), options=["READARRAYGRID"])
    | {"m.chd": format_list_package(format_block("PERIOD 1", "1 1 1 40.0"))},
    "external_blocks": {
        "m.tdis": format_timing("OPEN/CLOSE periods.txt"),
        "periods.txt": "180 1 1\n185 1 1\n",
        "m.npf": format_conductivity("OPEN/CLOSE '../common data/k.txt' FACTOR 2"),
        "../common data/k.txt": "1 2 3 4\r\n" * 4,
    },
    "model_in_subdirectory": {
        "mfsim.nam": format_simulation("flow/m.nam"),
        "flow/m.nam": format_name_file(),
        "flow/m.npf": format_conductivity("CONSTANT 1"),
    },
    "output_in_subdirectory": {
        "m.ims": format_solution("CSV_OUTER_OUTPUT FILEOUT out/s.csv"),
        "out/s.csv": "",
    },
}


def write_files(directory, files):
    for name, text in (BASE_FILES | files).items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(text.encode("latin-1"))


def run_modflow(directory):
    """Returns the heads of the mf6 program in the second stress period."""
    subprocess.run(["mf6"], cwd=directory, check=True, capture_output=True)
    with flopy.utils.HeadFile(directory / "m.hds") as file:
        return file.get_data(kstpkper=(0, 1))


@pytest.mark.parametrize("case", CASES)
def test_the_import_matches_mf6_on_the_original_files(tmp_path, case):
    write_files(tmp_path / "model", CASES[case])
    expected = run_modflow(tmp_path / "model")
    aquifer = import_model(tmp_path / "model", WELLS, stress_period=1, replace_wells=False)
    assert_heads(aquifer, {}, expected)
    shutil.rmtree(tmp_path / "model")
    assert aquifer.measure_error_m(ALLOCATIONS_M3) < 1e-5


def test_the_pumping_of_named_and_unnamed_packages_is_replaced(tmp_path):
    write_files(tmp_path, build_well_files(format_block("PERIOD 1", "1 1 3 -288"), name="town"))
    assert import_model(tmp_path, WELLS).replaced_pumping_m3 == pytest.approx({(0, 0, 2): 1.5})


def test_binary_arrays_and_windows_paths_are_read(tmp_path):
    write_files(tmp_path, {"m.npf": format_conductivity("OPEN/CLOSE data/k.bin (BINARY)"), "data/k.bin": ""})
    header = flopy.utils.BinaryHeader.create(bintype="head", precision="double", nrow=4, ncol=4, ilay=1)
    (tmp_path / "data/k.bin").write_bytes(header.tobytes() + numpy.linspace(1, 9, 16).tobytes())
    expected = run_modflow(tmp_path)
    (tmp_path / "m.npf").write_text(format_conductivity(r"OPEN/CLOSE data\k.bin (BINARY)"))
    assert_heads(import_model(tmp_path, WELLS), ALLOCATIONS_M3, expected)


@pytest.mark.parametrize("has_absolute_inputs", [False, True])
def test_no_output_with_an_absolute_path_is_written(tmp_path, has_absolute_inputs):
    prefix = f"{tmp_path}/" * has_absolute_inputs
    files = {
        "m.nam": format_name_file(
            "OBS6 m.obs", options=[f"LIST {tmp_path}/m.list"], grid_path=f"{prefix}m.dis"
        ),
        "m.obs": format_block(f"CONTINUOUS FILEOUT {tmp_path}/heads.csv", "w1 HEAD 1 4 4"),
        "m.ims": format_solution(f"csv_outer_output fileout '{tmp_path}/solver.csv'"),
        "devices.wel": format_list_package(FIRST_PERIOD, options=[f"OBS6 FILEIN {prefix}wel.obs"]),
        "wel.obs": format_block(f"CONTINUOUS FILEOUT {tmp_path}/rates.csv", "q WEL 1 3 3"),
    }
    write_files(tmp_path, files)
    run_modflow(tmp_path)

    def read_files():
        return {path: (path.read_bytes(), path.stat().st_mtime_ns) for path in tmp_path.iterdir()}

    expected = read_files()
    import_model(tmp_path, WELLS).measure_error_m(ALLOCATIONS_M3)
    assert read_files() == expected


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        ({"m.nam": format_name_file("WEL6 absent.wel")}, "absent.wel cannot be read"),
        ({"m.npf": format_conductivity("OPEN/CLOSE absent.txt")}, "absent.txt"),
        ({"m.nam": format_name_file("MAW6 m.ic")}, "the MAW package is not supported"),
        ({"m.ims": format_block("NONLINEAR", "OUTER_MAXIMUM many")}, "OUTER_MAXIMUM in m.ims"),
        ({"mfsim.nam": "\n"}, "has 0 groundwater flow models"),
    ],
)
def test_invalid_files_are_refused_with_the_cause(tmp_path, files, cause):
    write_files(tmp_path, files)
    with pytest.raises(ModflowError, match=cause):
        import_model(tmp_path, WELLS)
