"""The valve example under scripted faults, in virtual time. test_claims.py runs it on real agents."""

import json

import pytest
import valve_controller
from scripted_site import ScriptedSite

import nexmoor


@pytest.fixture
def site(monkeypatch, tmp_path):
    return ScriptedSite(monkeypatch, tmp_path / "unreported")


def assert_billed_deliveries(site, expected):
    assert site.deliveries == site.list_billed_volumes() == expected


@pytest.mark.parametrize("is_agent_wrong", [False, True])
def test_a_reboot_with_a_clock_that_is_behind_delivers_no_cycle_twice(site, is_agent_wrong):
    site.run_until(100_130)
    site.clock_error_s, site.mesh_error_s = -3600, -3600 * is_agent_wrong
    site.run_until(100_290, (100_140, {"clock_error_s": 0, "mesh_error_s": 0}))
    assert_billed_deliveries(site, [(1001, 1.0), (1002, 1.0)])


def test_a_reply_that_a_pause_has_outdated_is_not_delivered(site):
    site.run_until(100_390, (100_100, {"pause_s": 90}))
    assert_billed_deliveries(site, [(1002, 1.0), (1003, 1.0)])
    assert site.reports[site.claims[1001]] == (1001, 0.0)


@pytest.mark.parametrize("is_agent_wrong", [False, True])
def test_deliveries_resume_after_the_clock_has_jumped_ahead_and_back(site, is_agent_wrong):
    jump = {"clock_error_s": 86_400, "mesh_error_s": 86_400 * is_agent_wrong}
    site.run_until(100_390, (100_150, jump), (100_160, {"clock_error_s": 0, "mesh_error_s": 0}))
    assert_billed_deliveries(site, [(1001, 1.0), (1002, 1.0), (1003, 1.0)])


@pytest.mark.parametrize("fault", [{"is_disk_full": True}, {"clock_error_s": 3600}, {"is_settled": False}])
def test_no_outage_water_is_delivered_beside_a_binding_round(site, fault):
    vars(site).update(fault, allocation_m3=0.0)
    site.run_until(100_690, outage_m3=2.0)
    assert site.deliveries == []


def test_a_submission_that_times_out_does_not_hide_the_binding_round(site):
    def submit_input(values, timeout_s):
        site.advance_time(5.0)
        raise nexmoor.NoReplyError("timed out")

    site.submit_input = submit_input
    site.run_until(100_390, outage_m3=2.0)
    assert_billed_deliveries(site, [(1001, 1.0), (1002, 1.0), (1003, 1.0)])


@pytest.mark.parametrize("failure_s", [100_100, 100_119])
@pytest.mark.parametrize("method_name", ["get_schedule", "submit_input", "claim_cycle", "report_delivery"])
def test_one_lost_reply_skips_no_cycle(site, method_name, failure_s):
    method, errors = getattr(site, method_name), [nexmoor.NoReplyError("timed out")]

    def call_method(*arguments, **options):
        result = method(*arguments, **options)
        if errors and site.true_s >= failure_s:
            site.advance_time(5.0)
            raise errors.pop()
        return result

    setattr(site, method_name, call_method)
    site.run_until(100_290)
    assert_billed_deliveries(site, [(1001, 1.0), (1002, 1.0)])
    assert errors == []


def test_outage_water_is_delivered_within_its_own_cycle(site):
    site.has_rounds = False
    site.run_until(100_490, (100_410, {"has_rounds": True}), outage_m3=2.0)
    assert_billed_deliveries(site, [(1002, 2.0), (1003, 2.0), (1004, 1.0)])


@pytest.mark.parametrize("flow_m3_per_s", [1.0, 0.085])
def test_an_outage_ends_with_a_round_that_comes_after_the_outage_water_has_started(site, flow_m3_per_s):
    site.has_rounds, site.round_s, site.flow_m3_per_s = False, 80.0, flow_m3_per_s
    site.run_until(100_699, (100_410, {"has_rounds": True}), outage_m3=2.0)
    assert_billed_deliveries(site, [(1002, 2.0), (1003, 2.0), (1004, 2.0), (1005, 1.0), (1006, 1.0)])


