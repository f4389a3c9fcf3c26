//! An agent grants each cycle at most once, whatever happens to its process and its disk.

use nexmoor_core::delivery::{ClaimError, DeliveryTime, ReportError};
use nexmoor_core::manifest::StageSpec;
use nexmoor_core::stage::{
    Bounded, Context, Estimate, Member, Operand, Outcome, Reducer, Settings, StageError,
};
use nexmoor_core::{Mesh, NodeId};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use super::{NOW, create_scenario, create_scenario_with_stages, deliver_water, start_settled_mesh};
use crate::schedules::{inject_fault, isolate_nodes};

const DEVICE: NodeId = NodeId(5);

#[test]
fn a_cycle_is_granted_to_one_claim_id_also_across_a_restart() {
    let mut simulation = start_settled_mesh(&create_scenario(7));
    let cycle = simulation.get_first_cycle();
    let grant = simulation.claim_cycle(DEVICE, "first").unwrap().unwrap();
    assert_eq!((grant.cycle, grant.allocated, grant.granted), (cycle, 4.0, 4.0));
    assert!((grant.valid_for.as_secs_f64() - 40.0).abs() < 0.5, "{grant:?}");
    inject_fault(&mut simulation, FaultKind::Crash, &[DEVICE], 1.0);
    simulation.run_until(45.0);
    assert!(simulation.is_settled(DEVICE));
    assert_eq!(simulation.claim_cycle(DEVICE, "second"), Some(Err(ClaimError::AlreadyClaimed(cycle))));
    assert_eq!(simulation.claim_cycle(DEVICE, "first").unwrap().unwrap().granted, 4.0);

    simulation.run_until(62.0);
    assert_eq!(simulation.claim_cycle(DEVICE, "second"), Some(Err(ClaimError::NotSettled(cycle + 1))));
    simulation.run_until(80.0);
    let expired = simulation.claim_cycle(DEVICE, "first").unwrap().unwrap();
    assert_eq!((expired.cycle, expired.valid_for.as_secs_f64()), (cycle, 0.0));
    assert_eq!(simulation.claim_cycle(DEVICE, "second").unwrap().unwrap().cycle, cycle + 1);
    assert_eq!(simulation.report_delivery(DEVICE, "first", 0.0, NOW).unwrap().unwrap().cycle, cycle);
    assert_eq!(simulation.claim_cycle(DEVICE, "first"), Some(Err(ClaimError::AlreadyReported(cycle))));
}

#[test]
fn an_intact_disk_gets_its_cycle_after_restarts_between_the_round_and_the_claim() {
    let mut simulation = start_settled_mesh(&create_scenario(7));
    for cycle in 0..2 {
        simulation.run_until(20.0 + 60.0 * cycle as f64);
        // The second restart interrupts the catch-up of the first.
        for uptime_s in [1.2, 20.0] {
            inject_fault(&mut simulation, FaultKind::Crash, &[DEVICE], 1.0);
            simulation.run_for(uptime_s);
        }
        assert_eq!(deliver_water(&mut simulation, DEVICE, 4.0).cycle, simulation.get_first_cycle() + cycle);
    }
}

#[test]
fn a_boot_that_has_run_since_before_its_cycle_gets_it_although_an_outage_has_delayed_its_confirmation() {
    let mut simulation = start_settled_mesh(&create_scenario(7));
    deliver_water(&mut simulation, DEVICE, 4.0);
    isolate_nodes(&mut simulation, &[DEVICE], 120.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[DEVICE], 1.0);
    simulation.run_until(175.0);
    assert_eq!(deliver_water(&mut simulation, DEVICE, 4.0).cycle, simulation.get_first_cycle() + 2);
}

#[test]
fn an_empty_damaged_or_restored_disk_never_grants_a_cycle_again() {
    for disk in [FaultKind::WipeDisk, FaultKind::DamagedDisk, FaultKind::StaleDisk { snapshot_at_s: 55.0 }] {
        let mut simulation =
            start_settled_mesh(&create_scenario(7).add_fault(disk.clone(), [DEVICE.0], 82.0, 83.0));
        deliver_water(&mut simulation, DEVICE, 4.0);
        simulation.run_until(80.0);
        let cycle = deliver_water(&mut simulation, DEVICE, 4.0).cycle;
        for time_s in [98.0, 115.0] {
            simulation.run_until(time_s);
            let result = simulation.claim_cycle(DEVICE, "again");
            assert_eq!(result, Some(Err(ClaimError::HistoryUnknown(cycle))), "{disk:?}");
            // The mark that the new boot has written must not vouch for the round either.
            inject_fault(&mut simulation, FaultKind::Crash, &[DEVICE], 1.0);
        }
        simulation.run_until(145.0);
        assert_eq!(deliver_water(&mut simulation, DEVICE, 4.0).cycle, cycle + 1, "{disk:?}");
    }
}

