"""Runs layouts on scenarios and prints their mean times.

Usage: run_layouts.py BINARY SCENARIO[,SCENARIO...] ideal|hopping LAYOUT...
A layout is a comma-separated list of group names and `key=value` pairs over the defaults, which are the fastest layout.
"""

import json
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

GROUPS = {
    "FASTEST": "",
    "FLAT": "levels=250/250,phases=3,records=signed,record_priority=1,lean=0,signatures=plain,site_hops=6,on_path=0,"
    "standby=eager,council_asked=16,vote_merging=0,decision=root,shared_results=0,outcome_size=250,outcome_priority=1,"
    "piece_bytes=600,forecast_s=0,mean_box=0.004,price_box=0.015,row_bits=120,flood=tree,eager_signing=0,"
    "cell_chain=0,site_chain=0,root_chain=0,spread=0.02,cell_pull=0.5,relay_verifies=0",
    "MULTISIGNATURE": "signatures=dual,relay_verifies=1",
    "CELLS": "levels=62/500,outcome_size=62,cell_pull=0.8,spread=0.005",
    "TRANSPORT": "shared_results=1,flood=hybrid,on_path=1,standby=deferred,record_priority=0,outcome_priority=0,"
    "piece_bytes=1100,council_asked=11,outcome_size=62",
    "LEAN": "lean=1,row_bits=56",
    "FORECAST": "forecast_s=10,mean_box=0.0004,price_box=0.01",
    "ON_PATH": "site_hops=999,cell_chain=1,site_chain=1,root_chain=1,eager_signing=1",
}


def expand_groups(layout: str) -> str:
    return ",".join(expand_groups(GROUPS[part]) if part in GROUPS else part for part in layout.split(","))


def format_rounds(rounds: list[dict[str, Any]]) -> str:
    times_s = [entry["times_s"]["settled"] for entry in rounds]
    busiest_kb = [entry["busiest_bytes"] / 1e3 for entry in rounds]
    return (
        f"{statistics.mean(times_s):5.1f} s ({min(times_s):4.1f} to {max(times_s):4.1f}), "
        f"busiest {statistics.mean(busiest_kb):3.0f} kB (at most {max(busiest_kb):3.0f}), {len(rounds):2} rounds"
    )


def main() -> None:
    binary, scenarios, medium, *layouts = sys.argv[1:]

    def run_scenario(scenario: str) -> str:
        command = [binary, scenario, medium, *(f"{layout}:{expand_groups(layout)}" for layout in layouts)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    with ThreadPoolExecutor() as executor:
        lines = "".join(executor.map(run_scenario, scenarios.split(","))).splitlines()
    rounds = [json.loads(line) for line in lines if line.startswith('{"name"')]
    for layout in layouts:
        print(format_rounds([entry for entry in rounds if entry["name"] == layout]), layout)


if __name__ == "__main__":
    main()
