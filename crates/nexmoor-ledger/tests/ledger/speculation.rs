//! The ledger recomputes rounds that have hit, and those that have retried.

use nexmoor_core::NodeId;
use nexmoor_core::manifest::{ParameterField, Setting};
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_scenario};

const CYCLE_COUNT: usize = 4;

/// Records and verifies four cycles, with rain on half of the devices in the last. Returns which of them had a phase.
fn verify_cycles(has_caps: bool) -> Vec<bool> {
    let mut scenario =
        build_scenario(36, CYCLE_COUNT, &[("groundwater.method", "direct"), ("region_size", "18")]);
    let wet = scenario.readings.iter_mut().filter(|reading| reading.cycle == 3 && reading.node.0 < 18);
    wet.for_each(|reading| reading.values[0] += 0.08);
    if has_caps {
        let workflow = &mut scenario.deployment.workflow;
        workflow.parameters.push(ParameterField {
            name: "cap_m3".into(),
            default: Some(12.0),
            ..workflow.parameters[0].clone()
        });
        let cap = [Setting::Text("cap_m3".into()), Setting::Vector((12..24).map(f64::from).collect())];
        workflow.stages[1].settings.insert("caps".into(), Setting::List(vec![Setting::List(cap.into())]));
    }
    let options = SimulationOptions { counts_messages: true, ..SimulationOptions::new(1) };
    let (mut simulation, file) =
        (Simulation::with_options(&scenario, options).unwrap(), TemporaryLedger::new());
    let mut recorder = file.create_recorder();
    let record_cycle = |cycle: usize| {
        let end_s = (cycle + 1) as f64 * scenario.get_cycle_duration_s() - 1.0;
        SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, end_s);
        assert!(simulation.is_mesh_settled(), "cycle {cycle}");
        simulation.take_message_counts().contains_key("Aggregate")
    };
    let has_phases = Vec::from_iter((0..CYCLE_COUNT).map(record_cycle));
    drop(recorder);
    let verification = file.verify_against(&simulation).unwrap();
    assert_eq!(verification.valid_cycle_count, CYCLE_COUNT, "{verification:?}");
    has_phases
}

#[test]
fn hits_and_retries_verify() {
    assert_eq!(verify_cycles(false), [true, false, false, true]);
}

#[test]
fn hits_and_retries_under_caps_verify() {
    assert_eq!(verify_cycles(true), [true, true, false, true]);
}
