"""Verified averages, optimizations and linear solves on a radio mesh with no coordinator.

`Agent` is the client of one device's agent. `LocalMesh` and `simulate` run a `Deployment` on this machine.
"""

from .agent import Agent
from .deployment import Deployment
from .documents import (
    Answer,
    Delivery,
    DeliveryReceipt,
    DeviceName,
    Grant,
    Neighbor,
    Problem,
    Receipt,
    Schedule,
    Status,
    Version,
)
from .errors import (
    CommandError,
    InvalidValueError,
    NexmoorError,
    NoReplyError,
    RefusedError,
    WaitTimeoutError,
)
from .local_mesh import LocalMesh
from .simulation import SimulatedAnswer, SimulationResult, simulate
from .update_rule import iterate_update_rule

__all__ = [
    "Agent",
    "Answer",
    "CommandError",
    "Delivery",
    "DeliveryReceipt",
    "Deployment",
    "DeviceName",
    "Grant",
    "InvalidValueError",
    "LocalMesh",
    "Neighbor",
    "NexmoorError",
    "NoReplyError",
    "Problem",
    "Receipt",
    "RefusedError",
    "Schedule",
    "SimulatedAnswer",
    "SimulationResult",
    "Status",
    "Version",
    "WaitTimeoutError",
    "iterate_update_rule",
    "simulate",
]