def test_a_retired_device_delivers_no_outage_water_until_an_agent_runs_on_it_again(site):
    site.run_until(
        100_690, (100_140, {"is_retiring": True}), (100_146, {"is_agent_down": True}), outage_m3=2.0
    )
    site.run_until(101_390, outage_m3=2.0)
    assert site.deliveries == [(1001, 1.0)]
    site.is_agent_down, site.is_retiring, site.has_rounds = False, False, False
    site.run_until(101_690, outage_m3=2.0)
    assert_billed_deliveries(site, [(1001, 1.0), (1015, 2.0), (1016, 2.0)])


@pytest.mark.parametrize("exit_s", [100_150, 100_230])
def test_a_retirement_ends_a_delivery_while_the_agent_can_still_take_its_report(site, exit_s):
    site.flow_m3_per_s = 0.01
    site.run_until(100_390, (100_140, {"is_retiring": True}), (exit_s, {"is_agent_down": True}))
    assert_billed_deliveries(site, [(1001, pytest.approx(0.22, abs=0.03))])


@pytest.mark.parametrize(("flow_m3_per_s", "expected_m3"), [(1.0, 2.0), (0.1, 1.0)])
def test_a_retirement_during_the_outage_water_ends_it(site, flow_m3_per_s, expected_m3):
    site.has_rounds, site.flow_m3_per_s = False, flow_m3_per_s
    site.run_until(
        100_590, (100_285, {"is_retiring": True}), (100_291, {"is_agent_down": True}), outage_m3=2.0
    )
    assert_billed_deliveries(site, [(1002, pytest.approx(expected_m3, abs=0.1))])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no status has shown the retirement")
def test_known_issue_a_controller_that_is_off_during_the_retirement_delivers_unbilled_water(site):
    site.is_retiring, site.is_agent_down = True, True
    site.run_until(101_390, outage_m3=2.0)
    assert site.deliveries == []


def test_an_outage_delivers_nothing_by_default(site):
    site.has_rounds = False
    site.run_until(100_690)
    assert site.deliveries == []


def test_a_pause_until_the_end_of_a_bound_cycle_delivers_no_outage_water(site):
    site.has_rounds, site.allocation_m3 = False, 0.0
    site.run_until(100_450, (100_305, {"true_s": 100_397, "has_rounds": True}), outage_m3=2.0)
    assert_billed_deliveries(site, [(1002, 2.0)])


@pytest.mark.parametrize("outage_m3", [0.0, 2.0])
@pytest.mark.parametrize("start_s", [100_105.0, 100_150.0])
def test_a_start_before_or_after_the_binding_round_delivers_that_cycle(site, outage_m3, start_s):
    site.true_s = start_s
    site.run_until(100_290, outage_m3=outage_m3)
    assert_billed_deliveries(site, [(1001, 1.0), (1002, 1.0)])


@pytest.mark.parametrize("restart_s", [100_110, 100_180])
def test_a_cycle_is_delivered_after_its_agent_has_restarted(site, restart_s):
    site.run_until(100_290, (100_105, {"is_agent_down": True}), (restart_s, {"is_agent_down": False}))
    assert_billed_deliveries(site, [(1001, 1.0), (1002, 1.0)])


def test_a_restart_after_unreported_outage_water_delivers_no_late_round_of_that_cycle(site, tmp_path):
    site.run_until(100_285, (100_096, {"is_agent_down": True}), outage_m3=2.0)
    site.is_agent_down, site.report_directory = False, tmp_path / "other"
    site.run_until(100_390, outage_m3=2.0)
    assert site.deliveries == [(1002, 2.0), (1003, 1.0)]


@pytest.mark.parametrize("stop_s", [100_098, 100_115, 100_125])
def test_restarts_after_the_binding_round_deliver_it_exactly_once(site, stop_s):
    site.run_until(stop_s)
    for start_s in [100_140.0, 100_160.0]:
        site.true_s = start_s
        site.run_until(start_s + 10)
    assert_billed_deliveries(site, [(1001, 1.0)])


