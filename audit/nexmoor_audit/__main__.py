"""Runs meshes under load and faults, and checks what their clients saw. Exits with 1 on any violation."""

import argparse
import gc
import random
import shutil
import sys
import tempfile
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, replace
from pathlib import Path

from .analysis import Analysis
from .checks import CHECKS
from .clients import Clients
from .deployment import DEFAULT_SCHEDULE_S, DEFAULT_SHARD_SIZE, FARMS, SHORT_SCHEDULE_S, generate_deployment
from .episodes import COMMITTEE_FAULTS, FIRMWARE_MODES, PLAIN_FAULTS
from .fleet import FLEET_CHANGES, SPARE_DEVICE_COUNT, FleetSchedule
from .meshes import FirmwareMesh, PlainMesh
from .mutations import list_undetected_mutations
from .record import Record
from .valves import Recorder, Valves


@dataclass(frozen=True)
class Phase:
    """One mesh. Every setting that is not named here has its default."""

    device_count: int
    faults: Collection[str]
    #: How many of the faults one run draws.
    fault_count: int
    schedule_s: tuple[int, int] = SHORT_SCHEDULE_S
    solver_method: str = "auto"
    has_small_regions: bool = False
    shard_size: int = DEFAULT_SHARD_SIZE
    #: Adds valve clients, a recorder, allotments and replayed operator commands.
    has_valves: bool = False


PHASES = {
    "plain": Phase(24, PLAIN_FAULTS, len(PLAIN_FAULTS)),
    "default_schedule": Phase(24, PLAIN_FAULTS, 8, DEFAULT_SCHEDULE_S),
    "firmware": Phase(24, FIRMWARE_MODES, 5),
    "fleet": Phase(36, FLEET_CHANGES, len(FLEET_CHANGES)),
    "committees": Phase(48, COMMITTEE_FAULTS, len(COMMITTEE_FAULTS), has_small_regions=True),
    "jacobi": Phase(24, [*PLAIN_FAULTS, *COMMITTEE_FAULTS], 6, solver_method="jacobi"),
    "valves": Phase(24, PLAIN_FAULTS, 12, has_valves=True),
    # At a period of 30 s, a recorder cannot fetch the reports of several regions as fast as they arise.
    "shards": Phase(
        72,
        [*PLAIN_FAULTS, *COMMITTEE_FAULTS],
        8,
        (60, 5),
        has_small_regions=True,
        shard_size=16,
        has_valves=True,
    ),
}
MAX_PRINTED_VIOLATIONS = 5


def choose_faults(arguments: argparse.Namespace, phase: str, generator: random.Random) -> list[str]:
    available = list(PHASES[phase].faults)
    if arguments.fault:
        return [fault for fault in arguments.fault if fault in available]
    if arguments.short:
        return ["empty_disk", "partition"] if "partition" in available else available[:2]
    return generator.sample(available, PHASES[phase].fault_count)


