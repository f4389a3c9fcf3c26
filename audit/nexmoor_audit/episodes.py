"""The fault schedule. Each episode injects one fault under load, ends it, and waits for recovery."""

import json
import random
import signal
import time
from collections.abc import Iterable, Sequence
from typing import Any

from .analysis import RECOVERY_TIMEOUT_S, Analysis
from .clients import Clients
from .meshes import FirmwareMesh, PlainMesh
from .record import Episode
from .relay import Conditions

DISK_FAULTS = ("old_disk", "empty_disk", "damaged_disk")
PLAIN_FAULTS = (
    *("crash", "pause", "partition", "even_partition", "one_way_partition", "long_partition"),
    *("noise", "crash_loop", "power_loss", *DISK_FAULTS, "long_crash", "shutdown", "full_disk"),
)
#: For each fault of witnesses: the process fault, the sites that it strikes, and its witness count in each.
WITNESS_FAULTS = {
    "witness_crash": ("crash", "every_region", 2),
    "witness_crash_loop": ("crash_loop", "every_region", 2),
    "witness_pause": ("pause", "every_region", 2),
    "witness_empty_disk": ("empty_disk", "every_region", 1),
    "witness_old_disk": ("old_disk", "every_region", 1),
    "site_crash": ("crash", "one_region", 5),
    "site_long_crash": ("long_crash", "one_region", 4),
    "root_crash": ("crash", "root", 3),
}
FIRMWARE_MODES: dict[str, dict[str, Any]] = {
    **{mode: {} for mode in ("nan", "stuck", "silent", "false_witness", "false_accusation", "nan_host")},
    **{mode: {} for mode in ("huge_round", "huge_version", "start_flood", "drop_routed", "misroute")},
    **{mode: {"relative_bias": 0.01} for mode in ("subtle_bias", "covert", "stealth", "collude")},
    **{mode: {"relative_spread": 0.1} for mode in ("equivocate", "equivocating_host")},
    "random": {"relative_range": [0, 2]},
    "replay": {"age_s": 3},
    "sleeper": {"sweep_count": 2},
    "item_flood": {"message_count": 8},
}


