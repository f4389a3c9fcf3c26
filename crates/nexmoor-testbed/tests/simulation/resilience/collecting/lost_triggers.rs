//! A stored input gets its round, whatever full poll its region has had meanwhile.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use nexmoor_core::NodeId;
use nexmoor_core::wire::{Item, RequestBody};
use nexmoor_testbed::fault::FaultKind;

use super::super::{
    PERIOD_S, assert_total, create_regions, create_ring, find_ordinary_device, start_settled_mesh,
};
use crate::schedules::{drop_items, inject_fault};

/// A record that has arrived during the step answers the poll, and is of another cycle afterwards.
#[test]
fn a_roll_call_ends_although_the_clocks_step_back_while_it_polls() {
    for duration_s in [0.1, 0.15, 0.2, 0.25, 0.3, 0.4] {
        let mut simulation = start_settled_mesh(&create_ring(5));
        let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
        inject_fault(
            &mut simulation,
            FaultKind::ClockJump { offset_s: 100.0 * PERIOD_S },
            &nodes,
            duration_s,
        );
        simulation.run_for(10.0);
        simulation.submit_input(NodeId(2), &[2.0]).unwrap();
        assert_total(&mut simulation, 0..5, 6.0);
    }
}

/// The binding round carries the region, and one member after another then leads a full poll of it. The later ones get no
/// record, since an earlier one has heard all devices.
#[test]
fn a_batch_without_records_keeps_the_demand_of_those_that_it_unites() {
    let mut simulation = start_settled_mesh(&create_regions());
    let mesh = simulation.get_mesh().clone();
    let (region, is_dropping) = (mesh.get_regions()[0], Arc::new(AtomicBool::new(true)));
    let shared = is_dropping.clone();
    drop_items(&mut simulation, move |item| {
        let is_withheld = match item {
            Item::Request(signed) => {
                matches!(signed.content.body, RequestBody::SignSummary { region: other, batch: Some(_), .. } if other == region)
            }
            _ => false,
        };
        is_withheld && shared.load(Ordering::Relaxed)
    });
    simulation.run_until(PERIOD_S + 1.0);
    simulation.submit_input(find_ordinary_device(&mesh, 0), &[2.0]).unwrap();
    simulation.run_for(90.0);
    is_dropping.store(false, Ordering::Relaxed);
    assert_total(&mut simulation, 0..96, 97.0);
}
