import time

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