def test_a_reboot_during_the_catch_up_skips_no_billed_cycle(site):
    site.true_s, site.has_rounds = 100_101.0, False
    site.run_until(100_115)
    site.true_s = 100_140.0
    site.run_until(100_190, (100_145, {"has_rounds": True}))
    assert_billed_deliveries(site, [(1001, 1.0)])


def test_a_run_with_another_state_directory_causes_no_second_delivery(site, tmp_path):
    for directory_name, end_s in ("service", 100_110), ("manual", 100_130), ("service", 100_190):
        site.report_directory = tmp_path / directory_name
        site.run_until(end_s)
    assert_billed_deliveries(site, [(1001, 1.0)])


def test_a_failure_of_the_agent_ends_a_delivery(site):
    site.flow_m3_per_s = 0.02
    site.run_until(100_190, (100_130, {"is_agent_down": True}), (100_180, {"is_agent_down": False}))
    assert_billed_deliveries(site, [(1001, pytest.approx(0.4, abs=0.03))])


def test_a_restart_of_the_agent_ends_no_delivery(site):
    site.flow_m3_per_s = 0.02
    site.run_until(100_190, (100_130, {"is_agent_down": True}), (100_135, {"is_agent_down": False}))
    assert_billed_deliveries(site, [(1001, 1.0)])


def test_outage_water_that_flows_until_the_end_of_its_cycle_is_billed_there_and_goes_on(site):
    site.has_rounds, site.flow_m3_per_s = False, 0.04
    site.run_until(100_610, outage_m3=2.0)
    assert [cycle for cycle, _ in site.deliveries] == [1002, 1003, 1004, 1005]
    assert site.list_billed_volumes() == site.deliveries


def test_a_meter_without_a_number_is_not_reported_and_ends_no_later_run(site):
    site.report_directory.mkdir()
    (site.report_directory / "earlier.json").write_text("[NaN, 1000, 0]")
    close_valve = site.close_valve
    site.close_valve = lambda: close_valve() * (float("nan") if site.true_s < 100_200 else 1)
    site.run_until(100_290)
    assert list(site.reports.values()) == [(1002, 1.0)]


def test_the_end_of_the_cycle_ends_a_delivery(site):
    site.flow_m3_per_s = 0.01
    site.run_until(100_210)
    assert_billed_deliveries(site, [(1001, pytest.approx(0.8, abs=0.02))])


def test_an_exit_ends_a_delivery_and_reports_it(site):
    site.flow_m3_per_s = 0.02
    site.run_until(100_130)
    assert_billed_deliveries(site, [(1001, pytest.approx(0.2, abs=0.03))])


def test_a_later_run_sends_the_reports_that_the_agent_has_missed(site):
    site.run_until(100_490, (100_120.2, {"is_agent_down": True}), outage_m3=2.0)
    assert site.reports == {}
    (site.report_directory / "damaged.json").write_text("[1")
    site.is_agent_down = False
    site.run_until(100_590)
    assert sorted(site.list_billed_volumes()) == site.deliveries
    assert [cycle for cycle, _ in site.deliveries] == [1001, 1003, 1004, 1005]
    assert [path.name for path in site.report_directory.iterdir()] == ["damaged.json"]


def test_an_unwritable_report_directory_loses_no_report_of_a_running_controller(site):
    site.report_directory.write_text("not a directory")
    site.run_until(100_290)
    assert_billed_deliveries(site, [(1001, 1.0), (1002, 1.0)])


def test_a_sensor_error_does_not_restart_the_outage_time(site):
    site.has_rounds = False
    site.run_until(100_599, (100_299, {"moisture": ""}), (100_305, {"moisture": "0.3"}), outage_m3=2.0)
    assert_billed_deliveries(site, [(1002, 2.0), (1004, 2.0), (1005, 2.0)])


def test_cycles_with_a_binding_round_and_a_failed_sensor_are_no_outage(site):
    site.moisture = ""
    site.run_until(100_599, (100_399, {"has_rounds": False, "moisture": "0.3"}), outage_m3=2.0)
    assert_billed_deliveries(site, [(1005, 2.0)])


@pytest.mark.parametrize("code", ["claim_history_unknown", "input_outdated"])
def test_cycles_whose_settled_allocation_is_refused_are_no_outage(site, code):
    site.refusal_code = code
    site.run_until(100_599, (100_399, {"has_rounds": False}), outage_m3=2.0)
    assert_billed_deliveries(site, [(1005, 2.0)])


