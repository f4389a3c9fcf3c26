"""Compare asynchronous iterations for the groundwater stage in a small event model.

    python3 experiments/solvers/iteration_model.py SCENARIO_DIRECTORY

The model has per-hop delay, airtime, retransmissions and stalls, but no queues. It stops when an
observer that sees all values finds the residual check satisfied, so it excludes the cost of
detecting convergence. journal/decisions/block-jacobi.md discusses the results.
"""

import argparse
import heapq
import json
import random
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from itertools import count, pairwise
from pathlib import Path

import networkx as nx
import numpy as np
import scipy.io
import scipy.sparse.linalg

HOP_TIME_S = 0.06
BYTE_TIME_S = 8 / 150_000
LINK_OVERHEAD_BYTES = 60
SIGNATURE_BYTES = 100
CELL_SIZE = 12
TIMEOUT_S = 60.0
TOLERANCE = 1e-6

Message = dict[int, tuple[float, float]]


@dataclass(frozen=True)
class Variant:
    """One configuration. `unit` is "row", "belief" (Gaussian belief propagation) or "cell"."""

    unit: str
    overlap: int = 0
    start: str = "baseline"
    has_detours: bool = True
    is_on_change: bool = True
    value_bytes: int = 8
    pace_hops: float = 1.0


class Problem:
    """A scenario's aquifer, with a random allocation for this cycle and the previous one."""

    def __init__(self, directory: Path, variant: Variant) -> None:
        self.matrix = scipy.io.mmread(directory / "aquifer.mtx").tocsr()
        self.diagonal = self.matrix.diagonal()
        self.couplings = nx.from_scipy_sparse_array(self.matrix)
        self.couplings.remove_edges_from(nx.selfloop_edges(self.couplings))
        recharge = np.loadtxt(directory / "recharge.csv", delimiter=",", skiprows=1)[:, 1]
        generator = np.random.default_rng(1)
        allocation = 1.2 * generator.lognormal(0, 0.7, len(recharge))
        previous_allocation = allocation * generator.uniform(0.8, 1.0, len(recharge))
        self.right_hand_side = recharge - allocation
        solve = scipy.sparse.linalg.factorized(self.matrix.tocsc())
        starts = {"zero": 0 * recharge, "baseline": recharge, "warm": recharge - previous_allocation}
        self.values = solve(starts[variant.start])
        smallest = np.abs(solve(self.right_hand_side)).min()
        self.residual_limit = TOLERANCE * smallest / solve(self.diagonal).max()

        self.radio = nx.Graph()
        for first, second, loss, delay_ms in np.loadtxt(directory / "links.csv", delimiter=",", skiprows=1):
            self.radio.add_edge(int(first), int(second), loss=loss, delay_s=delay_ms / 1e3)
        faults = json.loads((directory / "faults.json").read_text())
        corrupt = [node for fault in faults if fault["kind"] == "corrupt_firmware" for node in fault["nodes"]]
        self.substitutes = {
            node: min(set(self.radio[node]) - set(corrupt)) for node in corrupt if variant.has_detours
        }
        self.radio.remove_nodes_from(self.substitutes)

    def is_solved(self) -> bool:
        residuals = (self.right_hand_side - self.matrix @ self.values) / self.diagonal
        return bool(np.abs(residuals).max() <= self.residual_limit)


