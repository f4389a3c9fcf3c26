import time
from dataclasses import dataclass
from types import SimpleNamespace

import pytest

import nexmoor

FIRST, SECOND = (0, 0), (0, 1)


def start_rule(agent, peer, interval_s):
    """Returns a rule whose value is constant, and the deliveries of its latest step."""
    latest = {}

    def update(value, deliveries):
        latest.clear()
        latest.update(deliveries)
        return value

    return nexmoor.iterate_update_rule(agent, "level", 1, update, peers=[peer], interval_s=interval_s), latest


def test_an_unchanged_value_is_published_again_after_a_restart_of_the_agent(mesh):
    rule, _ = start_rule(mesh.agents[FIRST], str(SECOND), 0)
    next(rule)
    mesh.kill_agent(FIRST)
    mesh.start_agent(FIRST)
    next(rule)
    assert mesh.agents[FIRST].read_value(str(FIRST), "level", timeout_s=20).value == 1


def test_a_repeated_delivery_ages_after_a_restart_of_the_agent(mesh):
    mesh.agents[SECOND].publish_value("level", 7)
    assert mesh.agents[FIRST].read_value(str(SECOND), "level")
    publication_s = time.monotonic()
    rule, latest = start_rule(mesh.agents[FIRST], str(SECOND), 0)
    next(rule), next(rule)
    first_age_s = latest[str(SECOND)].age_s
    mesh.kill_agent(SECOND)
    mesh.kill_agent(FIRST)
    mesh.start_agent(FIRST)
    time.sleep(first_age_s + 0.1)
    minimum_age_s = time.monotonic() - publication_s
    next(rule)
    assert latest[str(SECOND)].age_s >= minimum_age_s


def test_a_step_after_a_pause_longer_than_a_subscription_has_the_newest_value(mesh):
    rule, latest = start_rule(mesh.agents[FIRST], str(SECOND), 0)
    next(rule), next(rule)
    time.sleep(31)
    mesh.agents[SECOND].publish_value("level", 7)
    time.sleep(3)
    next(rule)
    assert latest[str(SECOND)].value == 7


class ChangingAgent:
    """Replies like an agent whose neighbors are all devices of a fleet that the test changes."""

    def __init__(self, devices):
        self.devices, self.manifest_version, self.silent_devices = devices, 1, []

    def get_status(self):
        neighbors = [SimpleNamespace(device=device) for device in self.devices]
        return SimpleNamespace(neighbors=neighbors, manifest_version=self.manifest_version)

    def list_tags(self):
        return ["level"]

    def publish_value(self, tag, value):
        pass

    def read_value(self, peer, tag, timeout_s):
        if peer not in self.devices:
            raise nexmoor.RefusedError(f"the mesh has no device named {peer}", 404, "unknown_device", None)
        return None if peer in self.silent_devices else PeerDelivery()


@dataclass
class PeerDelivery:
    value: int = 1
    version: int = 1
    age_s: float = 0.0


@pytest.mark.parametrize(("peers", "expected"), [(None, ["added", "kept"]), (["kept", "retired"], ["kept"])])
def test_a_rule_follows_a_fleet_change(peers, expected):
    agent = ChangingAgent(["kept", "retired"])
    rule = nexmoor.iterate_update_rule(
        agent, "level", [], lambda _, deliveries: sorted(deliveries), peers=peers, interval_s=0
    )
    assert [next(rule), next(rule)] == [[], ["kept", "retired"]]
    agent.devices = ["kept", "added"]
    assert next(rule) == expected


@pytest.mark.parametrize("peers", [None, ["kept", "replaced"]])
def test_a_rule_drops_the_value_of_a_replaced_device(peers):
    agent = ChangingAgent(["kept", "replaced"])
    rule = nexmoor.iterate_update_rule(
        agent, "level", [], lambda _, deliveries: sorted(deliveries), peers=peers, interval_s=0
    )
    assert [next(rule), next(rule)] == [[], ["kept", "replaced"]]
    agent.manifest_version, agent.silent_devices = 2, ["replaced"]
    assert next(rule) == ["kept"]


def test_a_rule_refuses_a_peer_that_the_mesh_never_had():
    rule, _ = start_rule(ChangingAgent(["kept"]), "misspelled", 0)
    with pytest.raises(nexmoor.RefusedError, match="misspelled"):
        next(rule), next(rule)
