"""Fleet changes under load, made with the commands of docs/guides/operations.md while agents crash."""

import contextlib
import json
import subprocess
import time
from dataclasses import replace
from pathlib import Path

from .episodes import Schedule
from .meshes import PlainMesh

FLEET_CHANGES = ("add", "retire", "replace", "workflow", "supersede", "offline", "power_loss_at_switch")
#: The devices that the first manifest of the fleet phase leaves out, for `add`.
SPARE_DEVICE_COUNT = 3
RETIRED_EXIT_CODE = 4


class FleetSchedule(Schedule):
    def run_fleet_episode(self, mesh: PlainMesh, kind: str) -> None:
        """Applies one change while two devices crash. The 30 s begin at the switch, or at the last restart."""
        self.apply_load(1.5, 3)
        old_members, faulty_devices = self.deployment.members, self.choose_faulty_devices(4, min_distance=2)
        crashed, changed = faulty_devices[:2], faulty_devices[2:]
        self.clients.idle_devices = set(self.generator.sample(old_members, len(old_members) // 2))
        self.clients.idle_devices |= set(changed)
        self.clients.submit_input(changed[0], self.generator)
        episode = self.begin_episode("fleet_change", faulty_devices, kind)
        entry_device = crashed[0]
        if kind == "offline":
            for device in changed:
                mesh.kill_agent(device)
            mesh.replace_disk(changed[0], "empty_disk", self.generator)
        if kind in ("offline", "supersede"):
            self.plan_change(mesh, "workflow", [])
            delay_s = self.submit_manifest(mesh, crashed[1], mesh.directory / "plan")
            self.apply_load(*((delay_s + 1, delay_s + 4) if kind == "offline" else (0, delay_s)))
        self.plan_change(mesh, kind, changed)
        switch_s = time.monotonic() + self.submit_manifest(mesh, entry_device, mesh.directory / "plan")
        if kind == "supersede":
            self.submit_old_manifest(mesh, entry_device)
        # A restarted agent runs its stored manifest at once, so this one switches before the others.
        self.restart_agents(mesh, [entry_device])
        remaining_s = max(switch_s - time.monotonic(), 0)
        self.apply_load(max(remaining_s - 1, 0), remaining_s + 1)
        self.restart_agents(mesh, self.deployment.members if kind == "power_loss_at_switch" else crashed[1:])
        self.apply_load(max(switch_s - time.monotonic(), 0), max(switch_s - time.monotonic(), 0) + 1.5)
        if kind == "offline":
            for device in changed:
                mesh.start_agent(device)
        self.end_episode(episode)
        for device in sorted(set(old_members) - set(self.deployment.members)):
            mesh.wait_for_exit(device, RETIRED_EXIT_CODE)

    def restart_agents(self, mesh: PlainMesh, devices: list[int]) -> None:
        for device in devices:
            mesh.kill_agent(device)
        self.apply_load(0, 1.5)
        for device in devices:
            mesh.start_agent(device)

    def plan_change(self, mesh: PlainMesh, kind: str, devices: list[int]) -> None:
        """Plans the next version, and starts the devices that it adds or replaces."""
        plan, generator = self.deployment.plans[-1], self.generator
        installed: list[int] = []
        options: list[str] = []
        if kind == "add":
            installed = list(self.deployment.devices[-SPARE_DEVICE_COUNT:])
            plan = replace(plan, members=sorted({*plan.members, *installed}))
        elif kind == "retire":
            plan = replace(plan, members=[device for device in plan.members if device not in devices])
            for device in devices:
                self.record.begin_outage("stopped", device)
        elif kind == "replace":
            installed, options = devices, [text for device in devices for text in ("--replace", str(device))]
            for device in devices:
                mesh.kill_agent(device)
            first_serials = {device: next(self.clients.serials[device]) for device in devices}
            plan = replace(plan, first_serials=plan.first_serials | first_serials)
        else:
            plan = replace(
                plan,
                members=generator.sample(plan.members, len(plan.members)),
                recharge=[generator.uniform(0, 8) for _ in plan.recharge],
                solver_method="direct" if plan.solver_method == "block_jacobi" else "block_jacobi",
                region_limit=generator.choice(
                    [len(plan.members), len(plan.members) // 2, len(plan.members) // 2]
                ),
                ramp_width=generator.uniform(0.1, 0.4),
                field_rotation=plan.field_rotation + 1,
            )
        self.deployment.plans.append(plan)
        mesh.run_planner(*options)
        for device in installed:
            mesh.install_device(device)
            mesh.start_agent(device)
            self.clients.submit_input(device, generator, waits=False)

    def submit_manifest(self, mesh: PlainMesh, device: int, path: Path) -> float:
        """Returns the seconds until the switch."""
        command = [str(mesh.binary), "update-manifest", str(path), "--json"]
        command += ["--agent", mesh.api_addresses[device]]
        report = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)
        return float(report["activation_in_s"] or 0)

    def submit_old_manifest(self, mesh: PlainMesh, device: int) -> None:
        version = len(self.deployment.plans) - 1
        with contextlib.suppress(subprocess.CalledProcessError):
            self.submit_manifest(mesh, device, mesh.directory / "plan" / "archive" / str(version))
            self.record.process_errors.append(
                f"device {device} accepted the older manifest version {version}"
            )
