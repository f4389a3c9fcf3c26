"""Runs one real agent process for each node of a graph, on loopback."""

import json
import socket
import subprocess
import tempfile
from collections.abc import Hashable, Iterable
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from typing import Self

from .agent import Agent
from .binary import build_command, run_command
from .deployment import Deployment, format_device_name, validate_device_names
from .documents import Receipt
from .errors import CommandError


def reserve_addresses(nodes: Iterable[Hashable]) -> dict[Hashable, str]:
    """Returns distinct UDP addresses that are free when it returns."""
    addresses = {}
    with ExitStack() as sockets:
        for node in nodes:
            reservation = sockets.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
            reservation.bind(("127.0.0.1", 0))
            addresses[node] = f"127.0.0.1:{reservation.getsockname()[1]}"
    return addresses


class LocalMesh:
    """A running mesh in a temporary directory. Use it in a `with` statement. No agent outlives this process.

    Loopback loses and delays no frame; use `simulate` for a lossy radio.
    """

    agents: dict[Hashable, Agent]
    """The client of each node's agent."""

    def __init__(self, deployment: Deployment) -> None:
        self.agents = {}
        self._processes: dict[Hashable, subprocess.Popen[bytes]] = {}
        self._temporary_directory = tempfile.TemporaryDirectory(prefix="nexmoor-")
        self._directory = Path(self._temporary_directory.name)
        self.operator_key_path = self._directory / "plan" / "operator.key"
        try:
            # The loopback settings go into workflow.toml, since an agent refuses a later plan that omits a `--set`.
            settings = {**deployment.settings, "mac_retry_count": 0, "frame_overhead_bytes": 24}
            addresses = reserve_addresses(deployment.graph)
            replace(deployment, settings=settings).write_directory(self._directory / "input", addresses)
            run_command("plan", self._directory / "input", f"--out={self._directory / 'plan'}")
            key_paths = (self._directory / "plan" / "devices").glob("*/device.key")
            self._device_directories = {
                json.loads(path.read_bytes())["device_name"]: path.parent for path in key_paths
            }
            validate_device_names(self._device_directories, deployment.graph)
            for node in deployment.graph:
                self.start_agent(node)
            address = next(iter(self.agents.values())).address
            run_command("start", self._directory / "plan", f"--agent={address}")
        except BaseException:
            self.stop_mesh()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_mesh()

    def set_parameter(self, name: str, value: float) -> Receipt:
        """Signs a parameter with this mesh's operator key, and submits it at a running agent."""
        if not self._processes:
            raise ValueError("no agent of the mesh is running")
        return self.agents[next(iter(self._processes))].set_parameter(name, value, self.operator_key_path)

    def start_agent(self, node: Hashable) -> None:
        """Starts the agent of `node`. After `kill_agent`, it keeps its data directory and its API address."""
        if node in self._processes:
            raise ValueError(f"the agent of node {node!r} is already running")
        directory = self._device_directories[format_device_name(node)]
        address = self.agents[node].address if node in self.agents else "127.0.0.1:0"
        command = build_command("agent", directory, f"--api-address={address}", "--exit-on-eof")
        with (directory / "agent.log").open("ab") as log_file:
            # The empty environment keeps NEXMOOR_DATA_DIRECTORY and the like from applying to every agent.
            process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log_file, env={}
            )
        self._processes[node] = process
        assert process.stdout is not None
        with process.stdout:
            report = json.loads(process.stdout.readline() or "{}")
        if "api_address" not in report:
            self.kill_agent(node)
            raise CommandError(
                f"the agent of node {node!r} did not start: {report.get('error', 'no output')}"
            )
        self.agents[node] = Agent(report["api_address"])

    def kill_agent(self, node: Hashable) -> None:
        """Ends the agent of `node` with SIGKILL."""
        with self._processes.pop(node) as process:
            process.kill()

    def stop_mesh(self) -> None:
        """Ends all agents and deletes their directories."""
        for node in list(self._processes):
            self.kill_agent(node)
        self._temporary_directory.cleanup()
