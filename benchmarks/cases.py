"""Every measured case. The expensive ones come first, so that they start first."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import processes
from scenarios import Json, Scenario
from simulations import Run, measure_heap, measure_relay_failure, measure_simulation, measure_sum

RADIOS = ["ieee802154_250", "wisun_fsk_50", "digimesh_900", "wisun_ofdm_1200", "unlimited"]
MEDIA = [(4000, "hopping"), (1000, "hopping"), (1000, "shared")]
SIZES = [250, 1000, 4000]
SUM_METHODS = ["push_sum", "flooded_inputs", "routed_zones", "spanning_tree"]
TOPOLOGIES = {"chain": ("calm", 301), "dense": ("valley", 1000), "uneven": ("valley", 1000)}
CONTINUAL_SCENARIOS = {
    "field 4000": Scenario("field", 4000, 12, "auto", deadline_s=30),
    "dusk 4000": Scenario("dusk", 4000, 12, "auto", deadline_s=30),
    "streaming 4000": Scenario("streaming", 4000, 2, "auto", deadline_s=30),
    "field 1000": Scenario("field", 1000, 12, "auto", deadline_s=30),
    "dusk 1000": Scenario("dusk", 1000, 12, "auto", deadline_s=30),
    "streaming 1000": Scenario("streaming", 1000, 3, "auto", deadline_s=30),
    "field 4000 hopping": Scenario("field", 4000, 6, "auto", medium="hopping", deadline_s=90),
}


@dataclass(frozen=True)
class Case:
    section: str
    name: str
    scenario: Scenario
    measure: Callable[[Run], Json] = measure_simulation
    max_seed_count: int | None = None
    is_exclusive: bool = False
    """Whether the result depends on the machine's load, so that nothing else may run."""


def build_exclusive_case(
    name: str, scenario: Scenario, measure: Callable[[Run], Json], seed_count: int = 1
) -> Case:
    return Case(name, name, scenario, measure, max_seed_count=seed_count, is_exclusive=True)


def build_sum_case(kind: str, size: int, method: str) -> Case:
    # Push-sum never stops sending, so it gets only 60 s where a whole cycle would show nothing more.
    is_short = method == "push_sum" and (kind == "valley" or size > 1000)
    scenario = Scenario(kind, size, 1, cycle_s=80 if is_short else 300)
    return Case("sums", f"{kind} {size} {method}", scenario, partial(measure_sum, method), max_seed_count=1)


CASES = [
    Case("large", "valley 40000 direct", Scenario("valley", 40_000, 1), max_seed_count=1),
    *(Case("continual", name, scenario, max_seed_count=3) for name, scenario in CONTINUAL_SCENARIOS.items()),
    *(
        Case("media", f"valley {size} {medium}", Scenario("valley", size, 2, medium=medium), max_seed_count=2)
        for size, medium in MEDIA
    ),
    Case("heap", "heap", Scenario("valley", 4000, 2), measure_heap, max_seed_count=1),
    Case("agent", "device binary", Scenario("valley", 4000, 1), processes.measure_device_binary, 1),
    *(
        build_sum_case(kind, size, method)
        for method in SUM_METHODS
        for size in reversed(SIZES)
        for kind in ["calm", "valley"]
    ),
    Case("storm", "storm 4000 auto", Scenario("storm", 4000, method="auto")),
    *(
        Case(
            "main" if size == 4000 else "sizes",
            f"valley {size} {method}",
            Scenario("valley", size, 3, method),
        )
        for size in reversed(SIZES)
        for method in ["jacobi", "direct"]
    ),
    Case("main", "steady 4000 direct", Scenario("steady", 4000)),
    Case("relay", "relay killed", Scenario("valley", 4000, 1), measure_relay_failure),
    *(
        Case("radios", radio, Scenario("valley", 4000, 1, "auto", radio=radio), max_seed_count=2)
        for radio in RADIOS
    ),
    Case("radios", "twice the delay", Scenario("valley", 4000, 1, "auto", delay_factor=2), max_seed_count=2),
    *(
        Case("topologies", topology, Scenario(kind, size, 2, "auto", topology))
        for topology, (kind, size) in TOPOLOGIES.items()
    ),
    build_exclusive_case(
        "cluster", Scenario("valley", 1000, 2, "auto", cycle_s=90), processes.measure_cluster, 5
    ),
    build_exclusive_case(
        "grid",
        Scenario("ideal", 256, 3, "direct", "grid", "unlimited", cycle_s=8, input_window_s=1),
        processes.measure_grid,
    ),
    build_exclusive_case(
        "agent", Scenario("valley", 4000, 1, cycle_s=120), processes.measure_agent_resources
    ),
    build_exclusive_case("throughput", Scenario("ideal", 3, 1), processes.measure_throughput),
    build_exclusive_case(
        "wall", Scenario("valley", 4000, method="auto"), partial(measure_simulation, is_exclusive=True)
    ),
]
