"""The fault schedule. Each episode injects one fault under load, ends it, and waits for recovery."""

import json
import random
import signal
import time
from collections.abc import Iterable
from typing import Any

from .analysis import RECOVERY_TIMEOUT_S, Analysis
from .clients import Clients
from .meshes import FirmwareMesh, PlainMesh
from .record import Episode
from .relay import Conditions

#: For each disk fault, the most devices that the assumptions allow in one committee.
DISK_FAULTS = {"old_disk": 2, "empty_disk": 3, "damaged_disk": 2}
#: The mesh must settle while these faults last.
LASTING_FAULTS = ("outage", "suspension")
PLAIN_FAULTS = (
    *("crash", "pause", "partition", "even_partition", "one_way_partition", "long_partition"),
    *(
        "noise",
        "crash_loop",
        "power_loss",
        *DISK_FAULTS,
        "long_crash",
        "shutdown",
        "full_disk",
        *LASTING_FAULTS,
    ),
)
#: For each fault of a committee: the process fault, the committee's role, and the number of its members.
COMMITTEE_FAULTS = {
    "site_crash_loop": ("crash_loop", "replicas", 3),
    "site_pause": ("pause", "replicas", 3),
    "site_empty_disk": ("empty_disk", "replicas", 5),
    "site_old_disk": ("old_disk", "replicas", 5),
    "site_crash": ("long_crash", "replicas", 5),
    "root_long_crash": ("long_crash", "root", 7),
    "root_crash": ("crash", "root", 7),
    "council_crash": ("crash", "council", 8),
    "council_empty_disk": ("empty_disk", "council", 5),
    "council_old_disk": ("old_disk", "council", 5),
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
            mesh.start_log(self.deployment.members[0])
        for device in self.deployment.members:
            self.clients.submit_input(device, self.generator, waits=False)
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

    def run_fault_free_cycle(self) -> None:
        """Applies load until every device offers the binding round of the next input window."""
        period_s, window_s = self.deployment.schedule_s
        cycle = int((time.time() - window_s) // period_s) + 1
        window_end_s = cycle * period_s + window_s - self.record.unix_offset_s
        self.record.fault_free_cycles.append(cycle)
        while time.monotonic() < window_end_s + RECOVERY_TIMEOUT_S:
            self.apply_load(1, 1)
            if not Analysis(self.deployment, self.record, window_end_s).list_devices_without_binding(cycle):
                break
        print(f"  binding round under load: waited {time.monotonic() - window_end_s:.1f} s", flush=True)

    def apply_load(self, minimum_s: float, maximum_s: float) -> None:
        self.clients.is_loading = True
        time.sleep(self.generator.uniform(minimum_s, maximum_s))

    def choose_faulty_devices(self, count: int, min_distance: int) -> list[int]:
        """Returns up to `count` devices at least `min_distance` hops apart, whose loss disconnects nobody."""
        members, preferred = (
            self.deployment.members,
            self.generator.choice(self.clients.publishers + self.deployment.busy_devices),
        )
        faulty_devices: list[int] = []
        for device in sorted(
            self.generator.sample(members, len(members)), key=lambda device: device != preferred
        ):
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
        if kind in LASTING_FAULTS:
            episode = self.run_lasting_fault(mesh, kind)
        elif kind.endswith("partition"):
            episode = self.run_partition(mesh, kind)
        elif kind == "noise":
            episode = self.begin_episode(kind, self.deployment.devices)
            mesh.relay.set_conditions(Conditions(loss=0.4, damage_probability=0.2))
            self.apply_load(6, 8)
            mesh.relay.set_conditions(Conditions())
        elif kind in COMMITTEE_FAULTS:
            process_fault, role, member_count = COMMITTEE_FAULTS[kind]
            # The first members lead, and sign most certificates.
            members = self.generator.choice(self.clients.list_committees(role))[:member_count]
            episode = self.run_process_fault(mesh, process_fault, list(members), f"in the {role}")
        elif kind == "power_loss":
            episode = self.run_process_fault(mesh, kind, self.deployment.members)
        else:
            episode = self.run_process_fault(
                mesh, kind, self.choose_faulty_devices(DISK_FAULTS.get(kind, 4), 1)
            )
        if kind != "noise":
            self.apply_load(0, 1.5)
        self.end_episode(episode)

    def run_partition(self, mesh: PlainMesh, kind: str) -> Episode:
        devices = self.deployment.devices
        size = len(devices) // 2 if kind == "even_partition" else self.generator.randint(1, len(devices) // 5)
        side = self.deployment.list_reachable(self.generator.choice(devices))[:size]
        outgoing = {(inner, outer) for inner in side for outer in devices if outer not in side}
        directions = [outgoing, {(outer, inner) for inner, outer in outgoing}]
        is_one_way = kind == "one_way_partition"
        links = self.generator.choice(directions) if is_one_way else outgoing | directions[1]
        mesh.relay.set_conditions(Conditions(blocked_links=frozenset(links)))
        episode = self.begin_episode(kind, side)
        # The device cannot know yet that it is cut off, so only the missing quorum prevents a 200.
        self.clients.submit_quota(side[0], self.generator)
        self.apply_load(*((22, 24) if kind == "long_partition" else (7, 10)))
        episode.disconnection_end_s = 0 if is_one_way else time.monotonic()
        mesh.relay.set_conditions(Conditions())
        return episode

    def run_lasting_fault(self, mesh: PlainMesh, kind: str) -> Episode:
        """Requires recovery while two devices are dead or suspended, and returns the episode that ends that."""
        devices = self.choose_faulty_devices(2, min_distance=1)
        dead_devices = devices if kind == "outage" else devices[:1]
        agent = next(device for device in self.deployment.members if device not in devices)
        episode = self.begin_episode(kind, devices)
        episode.failed_devices = devices
        for device in dead_devices:
            self.clients.submit_input(device, self.generator)
            mesh.kill_agent(device)
        if kind == "suspension":
            self.clients.set_suspended(agent, devices, is_suspended=True)
        self.apply_load(2, 4)
        self.end_episode(episode)
        self.clients.idle_devices = set(devices)
        episode = self.begin_episode("return", devices, f"from {kind}")
        if kind == "suspension":
            self.clients.set_suspended(agent, devices, is_suspended=False)
            self.apply_load(2, 4)
        for device in dead_devices:
            mesh.start_agent(device)
        return episode

    def run_process_fault(
        self, mesh: PlainMesh, kind: str, faulty_devices: list[int], detail: str = ""
    ) -> Episode:
        self.clients.idle_devices = set(self.generator.sample(faulty_devices, len(faulty_devices) * 3 // 4))
        if kind in (*DISK_FAULTS, "long_crash"):
            self.clients.submit_quota(faulty_devices[0], self.generator)
        episode = self.begin_episode(kind, faulty_devices, detail)
        if kind in ("pause", "full_disk"):
            for is_faulty in (True, False):
                for device in faulty_devices:
                    (mesh.set_paused if kind == "pause" else mesh.set_disk_full)(device, is_faulty)
                self.apply_load(*((2, 9) if is_faulty else (0, 0)))
            return episode
        for _ in range(6 if kind == "crash_loop" else 1):
            for device in faulty_devices:
                # A 200 has to survive the loss of the disk, and a 202 the crash.
                self.clients.submit_input(device, self.generator, waits=kind in DISK_FAULTS)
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
        episode.failed_devices = faulty_devices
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
