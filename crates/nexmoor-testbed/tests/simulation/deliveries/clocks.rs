//! Claims under wrong clocks. One neighbor cannot outvote a device's clock.

use nexmoor_core::NodeId;
use nexmoor_core::delivery::{ClaimError, Grant};
use nexmoor_plan::Deployment;
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use super::{SHARE_STAGE, create_workflow, deliver_water, fetch_cycles, start_settled_mesh};
use crate::clocks::drop_clock_polls;
use crate::schedules::{drop_items_if_sent, inject_fault, isolate_nodes};

const LEAF: NodeId = NodeId(7);

fn create_scenario() -> Scenario {
    let links = (0..7).flat_map(|node| [1, 2].map(|step| (node, (node + step) % 7))).chain([(0, LEAF.0)]);
    Scenario::new(Deployment::from_edges(8, links, create_workflow(SHARE_STAGE)))
        .add_readings(0, |_| vec![4.0])
}

/// Claims as a waiting client does, from the boot on. The clock polls of the first 8 s are lost.
fn wait_for_claim(simulation: &mut Simulation, claim_id: &str) -> Result<Grant, ClaimError> {
    drop_clock_polls(simulation);
    for attempt in 0..600 {
        if attempt == 160 {
            drop_items_if_sent(simulation, |_| false);
        }
        match simulation.claim_cycle(LEAF, claim_id) {
            None | Some(Err(ClaimError::NotSettled(_) | ClaimError::TimeUnchecked)) => {
                simulation.run_for(0.05)
            }
            Some(result) => return result,
        }
    }
    panic!("the claim {claim_id} has waited for 30 s");
}

#[test]
fn a_boot_with_a_wrong_clock_gets_its_cycle_until_the_true_end() {
    for clock in [FaultKind::ClockJump { offset_s: -15.0 }, FaultKind::ClockReset] {
        let mut simulation = start_settled_mesh(&create_scenario());
        inject_fault(&mut simulation, clock.clone(), &[LEAF], 1e3);
        inject_fault(&mut simulation, FaultKind::Crash, &[LEAF], 1.0);
        simulation.run_for(1.01);
        let grant = wait_for_claim(&mut simulation, "first").unwrap();
        let end_s = simulation.get_time_s() + grant.valid_for.as_secs_f64();
        assert!((end_s - 60.0).abs() < 1.0, "{clock:?}: the grant ends at {end_s} s");
    }
}

#[test]
fn a_restored_disk_with_a_clock_in_the_previous_cycle_grants_no_cycle_again() {
    for offset_s in [-23.2, -23.5, -24.0] {
        let disk = FaultKind::StaleDisk { snapshot_at_s: 55.0 };
        let scenario = create_scenario().add_fault(disk, [LEAF.0], 82.0, 83.0);
        let mut simulation =
            start_settled_mesh(&scenario.add_fault(FaultKind::ClockJump { offset_s }, [LEAF.0], 82.5, 1e3));
        simulation.run_until(80.0);
        let cycle = deliver_water(&mut simulation, LEAF, 4.0).cycle;
        simulation.run_until(83.01);
        assert_eq!(wait_for_claim(&mut simulation, "again"), Err(ClaimError::HistoryUnknown(cycle)));
    }
}

#[test]
fn a_boot_repeats_no_ended_grant_by_its_own_clock() {
    let mut simulation = start_settled_mesh(&create_scenario());
    simulation.claim_cycle(LEAF, "first").unwrap().unwrap();
    inject_fault(&mut simulation, FaultKind::Crash, &[LEAF], 50.0);
    simulation.run_until(65.0);
    isolate_nodes(&mut simulation, &[LEAF], 15.0);
    inject_fault(&mut simulation, FaultKind::ClockJump { offset_s: -40.0 }, &[LEAF], 1e3);
    simulation.run_until(72.0);
    assert_eq!(wait_for_claim(&mut simulation, "first").unwrap().valid_for.as_secs_f64(), 0.0);
}

#[test]
fn a_cycle_that_wrong_clocks_interrupt_is_not_stated_as_missed() {
    let mut simulation = start_settled_mesh(&create_scenario());
    simulation.run_until(60.5);
    inject_fault(
        &mut simulation,
        FaultKind::ClockJump { offset_s: 3600.0 },
        &[0, 1, 2, 3, 4, 5, 6, 7].map(NodeId),
        3.0,
    );
    simulation.run_for(2.9);
    let mesh_time = simulation.update_agent(LEAF, |agent, now| agent.get_mesh_time(now)).unwrap();
    assert!(mesh_time.as_secs() > simulation.get_unix_time().as_secs() + 3000, "the device has not followed");
    simulation.run_until(115.0);
    assert!(simulation.get_agent(LEAF).unwrap().get_binding_answers()[1].reason.is_none());
    simulation.run_until(250.0);
    let cycles = fetch_cycles(&mut simulation, NodeId(3), LEAF);
    assert!(cycles.values().all(|delivery| delivery.is_offered != Some(false)), "{cycles:?}");
}
