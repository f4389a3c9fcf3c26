//! Collecting members that die or restart while a reading is on its way.

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Medium;
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::Simulation;

use super::super::PERIOD_S;
use super::{create_dense_ring, list_site_members};
use crate::schedules::{SETTLE_S, get_total, inject_fault};

/// Stops the first `victim_count` collecting members of an idle mesh for `outage_s`, `delay_s` after a reading of a device
/// that is in no committee. Returns the seconds from then until the others have settled on it, and a round's timeout.
fn measure_recovery(
    medium: Medium,
    node_count: u32,
    victim_count: usize,
    [delay_s, outage_s]: [f64; 2],
) -> [f64; 2] {
    let mut scenario = create_dense_ring(node_count);
    scenario.deployment.radio.medium = medium;
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(80.0);
    assert!(simulation.is_mesh_settled());
    let (mesh, victims) = (simulation.get_mesh().clone(), &list_site_members(&simulation, 0)[..victim_count]);
    let client =
        mesh.get_nodes().filter(|node| !mesh.get_first_configuration().has_member(*node)).last().unwrap();
    simulation.submit_input(client, &[2.0]).unwrap();
    simulation.run_for(delay_s);
    inject_fault(&mut simulation, FaultKind::Crash, victims, outage_s);
    let (start_s, others) =
        (simulation.get_time_s(), Vec::from_iter(mesh.get_nodes().filter(|node| !victims.contains(node))));
    let has_reading = |simulation: &Simulation, node: NodeId| {
        get_total(simulation, node) == Some(f64::from(node_count + 1))
    };
    assert!(
        simulation.wait_until(200.0, |simulation| others.iter().all(|node| has_reading(simulation, *node)))
    );
    [simulation.get_time_s() - start_s, mesh.get_round_timeout().as_secs_f64()]
}

#[test]
fn a_reading_settles_in_time_after_the_death_of_collecting_members() {
    for victim_count in [1, 2, 3, 5] {
        let [time_s, _] = measure_recovery(Medium::Ideal, 40, victim_count, [0.0, PERIOD_S]);
        assert!(time_s < SETTLE_S, "{time_s} s after {victim_count} deaths");
    }
}

/// A link takes about 7 s to fail there, and the links of adjacent dead devices are found in three or four steps.
#[test]
#[should_panic(expected = "the reading settled only after")]
fn known_issue_the_death_of_a_whole_site_makes_a_reading_late_where_frames_collide() {
    let [time_s, _] = measure_recovery(Medium::Hopping, 40, 5, [0.0, PERIOD_S]);
    assert!(time_s < SETTLE_S, "the reading settled only after {time_s} s");
}

#[test]
fn a_restarted_leader_asks_for_the_reading_that_it_had_confirmed() {
    let [time_s, timeout_s] = measure_recovery(Medium::Hopping, 150, 1, [2.0, 0.5]);
    assert!(time_s < timeout_s, "{time_s} s with a round timeout of {timeout_s} s");
}

#[test]
fn a_reading_waits_for_no_round_timeout_if_its_leader_dies_after_the_receipt() {
    let [time_s, timeout_s] = measure_recovery(Medium::Hopping, 150, 1, [2.0, PERIOD_S]);
    assert!(time_s < timeout_s, "the reading settled only after {time_s} s");
}