class Schedule:
    def __init__(self, clients: Clients, generator: random.Random) -> None:
        self.clients, self.generator = clients, generator
        self.deployment, self.record = clients.deployment, clients.record

    def run_start(self, mesh: PlainMesh | FirmwareMesh) -> None:
        episode = self.begin_episode("start", self.deployment.members)
        if isinstance(mesh, PlainMesh):
            for device in self.deployment.members:
                mesh.start_agent(device)
        for device in self.deployment.members:
            self.clients.submit_input(device, self.generator)
        self.clients.submit_quota(0, self.generator)
        self.clients.start_clients()
        self.end_episode(episode)
        if isinstance(mesh, PlainMesh):
            mesh.save_snapshots()

    def begin_episode(self, kind: str, devices: Iterable[int], detail: str = "") -> Episode:
        self.record.episodes.append(Episode(kind, sorted(devices), time.monotonic(), detail=detail))
        return self.record.episodes[-1]

    def end_episode(self, episode: Episode) -> None:
        self.clients.is_loading = False
        episode.end_s, episode.manifest_version = time.monotonic(), len(self.deployment.plans)
        self.wait_for_recovery(episode)
        episode.recovery_end_s = time.monotonic()
        self.clients.idle_devices = set()
        duration_s = episode.recovery_end_s - episode.end_s
        name = f"{episode.kind} {episode.detail}".strip()
        print(
            f"  {name} at {len(episode.devices)} devices: waited {duration_s:.1f} s for recovery", flush=True
        )

    def wait_for_recovery(self, episode: Episode) -> None:
        while time.monotonic() < episode.end_s + RECOVERY_TIMEOUT_S:
            time.sleep(1)
            analysis = Analysis(self.deployment, self.record, episode.end_s)
            if not (analysis.list_unrecovered(episode) or analysis.list_stale_subscriptions(episode)):
                return

    def apply_load(self, minimum_s: float, maximum_s: float) -> None:
        self.clients.is_loading = True
        time.sleep(self.generator.uniform(minimum_s, maximum_s))

    def choose_faulty_devices(
        self, count: int, min_distance: int, candidates: Sequence[int] = ()
    ) -> list[int]:
        """Returns up to `count` devices at least `min_distance` hops apart, whose loss disconnects nobody."""
        if not candidates:
            preferred = self.generator.choice(self.clients.publishers + self.clients.busy_devices)
            members = self.deployment.members
            candidates = [preferred, *self.generator.sample(members, len(members))]
        faulty_devices: list[int] = []
        for device in (device for device in candidates if device in self.deployment.members):
            nearby = {device}
            for _ in range(min_distance - 1):
                nearby |= {other for member in nearby for other in self.deployment.neighbors[member]}
            if nearby.isdisjoint(faulty_devices) and self.deployment.is_connected_without(
                [*faulty_devices, device]
            ):
                faulty_devices.append(device)
        return faulty_devices[:count]

    def run_plain_episode(self, mesh: PlainMesh, kind: str) -> None:
        self.apply_load(1.5, 3)
        if kind.endswith("partition"):
            episode = self.run_partition(mesh, kind)
        elif kind == "noise":
            episode = self.begin_episode(kind, self.deployment.devices)
            mesh.relay.set_conditions(Conditions(loss=0.4, damage_probability=0.2))
            self.apply_load(6, 8)
            mesh.relay.set_conditions(Conditions())
        else:
            episode = (
                self.run_witness_fault(mesh, kind)
                if kind in WITNESS_FAULTS
                else self.run_process_fault(mesh, kind)
            )
        if kind != "noise":
            self.apply_load(0, 1.5)
        self.end_episode(episode)

    def run_partition(self, mesh: PlainMesh, kind: str) -> Episode:
        devices = self.deployment.devices
        size = len(devices) // 2 if kind == "even_partition" else self.generator.randint(1, len(devices) // 5)
        side = self.deployment.list_reachable(self.generator.choice(devices))[:size]
        episode = self.begin_episode(kind, side)
        outgoing = {(inner, outer) for inner in side for outer in devices if outer not in side}
        directions = [outgoing, {(outer, inner) for inner, outer in outgoing}]
        is_one_way = kind == "one_way_partition"
        links = self.generator.choice(directions) if is_one_way else outgoing | directions[1]
        mesh.relay.set_conditions(Conditions(blocked_links=frozenset(links)))
        # The device cannot know yet that it is cut off, so only the missing copies prevent a 200.
        self.clients.submit_quota(side[0], self.generator)
        self.apply_load(*((22, 24) if kind == "long_partition" else (7, 10)))
        episode.disconnection_end_s = time.monotonic()
        mesh.relay.set_conditions(Conditions())
        return episode

    def run_witness_fault(self, mesh: PlainMesh, name: str) -> Episode:
        kind, target, witness_count = WITNESS_FAULTS[name]
        regions = mesh.plan_report["region_witnesses"]
        if len(regions) < 2:
            raise RuntimeError(
                f"the plan has {len(regions)} regions; expected at least 2, so raise --devices"
            )
        sites = {
            "every_region": regions,
            "one_region": [self.generator.choice(regions)],
            "root": [mesh.plan_report["root_witnesses"]],
        }[target]
        witnesses = [
            device for site in sites for device in self.generator.sample(site, min(witness_count, len(site)))
        ]
        stage = self.generator.choice(["mean_moisture", "allocation", "groundwater", "groundwater"])
        return self.run_process_fault(mesh, kind, witnesses, stage)

    def run_process_fault(
        self, mesh: PlainMesh, kind: str, witnesses: Sequence[int] = (), stage: str | None = None
    ) -> Episode:
        """Strikes `witnesses` while `stage` is running, or otherwise up to four devices at any time."""
        # Neighbors hold the copies of an input, so adjacent devices do not lose their disks together.
        faulty_devices = self.choose_faulty_devices(
            len(witnesses) or 4, 2 if kind in DISK_FAULTS else 1, witnesses
        )
        faulty_devices = list(self.deployment.devices) if kind == "power_loss" else faulty_devices
        self.clients.idle_devices = set(self.generator.sample(faulty_devices, len(faulty_devices) * 3 // 4))
        if kind in DISK_FAULTS:
            self.apply_load(2, 2.5)
        elif kind == "long_crash":
            self.clients.submit_quota(faulty_devices[0], self.generator)
        is_running = stage and self.clients.wait_for_stage(faulty_devices[0], stage)
        detail = f"of witnesses {'in' if is_running else 'outside'} {stage}" if stage else ""
        episode = self.begin_episode(kind, faulty_devices, detail)
        episode.wiped_devices = faulty_devices if kind in DISK_FAULTS else []
        if kind in ("pause", "full_disk"):
            for is_faulty in (True, False):
                for device in faulty_devices:
                    (mesh.set_paused if kind == "pause" else mesh.set_disk_full)(device, is_faulty)
                self.apply_load(*((2, 9) if is_faulty else (0, 0)))
            return episode
        for _ in range(6 if kind == "crash_loop" else 1):
            for device in faulty_devices:
                if kind not in DISK_FAULTS and not stage:
                    self.clients.submit_input(device, self.generator)
                mesh.kill_agent(device, signal.SIGTERM if kind == "shutdown" else signal.SIGKILL)
                if kind in DISK_FAULTS:
                    mesh.replace_disk(device, kind, self.generator)
            if kind == "long_crash":
                self.apply_load(22, 24)
            self.apply_load(0, 0.5 if kind in ("crash_loop", "power_loss") else self.generator.choice([1, 9]))
            for device in faulty_devices:
                mesh.start_agent(device)
            self.apply_load(0, 0.6)
        return episode

    def run_firmware_episode(self, mesh: FirmwareMesh, mode: str) -> None:
        """Requires recovery twice: while the firmware is corrupt, and after its repair."""
        faulty_devices = self.choose_faulty_devices(2, min_distance=3)
        self.apply_load(0.5, 1.5)
        episode = self.begin_episode("corrupt", faulty_devices, mode)
        for device in faulty_devices:
            mesh.inject_fault(
                "corrupt", device, "--firmware", json.dumps({"mode": mode} | FIRMWARE_MODES[mode])
            )
        self.apply_load(4, 6)
        self.end_episode(episode)
        episode = self.begin_episode("repair", faulty_devices, mode)
        for device in faulty_devices:
            mesh.inject_fault("repair", device)
        self.end_episode(episode)
