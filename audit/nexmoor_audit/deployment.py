"""A seeded mesh, aquifer and workflow, and the files that describe them to `nexmoor plan`.

The workflow is the irrigation workflow plus the stage `serials`. Each input carries a code of its serial number in its
device's own bits of a summed field, so a settled sum names the input that each device contributed.
"""

import math
import random
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from pathlib import Path

FIELD_BITS = 50
CODE_BITS = 5
BUSY_DEVICE_COUNT = 2
STAGES = ("serials", "mean_moisture", "allocation", "groundwater")
#: The period and the input window. The short schedule puts a binding round into most faults.
DEFAULT_SCHEDULE_S = (300, 20)
SHORT_SCHEDULE_S = (30, 3)
DEFAULT_REGION_SIZE = 400
DEFAULT_SHARD_SIZE = 80
FARMS = ("north", "middle", "south")
QUORUM = 2 / 3
ROUNDS_PER_VERSION = 10**9
PHYSICAL_LIMITS = {"moisture": (0, 1), "priority": (0.001, 1000), "min_m3": (0, 10000), "max_m3": (0, 10000)}


@dataclass(frozen=True)
class Plan:
    """What can differ between two versions of the manifest."""

    #: The devices of this version, in the order of nodes.csv.
    members: list[int]
    recharge: list[float]
    solver_method: str = "auto"
    #: The most devices in a region.
    region_limit: int = DEFAULT_REGION_SIZE
    shard_size: int = DEFAULT_SHARD_SIZE
    ramp_width: float = 0.2
    #: By how many positions the order of the input fields is rotated.
    field_rotation: int = 0
    #: For each device that was ever replaced, the first serial of its current hardware.
    first_serials: dict[int, int] = field(default_factory=dict)