def run_phase(arguments: argparse.Namespace, phase: str, directory: Path) -> Analysis:
    generator = random.Random(f"{arguments.seed} {phase}")
    settings = PHASES[phase]
    device_count = arguments.devices or settings.device_count
    deployment = generate_deployment(generator, device_count, settings.schedule_s)
    plan = replace(deployment.plans[0], solver_method=settings.solver_method, shard_size=settings.shard_size)
    if phase == "fleet":
        plan = replace(plan, members=plan.members[:-SPARE_DEVICE_COUNT])
    if settings.has_small_regions:
        plan = replace(plan, region_limit=device_count // 2)
    if settings.has_valves:
        # The first farm's balance runs out after about five cycles, and the second's lasts.
        deployment.allotments = {FARMS[0]: 4.0 * device_count, FARMS[1]: 200.0 * device_count}
    deployment.plans[0], record = plan, Record()
    print(f"seed {arguments.seed}, {phase}: {device_count} devices, method {plan.solver_method}")
    mesh_type = FirmwareMesh if phase == "firmware" else PlainMesh
    mesh = mesh_type(arguments.binary, directory, deployment, record, arguments.seed)
    clients = Clients(arguments.binary, mesh, deployment, record, arguments.seed)
    schedule = FleetSchedule(clients, generator)
    if settings.has_valves:
        clients.extra_steps = [
            (Valves(clients).run_valve, list(deployment.devices)),
            (clients.replay_quota, [0]),
        ]
    recorder = None
    try:
        schedule.run_start(mesh)
        if settings.has_valves and isinstance(mesh, PlainMesh):
            recorder = Recorder(mesh, generator.choice(deployment.members))
        for fault in choose_faults(arguments, phase, generator):
            if isinstance(mesh, FirmwareMesh):
                schedule.run_firmware_episode(mesh, fault)
            elif fault in FLEET_CHANGES:
                schedule.run_fleet_episode(mesh, fault)
            else:
                schedule.run_plain_episode(mesh, fault)
        schedule.run_fault_free_cycle()
        clients.stop_clients()
        if recorder:
            recorder.wait_for_ledger()
    finally:
        if recorder:
            recorder.stop_process()
        mesh.stop_agents()
    return Analysis(deployment, record)


def report_violations(analysis: Analysis) -> int:
    """Prints the counts and the first violations of each check, and returns the number of violations."""
    statuses = Counter((item.kind, str(item.status)) for item in analysis.record.exchanges)
    print(
        "  replies:",
        ", ".join(f"{kind} {status}: {count}" for (kind, status), count in sorted(statuses.items())),
    )
    checked_count = sum(item.round_number in analysis.serials for item in analysis.settled)
    print(
        f"  {checked_count} of {len(analysis.settled)} settled answers checked, of {len(analysis.serials)} rounds"
    )
    violation_count = 0
    for check in [*CHECKS, list_undetected_mutations]:
        violations = list(dict.fromkeys(check(analysis)))
        violation_count += len(violations)
        for violation in violations[:MAX_PRINTED_VIOLATIONS]:
            print(f"  VIOLATION {check.__name__} ({len(violations)}): {violation}")
    return violation_count


def run_audit() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m nexmoor_audit", description=__doc__)
    default_binary = Path(__file__).resolve().parents[2] / "target" / "release" / "nexmoor"
    parser.add_argument("--binary", type=Path, default=default_binary, help="the nexmoor executable")
    parser.add_argument("--seed", type=int, default=1, help="decides the mesh, the load and the faults")
    parser.add_argument("--devices", type=int, choices=range(10, 301), metavar="10..300")
    parser.add_argument("--short", action="store_true", help="two faults of the plain phase")
    parser.add_argument("--phase", action="append", choices=PHASES, help="run only this phase; repeatable")
    parser.add_argument("--keep", action="store_true", help="keep the record even without a violation")
    faults = [*PLAIN_FAULTS, *FIRMWARE_MODES, *FLEET_CHANGES, *COMMITTEE_FAULTS]
    parser.add_argument("--fault", action="append", choices=faults, help="repeatable")
    arguments = parser.parse_args()
    if not arguments.binary.is_file():
        parser.error(f"{arguments.binary} does not exist; run `cargo build --release` or pass --binary")
    # A record has millions of objects and no cycles, and a full collection would stall the clients.
    gc.disable()
    exit_code = 0
    for phase in arguments.phase or (["plain"] if arguments.short else PHASES):
        directory = Path(tempfile.mkdtemp(prefix=f"nexmoor-audit-{arguments.seed}-{phase}-"))
        analysis = run_phase(arguments, phase, directory)
        if (violation_count := report_violations(analysis)) or arguments.keep:
            analysis.record.write_lines(directory / "record.jsonl")
            print(f"  {violation_count} violations; the record and the logs are in {directory}")
            exit_code = 1 if violation_count else exit_code
        else:
            shutil.rmtree(directory)
            print("  no violation, and every planted violation was detected")
    return exit_code


if __name__ == "__main__":
    sys.exit(run_audit())
