import itertools
import subprocess
import sys
from contextlib import closing

import numpy
import pytest

import nexmoor

FIRST, LAST = (0, 0), (1, 2)


@pytest.mark.parametrize("value", [{"open": True, "name": "Küste"}, None, 0.1, b"\x00\xff", b""])
def test_a_value_crosses_hops_unchanged(mesh, value):
    mesh.agents[FIRST].publish_value("valve", value)
    delivery = mesh.agents[LAST].read_value(str(FIRST), "valve")
    assert (delivery.publisher, delivery.tag, delivery.value) == (str(FIRST), "valve", value)
    assert mesh.agents[LAST].read_value(str(FIRST), "valve", after=delivery.version, timeout_s=0.05) is None


def test_a_subscriber_sees_increasing_versions_across_a_restart_of_the_publisher(mesh):
    publisher, versions = mesh.agents[FIRST], []
    with closing(mesh.agents[LAST].subscribe_to_tag(str(FIRST), "count")) as deliveries:
        for start in (0, 100):
            for count in range(start, start + 100):
                publisher.publish_value("count", count)
            for delivery in deliveries:
                versions.append(delivery.version)
                if delivery.value == start + 99:
                    break
            mesh.kill_agent(FIRST)
            mesh.start_agent(FIRST)
    assert all(older < newer for older, newer in itertools.pairwise(versions))
    assert versions[0].incarnation < versions[-1].incarnation


def test_invalid_publications_and_reads_are_refused(mesh):
    agent = mesh.agents[FIRST]
    for function, code in [
        (lambda: agent.publish_value("a/b", 1), "invalid_tag"),
        (lambda: agent.publish_value("large", bytes(4097)), "value_too_large"),
        (lambda: agent.read_value("nobody", "valve"), "unknown_device"),
        (lambda: agent.delete_tag("unpublished"), "unknown_tag"),
    ]:
        with pytest.raises(nexmoor.RefusedError) as caught:
            function()
        assert caught.value.code == code
    with pytest.raises(ValueError, match="not JSON compliant"):
        agent.publish_value("valve", float("nan"))


def test_jacobi_as_an_update_rule_converges_to_the_central_solution(irrigation, mesh):
    matrix, constant = irrigation.aquifer.toarray(), irrigation.recharge
    indexes = {str(node): index for index, node in enumerate(irrigation.graph)}

    def start_rule(row, agent):
        def update(_, deliveries):
            coupling = sum(matrix[row, indexes[peer]] * entry.value for peer, entry in deliveries.items())
            return (constant[row] - coupling) / matrix[row, row]

        return nexmoor.iterate_update_rule(agent, "x", 0.0, update, interval_s=0)

    rules = [start_rule(row, agent) for row, agent in enumerate(mesh.agents.values())]
    expected = numpy.linalg.solve(matrix, constant)
    steps = itertools.islice(zip(*rules, strict=True), 5000)
    assert any(numpy.allclose(values, expected, rtol=1e-6, atol=0) for values in steps)


def test_numpy_values_arrive_as_json(mesh):
    value = {"matrix": numpy.eye(2), "count": numpy.int64(3), "flags": [numpy.True_, numpy.float32(0.5)]}
    mesh.agents[FIRST].publish_value("arrays", value)
    expected = {"matrix": [[1, 0], [0, 1]], "count": 3, "flags": [True, 0.5]}
    assert mesh.agents[LAST].read_value(str(FIRST), "arrays").value == expected


def test_an_update_rule_on_arrays_receives_arrays(mesh):
    def update(value, deliveries):
        for delivery in deliveries.values():
            value = delivery.value.clip(min=value)
        return value

    rows = zip(mesh.agents.values(), numpy.eye(len(mesh.agents)), strict=True)
    rules = [nexmoor.iterate_update_rule(agent, "seen", row, update, interval_s=0) for agent, row in rows]
    assert any(numpy.all(values) for values in itertools.islice(zip(*rules, strict=True), 5000))


def test_importing_the_package_does_not_import_numpy():
    subprocess.run(
        [sys.executable, "-c", "import nexmoor, sys; assert 'numpy' not in sys.modules"], check=True
    )