@dataclass
class Deployment:
    """`neighbors` and `matrix` cover every device of any version. `plans[v - 1]` is version v."""

    neighbors: list[list[int]]
    matrix: list[list[float]]
    plans: list[Plan]
    #: The devices whose clients submit bursts.
    busy_devices: list[int]
    schedule_s: tuple[int, int]
    #: The total water of each farm that has a limit. With any, the planner adds the stage `balance`.
    allotments: dict[str, float] = field(default_factory=dict)

    def get_farm(self, device: int) -> str:
        return FARMS[device * len(FARMS) // len(self.devices)]

    @property
    def members(self) -> list[int]:
        """The devices of the newest version."""
        return self.plans[-1].members

    def get_plan(self, round_number: int) -> Plan:
        return self.plans[round_number // ROUNDS_PER_VERSION]

    def list_nonmembers(self, plan: Plan) -> set[int]:
        return set(self.devices) - set(plan.members)

    @property
    def devices(self) -> range:
        return range(len(self.neighbors))

    def locate_code(self, device: int) -> tuple[int, int, int]:
        """Returns the field index, the shift and the mask of the code of `device`."""
        if device in self.busy_devices:
            bit_count = FIELD_BITS // BUSY_DEVICE_COUNT
            return 0, bit_count * self.busy_devices.index(device), (1 << bit_count) - 1
        field_index, shift = divmod(device * CODE_BITS, FIELD_BITS)
        return field_index + 1, shift, (1 << CODE_BITS) - 1

    def list_serial_fields(self) -> list[str]:
        return [
            f"serial_{index}" for index in range(1 + math.ceil(len(self.devices) * CODE_BITS / FIELD_BITS))
        ]

    def compute_code(self, device: int, serial: int) -> int:
        """Codes repeat, and 0 stands for no input."""
        return serial % self.locate_code(device)[2] + 1

    def encode_serial(self, device: int, serial: int) -> dict[str, float]:
        field_index, shift, _ = self.locate_code(device)
        fields = dict.fromkeys(self.list_serial_fields(), 0.0)
        return fields | {f"serial_{field_index}": float(self.compute_code(device, serial) << shift)}

    def decode_codes(self, sums: Sequence[float]) -> list[int]:
        """Returns the code that each device contributed."""
        return [
            int(sums[index]) >> shift & mask for index, shift, mask in map(self.locate_code, self.devices)
        ]

    def list_reachable(self, origin: int, removed: Collection[int] = ()) -> list[int]:
        """Returns the devices connected to `origin` without `removed`, in breadth-first order."""
        order = [origin]
        for device in order:
            order += [
                other for other in self.neighbors[device] if other not in order and other not in removed
            ]
        return order

    def is_connected_without(self, removed: Collection[int]) -> bool:
        """Returns whether the newest version is connected without `removed`."""
        removed = {*removed, *self.list_nonmembers(self.plans[-1])}
        remaining = [device for device in self.devices if device not in removed]
        return bool(remaining) and len(self.list_reachable(remaining[0], removed)) == len(remaining)

    def write_files(self, directory: Path, ports: Sequence[int] = ()) -> None:
        """Writes the planner's input files for the newest version. With `ports`, nodes.csv has addresses."""
        members, recharge = self.members, self.plans[-1].recharge
        addresses = [f"{device},127.0.0.1:{ports[device]}" for device in members if ports]
        links = [f"{a},{b},0.1,10" for a in members for b in self.neighbors[a] if a < b and b in members]
        entries = [
            f"{row + 1} {column + 1} {value!r}"
            for row, a in enumerate(members)
            for column, b in enumerate(members)
            if (value := self.matrix[a][b])
        ]
        size = f"{len(members)} {len(members)} {len(entries)}"
        files = {
            "nodes.csv": ["node_id,address", *addresses] if ports else ["node_id", *map(str, members)],
            "links.csv": ["node_a,node_b,loss,delay_ms", *links],
            "aquifer.mtx": ["%%MatrixMarket matrix coordinate real general", size, *entries],
            "recharge.csv": [
                "node_id,recharge",
                *(f"{device},{recharge[device]!r}" for device in members),
            ],
            "workflow.toml": [self.format_workflow()],
        }
        if self.allotments:
            farms = ["farm", *map(self.get_farm, members)]
            files["nodes.csv"] = [
                f"{row},{farm}" for row, farm in zip(files["nodes.csv"], farms, strict=True)
            ]
            limits = {farm: f"{allotment!r},never" for farm, allotment in self.allotments.items()}
            rows = [f"farm,{farm},none,{limits.get(farm, 'none,')}" for farm in FARMS]
            files["caps.csv"] = ["group_by,group,cap_m3,allotment_m3,resets", *rows]
        directory.mkdir(parents=True, exist_ok=True)
        for name, lines in files.items():
            (directory / name).write_text("\n".join(lines) + "\n")

    def format_workflow(self) -> str:
        serial_limits = dict.fromkeys(self.list_serial_fields(), (0, 1 << FIELD_BITS))
        plan, limits = self.plans[-1], list((PHYSICAL_LIMITS | serial_limits).items())
        inputs = "".join(
            f'[[input]]\nname = "{name}"\nminimum = {minimum}\nmaximum = {maximum}\n'
            + ('at_most = "max_m3"\n' if name == "min_m3" else "")
            for name, (minimum, maximum) in limits[plan.field_rotation :] + limits[: plan.field_rotation]
        )
        # The planner divides region_size by the number of fields, which the serials inflate.
        return f"""
period = "{self.schedule_s[0]}s"
input_window = "{self.schedule_s[1]}s"
region_size = {math.ceil(plan.region_limit * len(limits) / 4)}
shard_size = {plan.shard_size}
{inputs}
[[parameter]]
name = "quota_m3"
minimum = 0
[[stage]]
name = "serials"
processor = "sum"
field = {self.list_serial_fields()}
[[stage]]
name = "mean_moisture"
processor = "mean"
field = "moisture"
[[stage]]
name = "allocation"
processor = "allocation"
upstream = ["mean_moisture"]
quota = "quota_m3"
weight = "priority"
minimum = "min_m3"
maximum = "max_m3"
level = "moisture"
ramp_width = {plan.ramp_width}
[[stage]]
name = "groundwater"
processor = "linear_solve"
upstream = ["allocation"]
matrix = {{ matrix_file = "aquifer.mtx" }}
constant = {{ vector_file = "recharge.csv", column = "recharge" }}
wells = false
upstream_scale = -1
method = "{plan.solver_method}"
"""


def generate_deployment(
    generator: random.Random, device_count: int, schedule_s: tuple[int, int]
) -> Deployment:
    """Returns a grid with random diagonals, and a nonsymmetric aquifer that also couples distant rows."""
    width = math.isqrt(device_count)
    neighbors: list[list[int]] = [[] for _ in range(device_count)]
    for device in range(device_count):
        offsets = [width]
        if (device + 1) % width:
            offsets += [1, width + 1] if generator.random() < 0.4 else [1]
        for other in (device + offset for offset in offsets if device + offset < device_count):
            neighbors[device].append(other)
            neighbors[other].append(device)
    matrix = [[0.0] * device_count for _ in range(device_count)]
    for device, row in enumerate(matrix):
        distant = [generator.randrange(device_count)] if generator.random() < 0.15 else []
        for other in sorted({*neighbors[device], *distant} - {device}):
            row[other] = -generator.uniform(0.2, 2)
        row[device] = -sum(row) * generator.uniform(1.2, 1.5)
    plan = Plan(list(range(device_count)), [generator.uniform(0, 8) for _ in range(device_count)])
    busy_devices = generator.sample(range(device_count // 2), BUSY_DEVICE_COUNT)
    return Deployment(neighbors, matrix, [plan], busy_devices, schedule_s)
