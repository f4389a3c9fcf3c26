"""The two ways to run a mesh: plain agents behind the audit's relay, and `cluster up` for corrupt firmware."""

import contextlib
import json
import random
import re
import resource
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from .deployment import Deployment
from .record import Record
from .relay import Relay

#: An agent may wait 5 s for its requests and 5 s for its last write.
EXIT_TIMEOUT_S = 12


class PlainMesh:
    """One `nexmoor agent` process for each device, with no fault injection inside the product."""

    def __init__(
        self, binary: Path, directory: Path, deployment: Deployment, record: Record, seed: int
    ) -> None:
        self.binary, self.directory, self.deployment, self.record = binary, directory, deployment, record
        # An address of its own keeps an agent's ports from being reused while it is stopped.
        hosts = [f"127.0.{device // 250 + 1}.{device % 250 + 1}" for device in deployment.devices]
        self.relay = Relay(hosts, seed)
        self.run_planner()
        for device in deployment.devices:
            record.begin_outage("stopped", device)
        for device in deployment.members:
            self.install_device(device)
        self.operator_key = directory / "plan" / "operator.key"
        self.api_addresses = [f"{host}:0" for host in hosts]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def run_planner(self, *options: str) -> None:
        """Plans the newest version of the deployment."""
        self.deployment.write_files(self.directory / "input", self.relay.ports)
        command = [str(self.binary), "plan", str(self.directory / "input"), "--json", *options]
        # The relay between the agents has no MAC that repeats frames.
        command += ["--set=mac_retry_count=0", "--set=frame_overhead_bytes=24"]
        command += ["--out", str(self.directory / "plan")]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def install_device(self, device: int) -> None:
        """Gives `device` its directory of the newest plan, and an empty data directory."""
        source = self.directory / "plan" / "devices" / str(device)
        shutil.copytree(source, self.directory / "field" / str(device), dirs_exist_ok=True)
        shutil.rmtree(self.get_data_directory(device), ignore_errors=True)
        self.record.begin_outage("lost_disk", device)

    def get_data_directory(self, device: int) -> Path:
        return self.directory / "data" / str(device)

    def start_agent(self, device: int) -> None:
        host, port = self.relay.agent_addresses[device]
        command = [str(self.binary), "agent", str(self.directory / "field" / str(device))]
        command += ["--data-directory", str(self.get_data_directory(device)), "--json", "--exit-on-eof"]
        command += ["--udp-address", f"{host}:{port}", "--api-address", self.api_addresses[device]]
        with (self.directory / f"agent-{device}.log").open("ab") as log:
            process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
        self.processes[device] = process
        self.api_addresses[device] = read_document(process)["api_address"]
        self.record.end_outage("stopped", device)

    def start_log(self, device: int) -> None:
        """Runs `nexmoor start` at the agent of `device`."""
        command = [
            str(self.binary),
            "start",
            str(self.directory / "plan"),
            "--agent",
            self.api_addresses[device],
        ]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def kill_agent(self, device: int, signal_number: int = signal.SIGKILL) -> None:
        self.record.begin_outage("stopped", device)
        self.processes[device].send_signal(signal_number)
        self.wait_for_exit(device, 0 if signal_number == signal.SIGTERM else -signal_number)

    def wait_for_exit(self, device: int, expected_code: int) -> None:
        with self.processes.pop(device) as process:
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(EXIT_TIMEOUT_S)
            if process.returncode != expected_code:
                message = f"device {device}: exit code is {process.returncode}; expected {expected_code}"
                self.record.process_errors.append(message)
                process.kill()

    def set_disk_full(self, device: int, is_full: bool) -> None:
        if is_full:
            self.record.begin_outage("full_disk", device)
        limits = (0 if is_full else resource.RLIM_INFINITY, resource.RLIM_INFINITY)
        resource.prlimit(self.processes[device].pid, resource.RLIMIT_FSIZE, limits)
        if not is_full:
            self.record.end_outage("full_disk", device)

    def set_paused(self, device: int, is_paused: bool) -> None:
        (self.record.begin_outage if is_paused else self.record.end_outage)("paused", device)
        self.processes[device].send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    def save_snapshots(self) -> None:
        shutil.copytree(self.directory / "data", self.directory / "snapshots")
        self.record.snapshot_s = time.monotonic()

    def replace_disk(self, device: int, condition: str, generator: random.Random) -> None:
        """Makes the data directory of a stopped agent an `old_disk`, `empty_disk` or `damaged_disk`."""
        data_directory = self.get_data_directory(device)
        self.record.begin_outage("lost_disk", device)
        if condition != "damaged_disk":
            shutil.rmtree(data_directory)
            if condition == "old_disk":
                shutil.copytree(self.directory / "snapshots" / str(device), data_directory)
            return
        for path in sorted(data_directory.iterdir()):
            content = bytearray(path.read_bytes())
            for index in range(generator.randrange(64), len(content), generator.choice([64, 1024, 1 << 20])):
                content[index] ^= 1 << generator.randrange(8)
            path.write_bytes(
                content[: generator.choice([len(content), generator.randrange(len(content) + 1)])]
            )

    def stop_agents(self) -> None:
        for device in list(self.processes):
            self.kill_agent(device)
        self.relay.control.close()


class FirmwareMesh:
    """A mesh under `nexmoor cluster up`, whose agents can be given corrupt firmware."""

    def __init__(
        self, binary: Path, directory: Path, deployment: Deployment, record: Record, seed: int
    ) -> None:
        self.binary, self.log_path, self.record = binary, directory / "launcher.log", record
        deployment.write_files(directory / "input")
        command = [str(binary), "cluster", "up", str(directory / "input"), "--json", "--seed", str(seed)]
        with self.log_path.open("wb") as log:
            command += ["--work-directory", str(directory / "cluster")]
            self.launcher = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        report = read_document(self.launcher)
        self.url: str = report["dashboard_url"]
        self.operator_key = Path(report["operator_key"])
        self.api_addresses: list[str] = [device["api_address"] for device in report["devices"]]

    def inject_fault(self, action: str, device: int, *options: str) -> None:
        command = [str(self.binary), "cluster", "fault", self.url, action, str(device), *options]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def stop_agents(self) -> None:
        with self.launcher:
            self.launcher.terminate()
        self.record.process_errors += re.findall(r"device \d+ exited.*", self.log_path.read_text())


def read_document(process: subprocess.Popen[bytes]) -> dict[str, Any]:
    """Reads the first JSON object that `process` prints, which may span several lines."""
    text = b""
    for line in process.stdout or ():
        text += line
        if text.count(b"{") == text.count(b"}"):
            return dict(json.loads(text))
    raise RuntimeError(f"{process.args!r} exited with {process.wait()} before it was ready; see its log")
