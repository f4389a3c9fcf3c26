import dataclasses
import subprocess

import networkx
import numpy
import pytest

import nexmoor
from nexmoor.binary import find_binary


def wait_for_shares(mesh):
    first = mesh.agents[0].wait_for_answer("allocation", fresh=True)
    return [
        agent.wait_for_answer("allocation", min_round=first.round).value for agent in mesh.agents.values()
    ]


def test_caps_change_like_the_quota_and_an_infeasible_cap_names_its_device():
    graph = networkx.complete_graph(4)
    networkx.set_node_attributes(graph, {0: "Mill", 1: "Mill", 2: "Ford", 3: "-"}, "farm")
    networkx.set_node_attributes(graph, dict.fromkeys([0, 1, 2], "North") | {3: "-"}, "canal")
    settings = {"input_window": "0s", "min_round_interval": "50ms", "rounds_per_device": 1000}
    settings["allocation.on_shortage"] = "infeasible"
    deployment = nexmoor.Deployment.from_irrigation(graph, numpy.eye(4), [20] * 4, settings=settings)
    caps = {"caps.csv": b"group_by,group,cap_m3\nfarm,Mill,4\nfarm,Ford,none\ncanal,North,9\n"}
    reading = {"moisture": 0.25, "priority": 1, "min_m3": 0, "max_m3": 20}

    with nexmoor.LocalMesh(dataclasses.replace(deployment, files={**deployment.files, **caps})) as mesh:
        mesh.set_parameter("quota_m3", 17)
        for agent in mesh.agents.values():
            agent.submit_input(reading)
        assert wait_for_shares(mesh) == pytest.approx([2, 2, 5, 8])
        mesh.set_parameter("cap_farm_mill", 1)
        assert wait_for_shares(mesh) == pytest.approx([0.5, 0.5, 8, 8])

        mesh.agents[1].submit_input(reading | {"min_m3": 500, "max_m3": 600})
        observer = mesh.agents[3]
        answer = next(answer for answer in observer.stream_answers() if answer.reason == "infeasible")
        assert answer.detail.endswith("above cap_farm_mill = 1; they fit without device 1 (minimum 500)")
        for subcommand in ["answer", "status"]:
            command = [find_binary(), subcommand, "--agent", observer.address]
            assert (
                answer.detail in subprocess.run(command, check=False, capture_output=True, text=True).stdout
            )
