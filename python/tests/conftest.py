from concurrent.futures import ThreadPoolExecutor

import networkx
import numpy
import pytest
import scipy

import nexmoor

FAST_SETTINGS = {
    "radio_profile": "unlimited",
    "weak_nodes": "settle_if_verified",
    "input_window": "0s",
    "min_round_interval": "50ms",
    "rounds_per_device": 1000,
}


def wait_for_first_binding_answer(mesh, node, stage, quota_m3):
    """Sets the first quota. The wait starts before that, since the command can return several cycles after its effect."""
    with ThreadPoolExecutor(1) as executor:
        answer = executor.submit(mesh.agents[node].wait_for_binding_answer, stage, timeout_s=120)
        mesh.set_parameter("quota_m3", quota_m3)
        return answer.result()


class Irrigation:
    """A problem on a 2 x 3 grid, and its central solution while the quota does not bind."""

    def __init__(self):
        self.graph = networkx.grid_2d_graph(2, 3)
        networkx.set_edge_attributes(self.graph, 2.0, "delay_ms")
        self.aquifer = networkx.laplacian_matrix(self.graph) + scipy.sparse.identity(6) / 3
        self.recharge = numpy.linspace(5, 6, 6)
        moisture = numpy.linspace(0.25, 0.4, 6)
        self.inputs = {
            node: {"moisture": value, "priority": 1, "min_m3": 0, "max_m3": 4}
            for node, value in zip(self.graph, moisture, strict=True)
        }
        allocation = 4 * numpy.clip(0.5 + (moisture.mean() - moisture) / 0.2, 0, 1)
        self.expected = {
            "mean_moisture": numpy.full(6, moisture.mean()),
            "allocation": allocation,
            "groundwater": numpy.linalg.solve(self.aquifer.toarray(), self.recharge - allocation),
        }

    def build_deployment(self, settings=None):
        return nexmoor.Deployment.from_irrigation(self.graph, self.aquifer, self.recharge, settings=settings)

    def start_mesh(self, **settings):
        return nexmoor.LocalMesh(self.build_deployment(FAST_SETTINGS | settings))


@pytest.fixture
def irrigation():
    return Irrigation()


@pytest.fixture
def mesh(irrigation):
    with irrigation.start_mesh() as mesh:
        assert mesh.set_parameter("quota_m3", 100) == "acknowledged"
        yield mesh
