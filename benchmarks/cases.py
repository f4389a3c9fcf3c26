"""Every measured case."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

import processes
from scenarios import Json, Scenario
from simulations import Run, measure_heap, measure_relay_failure, measure_simulation, measure_sum

RADIOS = ["ieee802154_250", "digimesh_900", "wisun_ofdm_1200", "unlimited"]
SIZES = [250, 1000, 4000]
SUM_METHODS = ["push_sum", "flooded_inputs", "routed_zones", "spanning_tree"]
TOPOLOGIES = {"chain": ("calm", 301), "dense": ("valley", 1000), "uneven": ("valley", 1000)}


@dataclass(frozen=True)
class Case:
    section: str
    name: str
    scenario: Scenario
    max_seed_count: int | None = None
    measure: Callable[[Run], Json] = measure_simulation
    is_exclusive: bool = False
    """Whether the result depends on the machine's load, so that nothing else may run."""


def build_case(section: str, network: str, scenario: Scenario, max_seed_count: int | None = None) -> Case:
    """Names the case after its network, scenario, size and any fixed solver."""
    words = [network, scenario.kind, str(scenario.device_count), scenario.method]
    settings = {
        "wisun": replace(scenario, radio="wisun", medium="hopping", cpu="cortex_a"),
        "hopping": replace(scenario, medium="hopping", cpu="cortex_a"),
        "shared": replace(scenario, medium="shared"),
        "slow": replace(scenario, radio="wisun_fsk_50"),
        "ideal": scenario,
    }
    return Case(section, " ".join(words).removesuffix(" auto"), settings[network], max_seed_count)


def build_relay_case(network: str) -> Case:
    case = build_case("relay", network, Scenario("valley", 1000, 1))
    return replace(case, name=f"{network} relay killed", measure=measure_relay_failure)


def build_exclusive_case(
    name: str, scenario: Scenario, measure: Callable[[Run], Json], seed_count: int = 1
) -> Case:
    return Case(name, name, scenario, seed_count, measure, is_exclusive=True)


def build_sum_case(kind: str, size: int, method: str) -> Case:
    # Push-sum never stops sending, so it gets only 60 s where a whole cycle would show nothing more.
    is_short = method == "push_sum" and (kind == "valley" or size > 1000)
    scenario = Scenario(kind, size, 1, cycle_s=80 if is_short else 300)
    return Case("sums", f"{kind} {size} {method}", scenario, 1, partial(measure_sum, method))


CASES = [
    *(build_case("wisun", "wisun", Scenario("valley", size)) for size in SIZES),
    build_case("wisun", "wisun", Scenario("valley", 10_000, 2), 2),
    *(build_case("wisun", "wisun", Scenario(kind, 4000), 3) for kind in ["steady", "storm"]),
    *(build_case("wisun", "wisun", Scenario("valley", size, 2, "jacobi"), 2) for size in SIZES),
    build_case("continual", "wisun", Scenario("field", 4000, 8, deadline_s=30), 3),
    *(
        build_case("continual", "wisun", Scenario(kind, 1000, cycle_count, deadline_s=30), 3)
        for kind, cycle_count in [("field", 12), ("dusk", 12), ("streaming", 3)]
    ),
    *(build_case("media", "ideal", Scenario(kind, 4000), 3) for kind in ["valley", "storm"]),
    build_case("media", "ideal", Scenario("valley", 4000, 2, "jacobi"), 2),
    *(build_case("media", network, Scenario("valley", 4000, 2), 2) for network in ["hopping", "slow"]),
    build_case("media", "shared", Scenario("valley", 1000, 2), 3),
    build_case("large", "ideal", Scenario("valley", 40_000, 1), 1),
    *map(build_relay_case, ["wisun", "ideal"]),
    *(Case("radios", radio, Scenario("valley", 4000, 1, radio=radio), 1) for radio in RADIOS),
    Case("radios", "twice the delay", Scenario("valley", 4000, 1, delay_factor=2), 1),
    *(
        Case("topologies", topology, Scenario(kind, size, 2, topology=topology), 3)
        for topology, (kind, size) in TOPOLOGIES.items()
    ),
    Case("heap", "heap", Scenario("valley", 4000, 2), 1, measure_heap),
    *(
        build_sum_case(kind, size, method)
        for method in SUM_METHODS
        for size in SIZES
        for kind in ["calm", "valley"]
    ),
    build_exclusive_case(
        "grid",
        Scenario("ideal", 256, 3, "direct", "grid", "unlimited", cycle_s=8, input_window_s=1),
        processes.measure_grid,
    ),
    build_exclusive_case("throughput", Scenario("ideal", 3, 1), processes.measure_throughput),
    build_exclusive_case("wall", Scenario("valley", 4000), partial(measure_simulation, is_exclusive=True)),
]