def test_a_withdrawal_without_a_reply_is_no_outage(site):
    def delete_input(timeout_s):
        raise nexmoor.NoReplyError("timed out")

    site.delete_input, site.moisture = delete_input, ""
    site.run_until(100_599, (100_399, {"has_rounds": False, "moisture": "0.3"}), outage_m3=2.0)
    assert_billed_deliveries(site, [(1005, 2.0)])


def test_outage_water_that_was_queued_before_the_clock_was_set_is_billed_when_it_is_sent(site):
    site.clock_error_s = -1.8e9
    valve_controller.ReportQueue(site.report_directory).add_report("outage", 2.0, None)
    site.clock_error_s = 0.0
    site.run_until(100_099)
    assert site.list_billed_volumes() == [(1000, 2.0)]


@pytest.mark.parametrize("mesh_error_s", [-3600, 100, 3600])
def test_a_boot_with_a_wrong_mesh_time_skips_no_round(site, mesh_error_s):
    site.true_s, site.mesh_error_s = 100_101.0, mesh_error_s
    site.run_until(100_290, (100_102, {"mesh_error_s": 0}))
    assert_billed_deliveries(site, [(1001, 1.0), (1002, 1.0)])


def test_outage_water_under_a_wrong_time_replaces_only_the_cycle_for_which_it_is_billed(site):
    site.mesh_error_s = 250
    site.run_until(100_690, (100_360, {"mesh_error_s": 0}), outage_m3=2.0)
    assert site.list_billed_volumes() == [(1005, 2.0), (1003, 1.0), (1004, 1.0), (1006, 1.0)]


@pytest.mark.parametrize("period_s", [50.0, 100.0, 300.0])
@pytest.mark.parametrize("has_contact", [False, True])
def test_the_outage_water_of_an_hour_does_not_depend_on_the_period(site, period_s, has_contact):
    site.schedule, site.is_agent_down = nexmoor.Schedule(period_s, 0.0, 10.0), not has_contact
    site.has_rounds = False
    site.run_until(103_900, (100_100, {"is_agent_down": True}), outage_m3=1.0)
    first_cycle = site.schedule.get_cycle(100_500)
    volume_m3 = sum(volume_m3 for cycle, volume_m3 in site.deliveries if cycle >= first_cycle)
    assert volume_m3 == pytest.approx(34, abs=2)


def test_a_start_without_the_agent_reports_its_outage_water_before_it_claims(site):
    site.is_agent_down = True
    site.run_until(100_690, (100_540, {"is_agent_down": False}), outage_m3=1.0)
    assert_billed_deliveries(site, [(1005, 3.0), (1006, 1.0)])


@pytest.mark.parametrize("period_s", [2, 4, 8, 12, 20, 24, 100])
def test_a_hung_agent_causes_outage_water_in_every_cycle(site, period_s):
    site.schedule, site.has_rounds = nexmoor.Schedule(period_s, 0.0, 0.5), False
    site.run_until(101_400, (100_105, {"is_agent_hung": True}), outage_m3=2.0)
    end_cycle = 101_400 // period_s
    assert [cycle for cycle, _ in site.deliveries[-10:]] == list(range(end_cycle - 10, end_cycle))


@pytest.mark.parametrize(
    "status, code", [(422, "invalid_report"), (422, "unknown_claim"), (409, "conflicting_report")]
)
def test_a_refused_report_stays_on_the_disk_and_is_not_sent_again(site, status, code):
    calls = []

    def refuse_report(claim_id, *_arguments, **_options):
        calls.append(claim_id)
        raise nexmoor.RefusedError("refused", status, code, None)

    site.report_delivery = refuse_report
    valve_controller.ReportQueue(site.report_directory).add_report("claim", 2.5, 1001)
    for _ in range(2):
        valve_controller.ReportQueue(site.report_directory).send_reports(site)
    files = {path.name: json.loads(path.read_text())[:2] for path in site.report_directory.iterdir()}
    assert (files, calls) == ({"claim.refused": [2.5, 1001]}, ["claim"])
