"""Runs an update rule written in Python over an agent's pubsub.

The runtime does not check such a rule, so its values have no label and no error bound.
"""

import dataclasses
import sys
import threading
import time
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import TypeVar

from .agent import Agent
from .documents import Delivery, DeviceName, Status
from .errors import NexmoorError, RefusedError
from .transport import encode_value

Value = TypeVar("Value")

# A subscription expires 30 s after its latest read.
RENEWAL_INTERVAL_S = 10.0


def convert_delivery(delivery: Delivery, own_value: object) -> Delivery:
    """Returns `delivery` with its list as a NumPy array, if `own_value` is one."""
    numpy = sys.modules.get("numpy")
    if numpy and isinstance(own_value, numpy.ndarray) and isinstance(delivery.value, list):
        return dataclasses.replace(delivery, value=numpy.asarray(delivery.value))
    return delivery


def list_neighbors(status: Status) -> list[DeviceName]:
    return [neighbor.device for neighbor in status.neighbors]


@contextmanager
def keep_subscriptions(agent: Agent, peers: list[DeviceName], tag: str) -> Iterator[None]:
    """Subscribes to `tag` at each of `peers`, and renews that in a thread, however long the caller pauses."""
    is_closed = threading.Event()

    def renew_subscriptions() -> None:
        while not is_closed.is_set():
            for peer in peers.copy():
                # The next step raises any error that lasts.
                with suppress(NexmoorError):
                    agent.read_value(peer, tag, timeout_s=0)
            is_closed.wait(RENEWAL_INTERVAL_S)

    threading.Thread(target=renew_subscriptions, daemon=True).start()
    try:
        yield
    finally:
        is_closed.set()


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
    `peers` defaults to the current radio neighbors, and the value of a retired or replaced one is dropped.
    `interval_s` is the pause between steps.
    If `initial_value` is a NumPy array, so is each list that a peer publishes.
    """
    follows_neighbors = peers is None
    status = agent.get_status()
    peers = list_neighbors(status) if peers is None else list(peers)
    may_be_retired = follows_neighbors
    value = initial_value
    # Each delivery, with the monotonic time before its request.
    received: dict[DeviceName, tuple[Delivery, float]] = {}
    published_content = None
    with keep_subscriptions(agent, peers, tag):
        while True:
            # Comparing encodings also detects an `update` that changed a list in place.
            content = encode_value(value)
            if content != published_content or tag not in agent.list_tags():
                agent.publish_value(tag, value)
                published_content = content
            yield value
            time.sleep(interval_s)
            previous_version, status = status.manifest_version, agent.get_status()
            if follows_neighbors:
                peers[:] = list_neighbors(status)
                received = {peer: entry for peer, entry in received.items() if peer in peers}
            for peer in peers:
                request_s = time.monotonic()
                try:
                    delivery = agent.read_value(peer, tag, timeout_s=0)
                except RefusedError as error:
                    if error.code != "unknown_device" or not may_be_retired:
                        raise
                    received.pop(peer, None)
                    continue
                # The agent drops the value of a device that a fleet change has replaced.
                if not delivery and status.manifest_version != previous_version:
                    received.pop(peer, None)
                if delivery and (peer not in received or delivery.version >= received[peer][0].version):
                    received[peer] = convert_delivery(delivery, initial_value), request_s
            now_s, may_be_retired = time.monotonic(), True
            deliveries = {
                peer: dataclasses.replace(delivery, age_s=delivery.age_s + now_s - request_s)
                for peer, (delivery, request_s) in received.items()
            }
            value = update(value, deliveries)
