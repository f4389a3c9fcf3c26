"""Valve clients as in docs/guides/valve-client.md, and the recorder whose ledger bills their reports."""

import contextlib
import csv
import itertools
import json
import random
import sqlite3
import subprocess
import time
from typing import Any

from .analysis import Analysis
from .checks.billing import check_billed_volumes, check_ledger_rounds
from .clients import Clients
from .meshes import PlainMesh
from .record import Exchange, Ledger

#: The cycles without a further billed report after which a missing one counts as lost.
LEDGER_TIMEOUT_CYCLES = 4


class Valves:
    def __init__(self, clients: Clients) -> None:
        self.clients, self.claim_numbers = clients, itertools.count()
        #: Only these devices report water without a claim, since a ledger bills nothing before its first cycle.
        self.granted_devices: set[int] = set()

    def send_until_answered(self, kind: str, device: int, route: str, body: dict[str, Any]) -> Exchange:
        """Repeats the request after a lost reply or a 5xx other than `wait_timeout`."""
        while True:
            exchange = self.clients.send_request(kind, device, route, {"body": body})
            if exchange.status not in (None, 503, 507) or self.clients.stop_event.wait(0.5):
                return exchange

    def send_report(self, device: int, generator: random.Random, body: dict[str, Any]) -> None:
        """Repeats the report with `age_s` if its claim is lost. Otherwise it sometimes does, with any volume."""
        report = self.send_until_answered("delivery", device, "POST /v1/deliveries", body)
        if report.reply.get("code") == "unknown_claim":
            body = {"claim_id": body["claim_id"], "delivered": body["delivered"], "age_s": 1}
            self.send_until_answered("delivery", device, "POST /v1/deliveries", body)
        elif generator.random() < 0.4 and not self.clients.stop_event.wait(generator.uniform(0, 3)):
            body = body | {"delivered": body["delivered"] + generator.choice([0, 100])}
            self.send_until_answered("delivery", device, "POST /v1/deliveries", body)

    def run_valve(self, device: int, generator: random.Random) -> float:
        """Draws a new `claim_id` each time, so most claims compete with an earlier one of the same cycle."""
        body, route = {"claim_id": f"claim-{next(self.claim_numbers)}"}, "POST /v1/claims?timeout_s=10"
        claim = self.send_until_answered("claim", device, route, body)
        if claim.status == 200:
            self.granted_devices.add(device)
            self.clients.stop_event.wait(generator.uniform(0, 8))
            if generator.random() < 0.4:
                # An agent that has lost its disk meanwhile may grant the id again, in a later cycle.
                retry = self.send_until_answered("claim", device, route, body)
                claim = retry if retry.status == 200 else claim
            # The remaining claims stand for a valve that crashed before its report.
            if generator.random() < 0.85:
                volume = claim.reply["granted"] * generator.choice([0, 1, 1, generator.random()])
                self.send_report(
                    device, generator, body | {"delivered": volume, "cycle": claim.reply["cycle"]}
                )
        elif claim.status == 504 and device in self.granted_devices and generator.random() < 0.3:
            report = {"claim_id": f"outage-{next(self.claim_numbers)}", "age_s": 1}
            self.send_report(device, generator, report | {"delivered": generator.random()})
        # After a long interval the claim is late in its cycle, so it can follow a newer input or a restart.
        return generator.uniform(0.5, 25 if generator.random() < 0.15 else 4) * self.clients.interval_factor


class Recorder:
    """Runs `nexmoor record` at the agent of `device`, which is not exempt from faults."""

    def __init__(self, mesh: PlainMesh, device: int) -> None:
        self.mesh, self.path = mesh, mesh.directory / "ledger.sqlite"
        command = [str(mesh.binary), "record", str(self.path), "--agent", mesh.api_addresses[device]]
        with (mesh.directory / "recorder.log").open("wb") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def run_command(self, name: str, *options: str) -> str:
        """Returns the standard output. Exit code 3 states a gap or a failure, which that output has too."""
        command = [str(self.mesh.binary), name, str(self.path), *options]
        result = subprocess.run(command, check=False, capture_output=True, text=True)
        if result.returncode not in (0, 3):
            raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def read_ledger(self) -> Ledger:
        with contextlib.closing(sqlite3.connect(self.path, timeout=30)) as connection:
            ledger = Ledger(dict(connection.execute("SELECT cycle, round FROM cycles")))
        for row in csv.DictReader(self.run_command("export", "--plain").splitlines()):
            if row["device"]:
                ledger.volumes[int(row["cycle"]), int(row["device"])] = {
                    column: float(row[column] or 0) for column in ("allocated", "delivered", "unconfirmed")
                }
        manifest = self.mesh.directory / "plan" / "manifest.bin"
        ledger.failures = json.loads(self.run_command("verify", "--json", "--manifest", str(manifest)))[
            "failures"
        ]
        return ledger

    def wait_for_ledger(self) -> None:
        """Stores the ledger in the record once it has every round and report, or after the timeout."""
        mesh, start_s = self.mesh, time.monotonic()
        analysis = Analysis(mesh.deployment, mesh.record)
        progress_s, billed = start_s, 0.0
        while time.monotonic() < progress_s + LEDGER_TIMEOUT_CYCLES * mesh.deployment.schedule_s[0]:
            time.sleep(3)
            mesh.record.ledger = self.read_ledger()
            if (total := sum(row["delivered"] for row in mesh.record.ledger.volumes.values())) > billed:
                progress_s, billed = time.monotonic(), total
            if not any([*check_ledger_rounds(analysis), *check_billed_volumes(analysis)]):
                break
        print(f"  ledger: waited {time.monotonic() - start_s:.1f} s", flush=True)

    def stop_process(self) -> None:
        if self.process.poll() is not None:
            self.mesh.record.process_errors.append(f"the recorder exited with {self.process.returncode}")
        with self.process:
            self.process.kill()
