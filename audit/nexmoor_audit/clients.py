"""The load: HTTP clients that submit, read, wait, publish and subscribe, and record every exchange."""

import contextlib
import http.client
import itertools
import json
import random
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .deployment import STAGES, Deployment
from .meshes import FirmwareMesh, PlainMesh
from .record import Exchange, Record

REQUEST_TIMEOUT_S = 40
BUSY_CLIENT_COUNT = 8
INVALID_VALUES: list[dict[str, Any]] = [{"moisture": 31}, {"min_m3": 9999}, {"priority": "1"}, {"unknown": 1}]
#: No check reads these, and they would make up most of a record's memory.
UNRECORDED_FIELDS = {"explanation", "remedy", "neighbors", "input"}
#: Above this many devices, each one's clients slow down in proportion.
FULL_RATE_DEVICE_COUNT = 40
Step = Callable[[int, random.Random], float]


def trim_object(fields: dict[str, Any]) -> dict[str, Any]:
    return {sys.intern(name): value for name, value in fields.items() if name not in UNRECORDED_FIELDS}


class Clients:
    def __init__(
        self, binary: Path, mesh: PlainMesh | FirmwareMesh, deployment: Deployment, record: Record, seed: int
    ) -> None:
        self.binary, self.mesh, self.deployment, self.record = binary, mesh, deployment, record
        self.generator = random.Random(seed)
        self.is_loading = False
        #: Devices that get no submission, so that a later input cannot hide the loss of an earlier one.
        self.idle_devices: set[int] = set()
        self.interval_factor = max(len(deployment.devices) / FULL_RATE_DEVICE_COUNT, 1)
        self.publishers = self.generator.sample(deployment.members, 2)
        self.subscribers = self.generator.sample(deployment.members, 5)
        self.serials = [itertools.count(1) for _ in deployment.devices]
        self.counter = itertools.count(1)
        self.stop_event = threading.Event()
        #: Further clients that `start_clients` runs, each at the listed devices.
        self.extra_steps: list[tuple[Step, list[int]]] = []
        self.threads: list[threading.Thread] = []

    def send_request(self, kind: str, device: int, route: str, request: dict[str, Any]) -> Exchange:
        """Records and sends one request. `route` is `METHOD PATH`, and `request["body"]` is the body."""
        connection = http.client.HTTPConnection(self.mesh.api_addresses[device], timeout=REQUEST_TIMEOUT_S)
        body = json.dumps(request["body"]).encode() if "body" in request else None
        exchange = Exchange(kind, device, request, time.monotonic())
        self.record.exchanges.append(exchange)
        try:
            method, path = route.split()
            connection.request(method, path, body, {"Content-Type": "application/json"})
            response = connection.getresponse()
            exchange.reply, exchange.status = json.load(response, object_hook=trim_object), response.status
        except TimeoutError:
            return exchange
        except (OSError, http.client.HTTPException) as error:
            exchange.reply = {"is_refused": isinstance(error, ConnectionRefusedError)}
        finally:
            connection.close()
        exchange.end_s = time.monotonic()
        return exchange

    def submit_input(
        self, device: int, generator: random.Random, is_valid: bool = True, waits: bool = True
    ) -> None:
        """Unless the client `waits` for the acknowledgment, the reply follows the local write."""
        serial, minimum = next(self.serials[device]), generator.choice([0, generator.uniform(0, 1)])
        body = self.deployment.encode_serial(device, serial) | {
            "moisture": generator.choice([0, 1, *(generator.uniform(0.1, 0.5) for _ in range(8))]),
            "priority": 10 ** generator.uniform(-3, 3),
            "min_m3": minimum,
            "max_m3": minimum + generator.choice([0, 10, generator.uniform(0, 20)]),
        }
        body |= {} if is_valid else generator.choice(INVALID_VALUES)
        request = {"body": body, "serial": serial, "is_valid": is_valid}
        self.send_request("input", device, "POST /v1/input" + ("" if waits else "?timeout_s=0"), request)

    def submit_quota(self, device: int, generator: random.Random) -> None:
        quota = generator.uniform(1, 6) * len(self.deployment.devices)
        status = self.send_request("status", device, "GET /v1/status", {}).reply
        version = status.get("decided_parameter_versions", {}).get("quota_m3")
        if version is None or status["log_id"] is None:
            return
        command = [str(self.binary), "set-parameter", f"quota_m3={quota!r}", "--sign-only"]
        command += ["--operator-key", str(self.mesh.operator_key)]
        command += ["--after-version", str(version), "--log-id", status["log_id"]]
        body = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)
        self.send_request("quota", device, "POST /v1/parameters", {"body": body})

    def set_suspended(self, agent: int, devices: list[int], is_suspended: bool) -> None:
        """Runs the operator's command, and records it with status 200 if it succeeds."""
        command = [str(self.binary), "suspend" if is_suspended else "resume", *map(str, devices)]
        command += ["--key", str(self.mesh.operator_key), "--agent", self.mesh.api_addresses[agent]]
        exchange = Exchange(
            "suspension", agent, {"devices": sorted(devices) if is_suspended else []}, time.monotonic()
        )
        self.record.exchanges.append(exchange)
        exchange.status = {0: 200, 3: 202}.get(
            subprocess.run(command, check=False, stdout=subprocess.DEVNULL).returncode
        )
        exchange.end_s = time.monotonic()

    def is_writable(self, device: int) -> bool:
        return self.is_loading and device not in self.idle_devices

    def poll_status(self, device: int, generator: random.Random) -> float:
        self.send_request("status", device, "GET /v1/status", {})
        if generator.random() < 0.5:
            self.send_request("binding", device, "GET /v1/binding", {})
        return generator.uniform(0.2, 0.4) * self.interval_factor

    def submit_occasionally(self, device: int, generator: random.Random) -> float:
        if self.is_writable(device):
            self.submit_input(
                device, generator, is_valid=generator.random() < 0.85, waits=generator.random() < 0.7
            )
            self.send_request("answers", device, "GET /v1/answers", {})
        return generator.expovariate(1 / 4) * self.interval_factor

    def submit_burst(self, device: int, generator: random.Random) -> float:
        for _ in range(generator.randrange(1, 20)):
            if self.is_writable(device):
                self.submit_input(device, generator, waits=generator.random() < 0.2)
        return generator.expovariate(1)

    def change_quota(self, _: int, generator: random.Random) -> float:
        device = generator.choice(self.deployment.members)
        if self.is_writable(device):
            self.submit_quota(device, generator)
        return generator.expovariate(1 / 5)

    def replay_quota(self, _: int, generator: random.Random) -> float:
        """Submits a signed command again at any agent. No round may take it once its version is replaced."""
        quotas = [quota for quota in self.record.list_exchanges("quota") if quota.status == 200]
        device = generator.choice(self.deployment.members)
        if quotas and self.is_writable(device):
            self.send_request(
                "replayed_quota", device, "POST /v1/parameters", generator.choice(quotas).request
            )
        return generator.expovariate(1 / 5)

    def wait_for_answer(self, _: int, generator: random.Random) -> float:
        if self.is_loading:
            is_fresh = generator.random() < 0.7
            route = (
                f"POST /v1/answers/{generator.choice(STAGES)}/wait?timeout_s=12&fresh={json.dumps(is_fresh)}"
            )
            self.send_request(
                "wait", generator.choice(self.deployment.members), route, {"is_fresh": is_fresh}
            )
        return generator.expovariate(2)

    def publish_value(self, device: int, generator: random.Random) -> float:
        self.send_request("publish", device, "PUT /v1/tags/audit", {"body": next(self.counter)})
        return generator.choice([0, 0, 0, 0.4])

    def read_subscription(self, device: int, generator: random.Random) -> float:
        # Without `after`, the agent alone is responsible for the order of the versions.
        publisher = generator.choice(self.publishers)
        route = f"GET /v1/devices/{publisher}/tags/audit?timeout_s=1"
        self.send_request("subscribe", device, route, {"publisher": publisher})
        return generator.uniform(0.05, 0.3)

    def read_stream(self, device: int, _: random.Random) -> float:
        """Records each event as a request that began with the stream, and a stream that ends as a failed one."""
        connection = http.client.HTTPConnection(self.mesh.api_addresses[device], timeout=REQUEST_TIMEOUT_S)
        start_s = time.monotonic()
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", "/v1/stream")
            for line in connection.getresponse():
                if self.stop_event.is_set():
                    return 0
                if line.startswith(b"data:") and line.endswith(b"\n"):
                    event = Exchange(
                        "stream", device, {}, start_s, time.monotonic(), 200, json.loads(line[5:])
                    )
                    self.record.exchanges.append(event)
        self.record.exchanges.append(Exchange("stream", device, {}, start_s, time.monotonic()))
        return 0.3

    def list_committees(self, role: str) -> list[tuple[int, ...]]:
        """Returns the members of each current committee with `role`, as the agents report them."""
        replies = {
            poll.device: poll.reply for poll in self.record.list_exchanges("status") if poll.status == 200
        }
        committees = (committee for reply in replies.values() for committee in reply["committees"])
        return sorted({tuple(committee["members"]) for committee in committees if committee["role"] == role})

    def start_clients(self) -> None:
        devices = self.deployment.devices
        plan: list[tuple[Step, list[int]]] = [
            (self.poll_status, list(devices)),
            (self.submit_occasionally, list(devices)),
            (self.submit_burst, self.deployment.busy_devices * BUSY_CLIENT_COUNT),
            (self.change_quota, [0]),
            (self.wait_for_answer, [0] * 16),
            (self.publish_value, self.publishers),
            (self.read_subscription, self.subscribers),
            (self.read_stream, self.subscribers[:3]),
            *self.extra_steps,
        ]
        for step, step_devices in plan:
            for device in step_devices:
                arguments = (step, device, random.Random(self.generator.random()))
                self.threads.append(threading.Thread(target=self.repeat_step, args=arguments, daemon=True))
                self.threads[-1].start()

    def repeat_step(self, step: Step, device: int, generator: random.Random) -> None:
        while not self.stop_event.wait(step(device, generator)):
            pass

    def stop_clients(self) -> None:
        if not all(thread.is_alive() for thread in self.threads):
            raise RuntimeError("a client thread raised an exception, so the load was incomplete")
        self.stop_event.set()
        for thread in self.threads:
            thread.join()
