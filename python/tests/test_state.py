"""State between cycles on real agents, against a central time-stepping solver.

NEXMOOR_TRIAL_CYCLES and NEXMOOR_TRIAL_SEED lengthen and vary the trial.
"""

import contextlib
import json
import os
import random
import sqlite3
import subprocess
import time

import networkx
import numpy
import pytest
import scipy
from conftest import FAST_SETTINGS, wait_for_first_binding_answer

import nexmoor
from nexmoor.binary import build_command, run_command

PERIOD_S, RESET_CYCLE_COUNT = 2, 15
STORAGE_M2, INITIAL_HEAD_M, ZERO_AT_M, FULL_AT_M = 10.0, 20.0, 18.0, 19.7
ALLOTMENTS_M3 = {"north": 20.0, "middle": 61.0, "south": 1e6}
MINIMUM_M3, DEMAND_M3 = 0.5, 2.0
GRAPH = networkx.circulant_graph(9, [1, 2])
FARMS = {node: list(ALLOTMENTS_M3)[node // 3] for node in GRAPH}
MATRIX = networkx.laplacian_matrix(GRAPH).toarray() + numpy.identity(len(GRAPH)) / 2


def start_mesh(resets: str = f"every {PERIOD_S * RESET_CYCLE_COUNT}s") -> nexmoor.LocalMesh:
    graph = GRAPH.copy()
    networkx.set_node_attributes(graph, FARMS, "farm")
    networkx.set_edge_attributes(graph, 2.0, "delay_ms")
    settings = {
        "period": f"{PERIOD_S}s",
        "allocation.curtail": f"{{ by = 'previous.groundwater', zero_at = {ZERO_AT_M}, full_at = {FULL_AT_M} }}",
    }
    deployment = nexmoor.Deployment.from_irrigation(
        graph,
        scipy.sparse.csr_array(MATRIX),
        [INITIAL_HEAD_M / 2] * len(GRAPH),
        storage_m2=[STORAGE_M2] * len(GRAPH),
        initial_heads_m=[INITIAL_HEAD_M] * len(GRAPH),
        caps=[
            {"group_by": "farm", "group": farm, "cap_m3": "none", "allotment_m3": amount, "resets": resets}
            for farm, amount in ALLOTMENTS_M3.items()
        ],
        settings=FAST_SETTINGS | settings,
    )
    return nexmoor.LocalMesh(deployment)


def collect_answers(mesh, nodes, duration_s):
    """Returns the settled binding answers that the agents of `nodes` give for `duration_s`."""
    answers, end_s = {}, time.monotonic() + duration_s
    while time.monotonic() < end_s:
        for node, stage in (
            (node, stage) for node in nodes for stage in ("allocation", "groundwater", "balance")
        ):
            with contextlib.suppress(nexmoor.RefusedError):
                if (answer := mesh.agents[node].get_binding_answer(stage)).is_settled:
                    answers[answer.binding_cycle, node, stage] = answer
        time.sleep(0.2)
    return answers


def run_faults(mesh, cycle_count, generator):
    """Crashes some or all agents and suspends devices, with no recorder running. Returns the answers."""
    answers, end_s, faults = {}, time.monotonic() + PERIOD_S * cycle_count, []
    while time.monotonic() < end_s:
        faults = faults or generator.sample(["crash", "blackout", "suspension"], 3)
        fault = faults.pop()
        nodes = list(GRAPH) if fault == "blackout" else generator.sample(list(GRAPH), 2)
        if fault == "suspension":
            with contextlib.suppress(nexmoor.RefusedError):
                mesh.agents[0].set_suspension(
                    nodes[: generator.randrange(3)], mesh.operator_key_path, timeout_s=0
                )
        else:
            # Half of the crashes fall into a binding round.
            time.sleep(-time.time() % PERIOD_S + generator.uniform(0, generator.choice([0.15, PERIOD_S])))
            for node in nodes:
                mesh.kill_agent(node)
            answers |= collect_answers(mesh, set(GRAPH) - set(nodes), generator.uniform(1.2, 2.5) * PERIOD_S)
            for node in nodes:
                mesh.start_agent(node)
        answers |= collect_answers(mesh, GRAPH, 1.5 * PERIOD_S)
    return answers


def record_ledger(mesh, path, first_cycle, last_cycle):
    """Records the cycles that the agents still hold, and returns the suspended devices of each."""
    command = build_command("record", path, f"--agent={mesh.agents[0].address}")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as recorder:
        try:
            mesh.agents[0].wait_for_binding_answer("balance", min_cycle=last_cycle + 3)
            for _ in range(600):
                report = run_command(
                    "verify", path, f"--manifest={mesh.operator_key_path.with_name('manifest.bin')}"
                )
                # The recorder fetches the newest cycle first.
                has_first_cycle = (
                    report["valid_cycle_count"] and report["interval_unix_s"][0] <= first_cycle * PERIOD_S
                )
                if has_first_cycle and not report["gaps"]:
                    break
                time.sleep(0.5)
            assert recorder.poll() is None
        finally:
            recorder.terminate()
    assert (report["failures"], report["gaps"]) == ({}, []), json.dumps(report)
    with contextlib.closing(sqlite3.connect(path)) as ledger:
        cycles = {cycle: set() for (cycle,) in ledger.execute("SELECT cycle FROM cycles")}
        for cycle, device in ledger.execute("SELECT cycle, device FROM devices WHERE state = 'suspended'"):
            cycles[cycle].add(int(device))
    return cycles


def solve_centrally(cycles):
    """Yields each cycle with the expected values of each stage. `cycles` has the suspended devices of the bound ones."""
    heads_m = previous_m = numpy.full(len(GRAPH), INITIAL_HEAD_M)
    balances_m3, farms = dict(ALLOTMENTS_M3), numpy.array(list(FARMS.values()))
    for cycle in range(min(cycles), max(cycles) + 1):
        if cycle % RESET_CYCLE_COUNT == 0:
            balances_m3 = dict(ALLOTMENTS_M3)
        is_counted = numpy.array([cycle in cycles and node not in cycles[cycle] for node in GRAPH])
        factors = is_counted * ((previous_m - ZERO_AT_M) / (FULL_AT_M - ZERO_AT_M)).clip(0, 1)
        limits_m3 = numpy.outer([MINIMUM_M3, 2 * DEMAND_M3 - MINIMUM_M3], factors)
        shares_m3, balances = numpy.clip(DEMAND_M3, *limits_m3), [balances_m3[farm] for farm in farms]
        for farm, balance_m3 in balances_m3.items():
            # A farm's balance is rounded down to a milliliter.
            cap_m3, is_member = numpy.floor(balance_m3 * 1e6 + 1e-3).clip(min=0) / 1e6, farms == farm
            minimums, maximums = limits_m3[:, is_member]
            if minimums.sum() > cap_m3:
                shares_m3[is_member] = minimums * cap_m3 / minimums.sum()
            elif shares_m3[is_member].sum() > cap_m3:
                # All devices have the same demand and price, so each gets one level within its own limits.
                levels = numpy.sort([*minimums, *maximums])
                totals = [numpy.clip(level, minimums, maximums).sum() for level in levels]
                shares_m3[is_member] = numpy.clip(numpy.interp(cap_m3, totals, levels), minimums, maximums)
            balances_m3[farm] -= shares_m3[is_member].sum()
        inflows = INITIAL_HEAD_M / 2 + STORAGE_M2 * heads_m - shares_m3
        heads_m = numpy.linalg.solve(MATRIX + STORAGE_M2 * numpy.identity(len(GRAPH)), inflows)
        previous_m = heads_m if cycle in cycles else previous_m
        yield cycle, {"allocation": shares_m3, "groundwater": heads_m, "balance": balances}


def test_crashes_skipped_cycles_and_suspensions_change_no_head_and_no_balance(tmp_path):
    generator = random.Random(int(os.environ.get("NEXMOOR_TRIAL_SEED", "1")))
    with start_mesh() as mesh:
        # With equal readings, each device asks for the middle of its range.
        values = {"moisture": 0.3, "priority": 1, "min_m3": MINIMUM_M3, "max_m3": 2 * DEMAND_M3 - MINIMUM_M3}
        for agent in mesh.agents.values():
            agent.submit_input(values, timeout_s=60)
        first_cycle = wait_for_first_binding_answer(mesh, 0, "allocation", quota_m3=1000).binding_cycle
        answers = run_faults(mesh, int(os.environ.get("NEXMOOR_TRIAL_CYCLES", "9")), generator)
        last_cycle = max(cycle for cycle, _, _ in answers)
        cycles = record_ledger(mesh, tmp_path / "ledger.sqlite", first_cycle, last_cycle)
    expected = dict(
        solve_centrally({cycle: nodes for cycle, nodes in cycles.items() if cycle >= first_cycle})
    )
    head_errors = []
    for (cycle, node, stage), answer in answers.items():
        value = expected[cycle][stage][node]
        if stage == "groundwater":
            head_errors.append(abs(answer.value / value - 1))
            assert head_errors[-1] <= answer.error_bound, (cycle, node)
        else:
            assert answer.value == pytest.approx(value, abs=1e-5), (cycle, node, stage)
        if stage == "balance":
            assert (list(answer.groups), answer.groups[FARMS[node]]) == (list(ALLOTMENTS_M3), answer.value)
    skipped_count = len(set(range(first_cycle, last_cycle)) - cycles.keys())
    print(
        f"{last_cycle - first_cycle + 1} cycles, {skipped_count} skipped; {len(head_errors)} heads within {max(head_errors):.1e}"
    )
    assert skipped_count > 0 and len(head_errors) > 2 * (last_cycle - first_cycle)


def test_a_blackout_during_a_manifest_update_keeps_the_heads_and_the_balances():
    with start_mesh() as mesh:
        values = {"moisture": 0.3, "priority": 1, "min_m3": MINIMUM_M3, "max_m3": DEMAND_M3}
        for agent in mesh.agents.values():
            agent.submit_input(values, timeout_s=60)
        mesh.set_parameter("quota_m3", 1000)
        mesh.agents[0].wait_for_binding_answer("allocation")
        plan_directory = mesh.operator_key_path.parent
        run_command("plan", plan_directory.parent / "input", "--out", plan_directory)
        mesh.agents[0].update_manifest(plan_directory / "manifest.bin")
        for node in GRAPH:
            mesh.kill_agent(node)
        mesh.start_agent(0)
        assert mesh.agents[0].get_status().manifest_version == 1
        for node in set(GRAPH) - {0}:
            mesh.start_agent(node)
        deadline_s = time.monotonic() + 300
        while any(agent.get_status().manifest_version == 1 for agent in mesh.agents.values()):
            assert time.monotonic() < deadline_s
            time.sleep(0.2)
        cycle = mesh.agents[0].get_schedule().get_cycle(time.time()) + 1
        for stage in "allocation", "groundwater", "balance":
            assert mesh.agents[0].wait_for_binding_answer(stage, min_cycle=cycle).is_settled


def test_a_rotation_of_the_operator_key_keeps_the_quota_the_heads_and_the_balances() -> None:
    with start_mesh(resets="never") as mesh:
        agent, plan_directory = mesh.agents[8], mesh.operator_key_path.parent
        values = {"moisture": 0.3, "priority": 1, "min_m3": MINIMUM_M3, "max_m3": DEMAND_M3}
        for device in mesh.agents.values():
            device.submit_input(values, timeout_s=60)
        mesh.set_parameter("quota_m3", 1000)

        def wait_for_next_answers() -> dict[str, nexmoor.Answer]:
            cycle = agent.get_schedule().get_cycle(time.time()) + 1
            stages = "allocation", "groundwater", "balance"
            return {stage: agent.wait_for_binding_answer(stage, min_cycle=cycle) for stage in stages}

        wait_for_next_answers()
        before = wait_for_next_answers()
        agent_option = "--agent", agent.address
        run_command("rotate-key", "operator", plan_directory, *agent_option)
        run_command("update-manifest", plan_directory, "--wait", *agent_option)
        after = wait_for_next_answers()
        assert all(answer.is_settled for answer in after.values())
        assert after["allocation"].parameters["quota_m3"] == 1000
        # The initial values would give the whole allotment.
        assert after["balance"].groups["south"] < before["balance"].groups["south"]
        assert after["balance"].round > 10**9


def test_a_stuck_sensor_is_reported_and_its_farm_mean_replaces_it():
    graph = networkx.complete_graph(5)
    networkx.set_node_attributes(graph, {0: "Mill", 1: "Mill", 2: "Mill", 3: "Ford", 4: "Ford"}, "farm")
    settings = FAST_SETTINGS | {"period": "1s", "mean_moisture.group_by": "farm"}
    deployment = nexmoor.Deployment.from_irrigation(graph, numpy.eye(5), [20] * 5, settings=settings)
    with nexmoor.LocalMesh(deployment) as mesh:
        stuck, key_path = mesh.agents[0], mesh.operator_key_path
        mesh.set_parameter("quota_m3", 1000)

        def submit_until(condition):
            """Submits readings until `condition` holds for the binding allocation of device 0."""
            for step in range(1000):
                for node, agent in mesh.agents.items():
                    moisture = [0.02, 0.25, 0.35, 0.5, 0.7][node] + bool(node) * step * 1e-9
                    agent.submit_input(
                        {"moisture": moisture, "priority": 1, "min_m3": 0, "max_m3": 4}, timeout_s=60
                    )
                if condition(stuck.wait_for_answer("allocation").value):
                    return
                time.sleep(0.2)
            pytest.fail(f"timeout; the status is {stuck.get_status()}")

        def list_codes(agent):
            return [problem.code for problem in agent.get_status().problems]

        # The report takes 144 periods, so only the long trial waits for it.
        is_short = "NEXMOOR_TRIAL_CYCLES" not in os.environ
        submit_until(lambda share_m3: share_m3 == 4 and (is_short or "input_unchanged" in list_codes(stuck)))
        assert "input_unchanged" not in list_codes(mesh.agents[1])
        groups = stuck.wait_for_answer("mean_moisture").groups
        assert groups == pytest.approx({"Mill": 0.62 / 3, "Ford": 0.6}, abs=1e-5)
        with pytest.raises(nexmoor.RefusedError, match=r'reads the field "priority".*\["moisture"\]'):
            mesh.agents[3].set_suspension(["0:priority"], key_path)

        options = [f"--key={key_path}", f"--agent={mesh.agents[3].address}"]
        run_command("ignore-input", "0", "moisture", *options)
        submit_until(lambda share_m3: share_m3 == pytest.approx(2, abs=1e-3))
        assert "input_unchanged" not in list_codes(stuck)
        assert run_command("suspend", "4", *options)["suspended"] == [4, "0:moisture"]
        run_command("ignore-input", "0", "moisture", "--undo", *options)
        submit_until(lambda share_m3: share_m3 == 4)
        assert stuck.get_status().suspended == [4]
