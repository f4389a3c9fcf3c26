"""The documents of the agent's HTTP API, as immutable objects. docs/reference/api.md describes each field."""

import base64
from dataclasses import dataclass, field, fields
from typing import Any, Literal, NamedTuple, Self

DeviceName = int | str
"""A device's name. A canonical integer such as 17 is an int."""

Receipt = Literal["acknowledged", "stored"]
"""A stored submission is durable too, and counts from the next round that reaches the device."""

INCARNATION_OFFSET = 2**52
"""A boot's incarnation is this plus the round in which it caught up."""


def select_fields(document_type: type[Any], document: dict[str, Any]) -> dict[str, Any]:
    """Returns the entries of `document` that are fields of the dataclass `document_type`."""
    return {member.name: document[member.name] for member in fields(document_type)}


class Version(NamedTuple):
    """Versions of one input, or of one publisher and tag, strictly increase in the order of tuples."""

    incarnation: int
    sequence: int


@dataclass(frozen=True)
class Answer:
    """One stage's answer at one device. Act on `value` only if `is_settled`."""

    stage: str
    label: Literal["settled", "partial"]
    reason: str | None
    explanation: str | None
    remedy: str | None
    detail: str | None
    value: float | list[float] | None
    groups: dict[str, float | list[float]]
    """The value of every group of devices, such as each farm's balance or mean."""
    error_bound: float | None
    head_tolerance_m: float | None
    round: int
    binding_cycle: int | None
    inputs_fixed_unix_s: int | None
    contributor_count: int
    counted_input: dict[str, float] | None
    """The input of this device that the round counts."""
    is_input_outdated: bool
    """Whether this device stores a submission that the round lacks. A binding answer then stays settled."""
    method: str | None
    excluded: list[DeviceName]
    missing: list[DeviceName]
    absent: list[DeviceName]
    suspended: list[DeviceName]
    dropped: list[DeviceName]
    """The devices whose latest inputs have expired, or are refused by the manifest."""
    parameters: dict[str, float | None]
    records_digest: str | None
    last_settled: Self | None

    @classmethod
    def from_json(cls, document: dict[str, Any]) -> Self:
        last_settled = document["last_settled"] and cls.from_json(document["last_settled"])
        return cls(**select_fields(cls, document | {"last_settled": last_settled}))

    @property
    def is_settled(self) -> bool:
        return self.label == "settled"

    def get_settled_scalar(self) -> float:
        """Returns `value`. Raises ValueError if the answer is partial, and TypeError for a vector."""
        if not self.is_settled:
            raise ValueError(f"stage {self.stage} is partial ({self.reason}): {self.explanation}")
        if not isinstance(self.value, float):
            raise TypeError(f"the value of stage {self.stage} is {self.value}; expected a scalar")
        return self.value


@dataclass(frozen=True)
class Grant:
    """The permission to deliver up to `granted` once, within `cycle`. It requires one report, even of 0."""

    claim_id: str
    stage: str
    cycle: int
    round: int
    allocated: float
    granted: float
    """At most `allocated`, and at most what the device's latest stored input allows."""
    valid_until_unix_s: float
    """The cycle's end, in the time of `Status.mesh_time_unix_s`."""
    valid_for_s: float
    """The rest of the cycle when the agent replied."""

    @classmethod
    def from_json(cls, document: dict[str, Any]) -> Self:
        return cls(**select_fields(cls, document))


@dataclass(frozen=True)
class DeliveryReceipt:
    """A report that the agent has stored durably. `granted` is None for water without a grant."""

    claim_id: str
    cycle: int
    delivered: float
    granted: float | None
    is_replicated: bool = field(default=False, compare=False)
    """Whether another device has stored it too. Until then, it is lost with this device's disk."""

    @classmethod
    def from_json(cls, document: dict[str, Any]) -> Self:
        return cls(**select_fields(cls, {"is_replicated": False} | document))


@dataclass(frozen=True)
class Neighbor:
    """One neighbor, as a device sees it."""

    device: DeviceName
    address: str | None
    is_responsive: bool
    is_caught: bool
    other_link_version: int | None
    round_trip_ms: float
    loss: float
    bits_per_second: int | None
    backoff_ms: float
    reduced_frame_bytes: int | None
    is_standby: bool


@dataclass(frozen=True)
class Problem:
    """One fault of a device or its links."""

    code: str
    explanation: str
    remedy: str