#[test]
fn a_claim_never_grants_more_than_the_latest_stored_input_allows() {
    let mut simulation = start_settled_mesh(&create_scenario(7));
    let devices = [NodeId(4), NodeId(5), NodeId(6)];
    isolate_nodes(&mut simulation, &devices, 30.0);
    simulation.submit_input(devices[0], &[1.5]).unwrap();
    simulation.submit_input(devices[1], &[9.0]).unwrap();
    simulation.update_agent(devices[2], |agent, now| agent.delete_input(now));
    simulation.run_for(1.0);
    let grants = devices.map(|device| simulation.claim_cycle(device, "id").unwrap().unwrap());
    assert_eq!(grants.map(|grant| (grant.allocated, grant.granted)), [(4.0, 1.5), (4.0, 4.0), (4.0, 0.0)]);

    simulation.submit_input(devices[0], &[9.0]).unwrap();
    simulation.submit_input(devices[1], &[0.5]).unwrap();
    simulation.run_for(1.0);
    let retries = devices.map(|device| simulation.claim_cycle(device, "id").unwrap().unwrap().granted);
    assert_eq!(retries, [1.5, 0.5, 0.0]);
}

/// Gives each device the lower of its level and the mesh's highest one. It has no value for a level of 0.
struct LevelShare(Operand);

impl Reducer for LevelShare {
    type Query = ();
    type Term = Bounded;
    type Output = Bounded;

    fn map(&self, _: &Context<'_>, _: &(), member: &Member<'_>) -> Result<Bounded, StageError> {
        self.0.read_scalar(member)
    }

    fn merge(&self, _: &(), left: Bounded, right: Bounded) -> Result<Bounded, StageError> {
        Ok(left.value.max(right.value).into())
    }

    fn finish(&self, _: &Context<'_>, _: (), total: Bounded) -> Result<Outcome<(), Bounded>, StageError> {
        Ok(Outcome::Done(total))
    }

    fn evaluate(
        &self,
        _: &Context<'_>,
        highest: Bounded,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        let level = Some(self.0.read_scalar(member)?.value).filter(|level| *level > 0.0);
        Ok(Estimate::from_elements(&[level.ok_or("level is 0")?.min(highest.value).into()], "level_share"))
    }
}

/// Returns a mesh with `stages`, whose [`DEVICE`] has stored the reading `level` after the binding round.
fn start_stages_with_newer_input(stages: &str, level: f64) -> Simulation {
    let mut options = SimulationOptions::new(1);
    options.registry.register("level_share", |mesh: &Mesh, spec: &StageSpec| {
        let level = Settings::new(mesh, spec).require("field", Settings::get_scalar_operand)?;
        Ok(LevelShare(level).into_algorithm(spec))
    });
    let mut simulation = Simulation::with_options(&create_scenario_with_stages(7, stages), options).unwrap();
    simulation.run_until(20.0);
    simulation.submit_input(DEVICE, &[level]).unwrap();
    simulation.run_for(1.0);
    simulation
}

/// Returns a mesh whose allocation has `settings`, and whose [`DEVICE`] has stored the reading 1.5 after the binding round.
fn start_mesh_with_newer_input(upstream_stage: &str, settings: &str) -> Simulation {
    let stages = format!(
        "{upstream_stage}\n[[stage]]\nname = 'share'\nprocessor = 'allocation'\nquota = 'limit'\n{settings}"
    );
    start_stages_with_newer_input(&stages, 1.5)
}

const CUSTOM_STAGE: &str = "[[stage]]\nname = 'custom'\nprocessor = 'level_share'\nfield = 'level'\n";

#[test]
fn a_newer_input_limits_a_grant_through_an_upstream_stage() {
    let fit_stage =
        "[[stage]]\nname = 'custom'\nprocessor = 'least_squares'\nfeatures = [1]\ntarget = 'level'";
    for (upstream_stage, expected) in [(fit_stage, 4.0), (CUSTOM_STAGE, 1.5)] {
        let mut simulation =
            start_mesh_with_newer_input(upstream_stage, "upstream = ['custom']\nmaximum = 'custom'");
        let grant = simulation.claim_cycle(DEVICE, "id").unwrap().unwrap();
        assert!((grant.allocated - 4.0).abs() < 1e-9 && (grant.granted - expected).abs() < 1e-9, "{grant:?}");
    }
}

#[test]
fn a_custom_allocation_grants_at_most_its_value_for_a_newer_input() {
    for (level, expected) in [(1.5, 1.5), (9.0, 4.0)] {
        let mut simulation = start_stages_with_newer_input(&format!("{CUSTOM_STAGE}quota = 'limit'"), level);
        let grant = simulation.claim_cycle(DEVICE, "id").unwrap().unwrap();
        assert_eq!((grant.allocated, grant.granted), (4.0, expected));
    }
}

