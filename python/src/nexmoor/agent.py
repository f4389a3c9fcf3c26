"""The client of one agent."""

import math
import time
from collections.abc import Generator, Iterable
from dataclasses import replace
from pathlib import Path
from urllib.parse import quote, urlencode

from .binary import run_command
from .documents import (
    Answer,
    Delivery,
    DeliveryReceipt,
    DeviceName,
    Grant,
    Receipt,
    Schedule,
    Status,
    Version,
)
from .errors import InvalidValueError, RefusedError
from .transport import Transport, encode_value
from .values import InputValues, convert_to_float, flatten_input

#: The least time to wait for the decision that a new operator command has to follow.
MIN_DECISION_TIMEOUT_S = 10.0
POLL_INTERVAL_S = 0.2


class Agent:
    """A client of the agent at `address`, which is HOST:PORT or http://HOST:PORT. Threads may share it."""

    def __init__(
        self, address: str = "127.0.0.1:7411", *, token: str | None = None, timeout_s: float = 35.0
    ) -> None:
        self._transport = Transport(address.removeprefix("http://").rstrip("/"), token, timeout_s)

    def __repr__(self) -> str:
        return f"Agent({self.address!r})"

    @property
    def address(self) -> str:
        return self._transport.address

    @property
    def timeout_s(self) -> float:
        """The timeout of each later request, in addition to that request's own wait."""
        return self._transport.timeout_s

    @timeout_s.setter
    def timeout_s(self, timeout_s: float) -> None:
        self._transport = replace(self._transport, timeout_s=timeout_s)

    def _submit_value(self, method: str, path: str, body: object, timeout_s: float | None) -> Receipt:
        if timeout_s is None:
            timeout_s = self.get_status().acknowledgment_timeout_s
        query = urlencode({"timeout_s": timeout_s})
        content = None if body is None else encode_value(body)
        reply = self._transport.request_json(method, f"{path}?{query}", content, wait_s=timeout_s)
        receipt: Receipt = reply["receipt"]
        return receipt

    def submit_input(self, values: InputValues, *, timeout_s: float | None = None) -> Receipt:
        """Replaces the device's input. An invalid one raises RefusedError.

        Returns "stored" if no acknowledgment arrives within `timeout_s`, whose default suffices in an ordinary
        cycle. With 0, it waits only for the local write. An agent that has lost its disk raises RefusedError with the
        code `disk_unconfirmed` in place of "stored"; submit again then.
        """
        # JSON has no NaN. The agent refuses null with a message that names the field and its limits.
        numbers = {name: convert_to_float(name, value) for name, value in flatten_input(values).items()}
        body = {name: number if math.isfinite(number) else None for name, number in numbers.items()}
        return self._submit_value("POST", "/v1/input", body, timeout_s)

    def delete_input(self, *, timeout_s: float | None = None) -> Receipt:
        """Withdraws the device's input, so that it does not contribute until its next one."""
        return self._submit_value("DELETE", "/v1/input", None, timeout_s)

    def _list_signing_options(
        self, command: dict[str, object], operator_key_path: str | Path, timeout_s: float | None
    ) -> list[str]:
        """Returns the options that sign `command` as the successor of the decided value.

        It waits for the decision of a pending command. If the mesh does not decide that one, `command` replaces it.
        """
        name, start_s = command.get("name"), time.monotonic()
        while True:
            status = self.get_status()
            version = (
                status.parameter_versions.get(name, 0) if isinstance(name, str) else status.suspension_version
            )
            pending = next((other for other in status.pending_commands if other.get("name") == name), {})
            has_rival = bool(pending) and pending | command != pending
            elapsed_s = time.monotonic() - start_s
            # A round that is under way would decide the pending command, and refuse its correction.
            is_deciding = status.is_in_contact and not status.is_log_stalled
            is_stalled = elapsed_s >= max(
                status.acknowledgment_timeout_s if is_deciding else 0.0, MIN_DECISION_TIMEOUT_S
            )
            if status.log_id is not None and version is not None and (is_stalled or not has_rival):
                return [
                    "--sign-only",
                    f"--key={operator_key_path}",
                    f"--after-version={version}",
                    f"--log-id={status.log_id}",
                    f"--revision={pending.get('revision', 0) + has_rival}",
                ]
            limit_s = status.acknowledgment_timeout_s if timeout_s is None else timeout_s
            if elapsed_s >= max(limit_s, MIN_DECISION_TIMEOUT_S):
                if status.log_id is None:
                    raise RefusedError(
                        "the agent knows no log yet; run `nexmoor start`", 503, "not_started", None
                    )
                message = (
                    f"the agent holds an undecided command for {name or 'the suspension list'}, or awaits the first "
                    "decision of its manifest, so nothing was submitted; try again once its answers are current"
                )
                raise RefusedError(message, 409, "command_pending", None)
            time.sleep(POLL_INTERVAL_S)

    def set_parameter(
        self, name: str, value: float | None, operator_key_path: str | Path, *, timeout_s: float | None = None
    ) -> Receipt:
        """Replaces the decided value of a parameter for the whole mesh. With None, the workflow's default applies.

        The operator's key is not sent. If a round changes that value in the meantime, RefusedError is raised.
        """
        number = None if value is None else convert_to_float(name, value)
        options = self._list_signing_options({"name": name, "value": number}, operator_key_path, timeout_s)
        assignment = [f"--default={name}"] if number is None else ["--", f"{name}={number}"]
        body = run_command("set-parameter", *options, *assignment)
        return self._submit_value("POST", "/v1/parameters", body, timeout_s)

    def set_suspension(
        self, devices: Iterable[DeviceName], operator_key_path: str | Path, *, timeout_s: float | None = None
    ) -> Receipt:
        """Replaces the complete list of suspended devices, as `set_parameter` replaces a parameter.

        An item `DEVICE:FIELD` ignores only that input: the device submits the mean in place of its readings.
        """
        if isinstance(devices, str):
            raise InvalidValueError(f"devices is the string {devices!r}; expected a list of names")
        names = list(devices)
        known_names = {
            str(device["name"]) for device in self._transport.request_json("GET", "/v1/mesh")["devices"]
        }
        for name in names:
            if str(name) not in known_names and str(name).rpartition(":")[0] not in known_names:
                raise InvalidValueError(f"the mesh has no device named {name!r}")
        options = self._list_signing_options({"devices": names}, operator_key_path, timeout_s)
        if names:
            body = run_command("suspend", "--replace", *options, "--", *map(str, names))
        else:
            body = run_command("resume", "--all", *options)
        return self._submit_value("POST", "/v1/suspension", body, timeout_s)

    def update_manifest(self, path: str | Path) -> float | None:
        """Hands a newer manifest.bin to the agent, which stores it and spreads it to the mesh.

        Returns the seconds until the mesh switches, or None if the agent already runs that version.
        """
        reply = self._transport.request_json("PUT", "/v1/manifest", encode_value(Path(path).read_bytes()))
        activation_in_s: float | None = reply["activation_in_s"]
        return activation_in_s

    def list_answers(self) -> dict[str, Answer]:
        """Returns the current answer of each stage, by name."""
        documents = self._transport.request_json("GET", "/v1/answers")["answers"]
        return {document["stage"]: Answer.from_json(document) for document in documents}

    def get_answer(self, stage: str) -> Answer:
        """Returns the current answer of `stage`, settled or partial."""
        return Answer.from_json(self._transport.request_json("GET", format_path("answers", stage)))

    def wait_for_answer(
        self, stage: str, *, timeout_s: float = 60.0, fresh: bool = False, min_round: int = 0
    ) -> Answer:
        """Returns a settled answer of `stage`, or raises WaitTimeoutError.

        With `fresh`, it starts a round and accepts only one that provably began after this call.
        """
        query = urlencode(
            {"timeout_s": timeout_s, "fresh": "true" if fresh else "false", "min_round": min_round}
        )
        path = f"{format_path('answers', stage)}/wait?{query}"
        return Answer.from_json(self._transport.request_json("POST", path, wait_s=timeout_s))

    def get_binding_answer(self, stage: str) -> Answer:
        """Returns the answer of `stage` in this cycle's binding round. It is partial while that is unknown."""
        return Answer.from_json(self._transport.request_json("GET", format_path("binding", stage)))

    def wait_for_binding_answer(self, stage: str, *, timeout_s: float = 60.0, min_cycle: int = 0) -> Answer:
        """Returns the settled answer of `stage` in the current cycle's binding round, or raises WaitTimeoutError."""
        query = urlencode({"timeout_s": timeout_s, "min_cycle": min_cycle})
        path = f"{format_path('binding', stage)}/wait?{query}"
        return Answer.from_json(self._transport.request_json("POST", path, wait_s=timeout_s))

    def claim_cycle(self, claim_id: str, *, cycle: int | None = None, timeout_s: float = 30.0) -> Grant:
        """Waits for the binding allocation of `cycle`, by default the current one, and claims it.

        Use a new random `claim_id` for each delivery, and the same one to retry after NoReplyError. Raises
        WaitTimeoutError without a settled allocation, and RefusedError with the status 409 if this caller must not
        deliver the cycle, as when another `claim_id` has it.
        """
        body = encode_value({"claim_id": claim_id} | ({} if cycle is None else {"cycle": cycle}))
        path = f"/v1/claims?{urlencode({'timeout_s': timeout_s})}"
        return Grant.from_json(self._transport.request_json("POST", path, body, wait_s=timeout_s))

    def report_delivery(
        self,
        claim_id: str,
        delivered: float,
        *,
        cycle: int | None = None,
        age_s: float | None = None,
        timeout_s: float = 0.0,
    ) -> DeliveryReceipt:
        """Reports the final volume of `claim_id`, which the ledger bills. Repeating the call is harmless.

        Pass the grant's `cycle`. For water without a grant, pass a new `claim_id`, and `age_s`, the time since
        the delivery. The call waits up to `timeout_s` until the receipt `is_replicated`.
        """
        fields = {"claim_id": claim_id, "delivered": delivered, "cycle": cycle, "age_s": age_s}
        body = encode_value({name: value for name, value in fields.items() if value is not None})
        path = f"/v1/deliveries?{urlencode({'timeout_s': timeout_s})}" if timeout_s else "/v1/deliveries"
        return DeliveryReceipt.from_json(self._transport.request_json("POST", path, body, wait_s=timeout_s))

    def stream_answers(self) -> Generator[Answer, None, None]:
        """Yields the current answer of each stage, and then each change. A slow reader skips some."""
        for document in self._transport.stream_events("/v1/stream"):
            yield Answer.from_json(document)

    def publish_value(self, tag: str, value: object) -> Version | None:
        """Replaces the value of this device's `tag` by bytes, an array or any JSON value.

        Returns None while the agent is catching up after a start, which delays the publication.
        """
        reply = self._transport.request_json("PUT", format_path("tags", tag), encode_value(value))
        return Version(**reply["version"]) if reply["version"] else None

    def list_tags(self) -> list[str]:
        """Returns the tags that this device publishes. A restart of the agent erases them."""
        return [entry["tag"] for entry in self._transport.request_json("GET", "/v1/tags")["tags"]]

    def delete_tag(self, tag: str) -> None:
        """Stops publishing `tag`."""
        self._transport.request_json("DELETE", format_path("tags", tag))

    def read_value(
        self, publisher: DeviceName, tag: str, *, after: Version | None = None, timeout_s: float = 60.0
    ) -> Delivery | None:
        """Returns the newest value of any device's `tag` once it is above `after`, or None after `timeout_s`."""
        options = {"after": f"{after.incarnation}.{after.sequence}"} if after else {}
        query = urlencode({"timeout_s": timeout_s, **options})
        path = f"{format_path('devices', publisher, 'tags', tag)}?{query}"
        try:
            return Delivery.from_json(self._transport.request_json("GET", path, wait_s=timeout_s))
        except RefusedError as error:
            if error.code == "wait_timeout":
                return None
            raise

    def subscribe_to_tag(
        self, publisher: DeviceName, tag: str, *, after: Version | None = None
    ) -> Generator[Delivery, None, None]:
        """Yields values with increasing versions. Each is the newest when it is requested, so none queue."""
        while True:
            if delivery := self.read_value(publisher, tag, after=after):
                after = delivery.version
                yield delivery

    def get_status(self) -> Status:
        """Returns the agent's state and diagnosis."""
        return Status.from_json(self._transport.request_json("GET", "/v1/status"))

    def get_mesh_id(self) -> str:
        """Returns the mesh's public recovery key in hexadecimal digits, which no fleet change alters."""
        return str(self._transport.request_json("GET", "/v1/archive")["recovery_key"])

    def get_schedule(self) -> Schedule:
        """Returns the workflow's schedule."""
        return Schedule.from_json(self._transport.request_json("GET", "/v1/workflow"))


def format_path(*segments: str | int) -> str:
    return "/v1/" + "/".join(quote(str(segment), safe="") for segment in segments)