@dataclass(frozen=True)
class Status:
    """A snapshot of one agent."""

    device: DeviceName
    manifest_version: int
    log_id: str | None
    """The id of the mesh's log, or None until this device has learned of `nexmoor start`."""
    mesh_time_unix_s: float
    """The time by which the agent tells the cycle. Unlike the device's clock, it follows the other devices."""
    round: int
    is_catching_up: bool
    catch_up_round: int | None
    """The round in which this boot caught up, or None until then. No earlier boot knew that round."""
    is_in_contact: bool
    is_log_stalled: bool
    acknowledgment_timeout_s: float
    input: dict[str, float] | None
    input_age_s: float | None
    stored_version: Version | None
    acknowledged_version: Version | None
    parameters: dict[str, float]
    """The decided parameters that the operator has set."""
    parameter_versions: dict[str, int | None]
    """The round of each parameter's last change, or 0. It is None until the agent has a manifest's first decision."""
    unknown_parameters: list[str]
    """The parameters that the operator has yet to sign after an epoch."""
    suspension_version: int | None
    """The same version for the list of suspended devices."""
    is_suspension_unknown: bool
    pending_commands: list[dict[str, Any]]
    """The stored commands that the next round can take, each with `revision`, and `name` and `value` or `devices`."""
    refused_commands: list[dict[str, Any]]
    """The commands that this agent had stored, and that no round will take."""
    suspended: list[DeviceName]
    replicas: list[DeviceName]
    neighbors: list[Neighbor]
    problems: list[Problem]
    is_retiring: bool = False
    """Whether a stored manifest retires or replaces this device. The agent then exits for good."""

    @classmethod
    def from_json(cls, document: dict[str, Any]) -> Self:
        stored, acknowledged = document["stored_version"], document["acknowledged_version"]
        converted = {
            "is_retiring": document.get("is_retiring", False),
            "catch_up_round": None
            if document["is_catching_up"]
            else document["incarnation"] - INCARNATION_OFFSET,
            "parameter_versions": document["decided_parameter_versions"],
            "suspension_version": document["decided_suspension_version"],
            "is_suspension_unknown": document["decided_suspension"] is None,
            "stored_version": stored and Version(**stored),
            "acknowledged_version": acknowledged and Version(**acknowledged),
            "suspended": document["suspension"]["devices"] if document["suspension"] else [],
            "replicas": document["replicas"]["members"] if document["replicas"] else [],
            "parameters": {parameter["name"]: parameter["value"] for parameter in document["parameters"]},
            "neighbors": [Neighbor(**select_fields(Neighbor, entry)) for entry in document["neighbors"]],
            "problems": [Problem(**select_fields(Problem, entry)) for entry in document["problems"]],
        }
        return cls(**select_fields(cls, document | converted))


class ScheduleSegment(NamedTuple):
    """Cycles of one length. The last of them lasts until the next segment starts."""

    first_cycle: int
    start_unix_s: float
    period_s: float
    input_window_s: float


@dataclass(frozen=True)
class Schedule:
    """The cycles' numbers and times. A fleet change may add a segment, so read it again in every cycle."""

    period_s: float
    schedule_offset_s: float
    input_window_s: float
    segments: tuple[ScheduleSegment, ...] = ()
    """One for each period that the mesh has had. The last, which the other fields describe, may be in the future."""

    @classmethod
    def from_json(cls, document: dict[str, Any]) -> Self:
        segments = tuple(
            ScheduleSegment(*(entry[name] for name in ScheduleSegment._fields))
            for entry in document.get("segments", ())
        )
        return cls(**select_fields(cls, document | {"segments": segments}))

    def _list_segments(self) -> tuple[ScheduleSegment, ...]:
        offset_s = self.schedule_offset_s % self.period_s
        return self.segments or (ScheduleSegment(0, offset_s, self.period_s, self.input_window_s),)

    def get_cycle(self, unix_time_s: float) -> int:
        """Returns the number of the cycle that holds `unix_time_s`, as in `Answer.binding_cycle`."""
        segment, *later = self._list_segments()
        while later and later[0].start_unix_s <= unix_time_s:
            segment = later.pop(0)
        cycle = segment.first_cycle + int((unix_time_s - segment.start_unix_s) // segment.period_s)
        return min(cycle, later[0].first_cycle - 1) if later else cycle

    def get_cycle_start(self, cycle: int) -> float:
        """Returns the Unix time at which `cycle` starts."""
        segment, *later = self._list_segments()
        while later and later[0].first_cycle <= cycle:
            segment = later.pop(0)
        return segment.start_unix_s + (cycle - segment.first_cycle) * segment.period_s

    def get_cycle_end(self, unix_time_s: float) -> float:
        """Returns the Unix time at which the cycle that holds `unix_time_s` ends."""
        return self.get_cycle_start(self.get_cycle(unix_time_s) + 1)


@dataclass(frozen=True)
class Delivery:
    """The newest value of a publisher's tag: decoded JSON, or bytes. It is at most `age_s` old."""

    publisher: DeviceName
    tag: str
    version: Version
    age_s: float
    value: Any

    @classmethod
    def from_json(cls, document: dict[str, Any]) -> Self:
        value = base64.b64decode(document["value"]) if document["encoding"] == "base64" else document["value"]
        return cls(
            **select_fields(cls, document | {"version": Version(**document["version"]), "value": value})
        )