def split_cells(graph: nx.Graph) -> list[list[int]]:
    """Split the graph by recursive spectral bisection into connected cells."""
    if len(graph) <= 1.4 * CELL_SIZE:
        return [list(graph)]
    order = nx.spectral_ordering(graph, weight=None, method="tracemin_lu", seed=1)
    half = max(nx.connected_components(graph.subgraph(order[: len(order) // 2])), key=len)
    second = max(nx.connected_components(graph.subgraph(set(graph) - half)), key=len)
    return split_cells(graph.subgraph(set(graph) - second).copy()) + split_cells(
        graph.subgraph(second).copy()
    )


class Unit:
    """The rows of one host, and the freshest values that it holds of other rows."""

    def __init__(self, problem: Problem, rows: list[int], overlap: int) -> None:
        self.problem, self.rows = problem, rows
        layers = nx.bfs_layers(problem.couplings, rows)
        solved = [row for _, layer in zip(range(overlap + 1), layers, strict=False) for row in layer]
        solved = rows + [row for row in solved if row not in rows]
        self.ghosts = sorted(nx.node_boundary(problem.couplings, solved))
        self.read_rows = solved[len(rows) :] + self.ghosts
        equations = problem.matrix[solved]
        inverse = np.linalg.inv(equations[:, solved].toarray())[: len(rows)]
        self.offset = inverse @ problem.right_hand_side[solved]
        self.gains = inverse @ equations[:, self.ghosts].toarray()
        self.received: Message = {row: (problem.values[row], 0.0) for row in self.ghosts}
        # The overlap's right-hand side arrives with the first message of each peer.
        self.unheard_rows = set(solved[len(rows) :])

    def update_values(self) -> Callable[[int], Message]:
        """Update the own rows, and return a function that builds the message for a receiving row."""
        if not self.unheard_rows:
            ghost_values = [self.received[row][0] for row in self.ghosts]
            self.problem.values[self.rows] = self.offset - self.gains @ ghost_values
        message = {row: (self.problem.values[row], 0.0) for row in self.rows}
        return lambda _: message


class BeliefUnit(Unit):
    """One row under Gaussian belief propagation, on the deviation from the starting vector."""

    def __init__(self, problem: Problem, rows: list[int], overlap: int) -> None:
        super().__init__(problem, rows, overlap)
        self.received = dict.fromkeys(self.ghosts, (0.0, 0.0))
        self.start = problem.values[rows[0]]
        self.residual = problem.right_hand_side[rows[0]] - (problem.matrix[rows] @ problem.values)[0]
        self.entries = {row: problem.matrix[rows[0], row] for row in self.ghosts}

    def update_values(self) -> Callable[[int], Message]:
        own_row = self.rows[0]
        potential = self.residual + sum(pair[0] for pair in self.received.values())
        precision = self.problem.diagonal[own_row] + sum(pair[1] for pair in self.received.values())
        self.problem.values[own_row] = self.start + potential / precision

        def build_message(receiver: int) -> Message:
            entry, (echo_potential, echo_precision) = self.entries[receiver], self.received[receiver]
            scale = -entry / (precision - echo_precision)
            return {own_row: (scale * (potential - echo_potential), scale * entry)}

        return build_message


def draw_path_delay(radio: nx.Graph, path: list[int], byte_count: int, generator: random.Random) -> float:
    delay_s = 0.0
    for link in (radio.edges[edge] for edge in pairwise(path)):
        attempt_s = link["delay_s"] + byte_count * BYTE_TIME_S
        delay_s += attempt_s + (0.3 * generator.random() if generator.random() < 0.03 else 0.0)
        while generator.random() < link["loss"]:
            delay_s += attempt_s + link["delay_s"]
    return delay_s


def run_variant(directory: Path, variant: Variant) -> str:
    """Return one row of the result table."""
    problem, generator = Problem(directory, variant), random.Random(1)
    is_cell = variant.unit == "cell"
    groups = split_cells(problem.couplings) if is_cell else [[row] for row in problem.couplings]
    unit_type = BeliefUnit if variant.unit == "belief" else Unit
    units = [unit_type(problem, rows, variant.overlap) for rows in groups]
    owners = {row: index for index, rows in enumerate(groups) for row in rows}
    centers = [nx.center(problem.couplings.subgraph(rows))[0] for rows in groups]
    hosts = [problem.substitutes.get(center, center) for center in centers]
    routes = [
        {
            peer: nx.shortest_path(problem.radio, host, hosts[peer])
            for peer in {owners[row] for row in unit.read_rows}
        }
        for unit, host in zip(units, hosts, strict=True)
    ]
    link_counts = [len({edge for path in paths.values() for edge in pairwise(path)}) for paths in routes]
    values_per_row = 2 if variant.overlap or variant.unit == "belief" else 1
    overhead_bytes = LINK_OVERHEAD_BYTES + SIGNATURE_BYTES * is_cell

    serial_numbers = count()
    events: list[tuple[float, int, int, int, Message]] = []
    for index in range(len(units)):
        heapq.heappush(events, (0.0, next(serial_numbers), index, -1, {}))
    published = np.full_like(problem.values, np.inf)
    versions: dict[tuple[int, int], int] = {}
    is_scheduled, next_updates = [True] * len(units), [0.0] * len(units)
    time_s = check_s = sent_bytes = 0.0
    while events and time_s < TIMEOUT_S:
        time_s, version, index, sender, message = heapq.heappop(events)
        unit = units[index]
        if time_s >= check_s:
            check_s += 0.05
            if problem.is_solved():
                break
        if sender < 0:
            build_message = unit.update_values()
            is_scheduled[index], next_updates[index] = False, time_s + variant.pace_hops * HOP_TIME_S
            change = np.abs(problem.values[unit.rows] - published[unit.rows]).max()
            if variant.is_on_change and change < 0.1 * problem.residual_limit:
                continue
            published[unit.rows] = problem.values[unit.rows]
            byte_count = overhead_bytes + len(unit.rows) * values_per_row * variant.value_bytes
            sent_bytes += link_counts[index] * byte_count / 0.8
            for peer, path in routes[index].items():
                arrival_s = time_s + draw_path_delay(problem.radio, path, byte_count, generator)
                heapq.heappush(
                    events, (arrival_s, next(serial_numbers), peer, index, build_message(groups[peer][0]))
                )
        elif version > versions.get((index, sender), -1):
            versions[index, sender] = version
            unit.received.update(message)
            unit.unheard_rows.difference_update(message)
        if not is_scheduled[index]:
            is_scheduled[index] = True
            heapq.heappush(events, (max(time_s, next_updates[index]), next(serial_numbers), index, -1, {}))
    time_text = f"{time_s:.1f}" if problem.is_solved() else f"unsolved at {time_s:.0f}"
    peer_count = np.mean([len(paths) for paths in routes])
    return f"{time_text} | {sent_bytes / len(problem.values) / 1e3:.1f} | {peer_count:.1f}"


def list_variants() -> dict[str, Variant]:
    point, block = Variant("row"), Variant("cell", overlap=3, pace_hops=3)
    variants = {
        "point Jacobi": point,
        "point, no corrupt devices": replace(point, has_detours=False),
        "belief propagation": replace(point, unit="belief"),
        "belief propagation, no corrupt devices": replace(point, unit="belief", has_detours=False),
    }
    variants |= {f"cells, overlap {overlap}": replace(block, overlap=overlap) for overlap in range(6)}
    for name, base in (("point", point), ("overlap 3", block)):
        variants |= {
            f"{name}, start from zero": replace(base, start="zero"),
            f"{name}, warm start": replace(base, start="warm"),
            f"{name}, publish always": replace(base, is_on_change=False),
            f"{name}, 4 bytes a value": replace(base, value_bytes=4),
            f"{name}, twice the rate": replace(base, pace_hops=base.pace_hops / 2),
            f"{name}, half the rate": replace(base, pace_hops=base.pace_hops * 2),
        }
    return variants


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenario", type=Path, help="a scenario whose devices are named 0, 1, ...")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    variants = list_variants()
    print("| variant | s | kB per device | peers |\n| --- | --- | --- | --- |")
    with ProcessPoolExecutor(arguments.jobs) as pool:
        results = pool.map(partial(run_variant, arguments.scenario), variants.values())
        for name, result in zip(variants, results, strict=True):
            print(f"| {name} | {result} |", flush=True)


if __name__ == "__main__":
    main()
