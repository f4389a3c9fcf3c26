"""Runs an update rule written in Python over an agent's pubsub.

The runtime does not check such a rule, so its values have no label and no error bound.
"""

import dataclasses
import sys
import time
from collections.abc import Callable, Generator, Iterable, Mapping
from typing import TypeVar

from .agent import Agent
from .documents import Delivery, DeviceName
from .transport import encode_value

Value = TypeVar("Value")


def convert_delivery(delivery: Delivery, own_value: object) -> Delivery:
    """Returns `delivery` with its list as a NumPy array, if `own_value` is one."""
    numpy = sys.modules.get("numpy")
    if numpy and isinstance(own_value, numpy.ndarray) and isinstance(delivery.value, list):
        return dataclasses.replace(delivery, value=numpy.asarray(delivery.value))
    return delivery


def iterate_update_rule(
    agent: Agent,
    tag: str,
    initial_value: Value,
    update: Callable[[Value, Mapping[DeviceName, Delivery]], Value],
    *,
    peers: Iterable[DeviceName] | None = None,
    interval_s: float = 0.1,
) -> Generator[Value, None, None]:
    """Publishes and yields `initial_value`, and then each result of `update(value, newest_peer_values)`.

    No step waits for a peer: the mapping lacks those that have not been heard, and may repeat a delivery.
    `peers` defaults to the radio neighbors. `interval_s` is the pause between steps.
    If `initial_value` is a NumPy array, so is each list that a peer publishes.
    """
    peers = [neighbor.device for neighbor in agent.get_status().neighbors] if peers is None else list(peers)
    value = initial_value
    deliveries: dict[DeviceName, Delivery] = {}
    published_content = None
    while True:
        # Comparing encodings also detects an `update` that changed a list in place.
        content = encode_value(value)
        if content != published_content:
            agent.publish_value(tag, value)
            published_content = content
        yield value
        time.sleep(interval_s)
        for peer in peers:
            previous = deliveries.get(peer)
            delivery = agent.read_value(peer, tag, timeout_s=0)
            if delivery and (previous is None or delivery.version >= previous.version):
                deliveries[peer] = convert_delivery(delivery, initial_value)
        value = update(value, dict(deliveries))