#[test]
fn a_newer_demand_limits_a_grant_and_a_statistic_of_the_fleet_does_not() {
    for (settings, expected) in [
        ("maximum = 10\ndemand = 'level'", 1.5),
        ("maximum = 10\ndemand = 'level'\nminimum = 2", 2.0),
        ("upstream = ['mean']\nmaximum = 'mean'", 4.0),
        ("upstream = ['mean']\ndemand = 'mean'", 4.0),
        ("upstream = ['mean']\nmaximum = 'mean'\ndemand = 'level'", 1.5),
    ] {
        let grant = start_mesh_with_newer_input("", settings).claim_cycle(DEVICE, "id").unwrap().unwrap();
        assert_eq!((grant.allocated, grant.granted), (4.0, expected), "{settings}");
    }
}

#[test]
fn a_newer_input_without_a_known_limit_is_refused_and_leaves_the_cycle_unclaimed() {
    let mut simulation = start_stages_with_newer_input(&format!("{CUSTOM_STAGE}quota = 'limit'"), 0.0);
    let cycle = simulation.get_first_cycle();
    assert_eq!(simulation.claim_cycle(DEVICE, "id"), Some(Err(ClaimError::InputOutdated(cycle))));
    simulation.submit_input(DEVICE, &[4.0]).unwrap();
    simulation.run_for(1.0);
    let grant = simulation.claim_cycle(DEVICE, "id").unwrap().unwrap();
    assert!(grant.cycle == cycle && (grant.granted - 4.0).abs() < 1e-9, "{grant:?}");
    simulation.submit_input(DEVICE, &[0.0]).unwrap();
    simulation.run_for(1.0);
    assert_eq!(simulation.claim_cycle(DEVICE, "id").unwrap().unwrap().granted, 0.0);
}

#[test]
fn a_round_in_place_of_a_cycle_or_a_unix_time_in_place_of_an_age_is_refused() {
    let mut simulation = start_settled_mesh(&create_scenario(7));
    let result = simulation.report_delivery(DEVICE, "id", 1.0, DeliveryTime::Cycle(1));
    assert_eq!(result, Some(Err(ReportError::UnknownClaim)));
    let result = simulation.report_delivery(DEVICE, "id", 1.0, DeliveryTime::Age(simulation.get_unix_time()));
    assert!(matches!(result, Some(Err(ReportError::ExpiredCycle { .. }))), "{result:?}");
    let cycle = simulation.claim_cycle(DEVICE, "id").unwrap().unwrap().cycle;
    let delivery = simulation.report_delivery(DEVICE, "id", 1.0, DeliveryTime::Cycle(1));
    assert_eq!(delivery.unwrap().unwrap().cycle, cycle);
}

#[test]
fn an_unwritable_disk_grants_nothing_and_confirms_no_report() {
    let mut simulation = start_settled_mesh(&create_scenario(7));
    inject_fault(&mut simulation, FaultKind::FailingWrites, &[DEVICE], 5.0);
    simulation.run_for(0.1);
    for _ in 0..2 {
        assert_eq!(simulation.claim_cycle(DEVICE, "id"), Some(Err(ClaimError::WriteFailed)));
    }
    simulation.run_for(5.0);
    assert_eq!(simulation.claim_cycle(DEVICE, "id").unwrap().unwrap().granted, 4.0);
    inject_fault(&mut simulation, FaultKind::FailingWrites, &[DEVICE], 5.0);
    simulation.run_for(0.1);
    assert_eq!(simulation.report_delivery(DEVICE, "id", 3.0, NOW), Some(Err(ReportError::WriteFailed)));
    simulation.run_for(5.0);
    assert_eq!(simulation.report_delivery(DEVICE, "id", 3.0, NOW).unwrap().unwrap().granted, Some(4.0));
}

#[test]
fn a_switch_of_the_manifest_neither_repeats_nor_loses_a_grant() {
    let scenario = create_scenario(7);
    let mut simulation = start_settled_mesh(&scenario);
    let cycle = deliver_water(&mut simulation, DEVICE, 4.0).cycle;
    let mut deployment = scenario.deployment.clone();
    deployment.devices[0].group = "renamed".into();
    simulation.plan_update(&deployment, &[]).unwrap();
    let devices = Vec::from_iter(simulation.get_mesh().get_nodes());
    assert_eq!(simulation.submit_manifest(NodeId(0), 2), Some(Ok(())));
    let has_switched =
        |mesh: &Simulation| devices.iter().all(|device| mesh.get_manifest_version(*device) == 2);
    assert!(simulation.wait_until(39.0, has_switched));
    assert_eq!(simulation.claim_cycle(DEVICE, "again"), Some(Err(ClaimError::AlreadyClaimed(cycle))));
    assert_eq!(deliver_water(&mut simulation, NodeId(4), 4.0).cycle, cycle);
}

#[test]
#[should_panic(expected = "the claim is refused")]
fn known_issue_an_agent_that_starts_after_the_binding_round_gets_no_water_in_that_cycle() {
    let mut simulation =
        start_settled_mesh(&create_scenario(7).add_fault(FaultKind::Crash, [DEVICE.0], 50.0, 83.0));
    simulation.run_until(100.0);
    let result = simulation.claim_cycle(DEVICE, "id").unwrap();
    assert!(!matches!(result, Err(ClaimError::HistoryUnknown(_))), "the claim is refused");
}
