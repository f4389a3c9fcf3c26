//! Valves that claim at every opportunity, under random crashes, pauses, partitions and lost disks.

use std::collections::{BTreeMap, BTreeSet};

use nexmoor_core::NodeId;
use nexmoor_core::crypto::SoftwareVerifier;
use nexmoor_core::delivery::{DeliveryTime, ReportFetch, summarize_reports};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::random::create_generator;
use rand::Rng;

use super::{create_scenario, start_settled_mesh};
use crate::schedules::{inject_fault, isolate_nodes};
use crate::support::get_seeds;

const NODE_COUNT: u32 = 24;
const FAULT_END_S: f64 = 900.0;

#[test]
fn no_cycle_is_granted_twice_and_every_report_of_an_intact_disk_is_billed_once() {
    for seed in get_seeds(0..2) {
        let (mut generator, mut simulation) =
            (create_generator(seed, "valves", 0), start_settled_mesh(&create_scenario(NODE_COUNT)));
        let (mut grants, mut volumes, mut wiped) = (BTreeSet::new(), BTreeMap::new(), BTreeSet::new());
        while simulation.get_time_s() < FAULT_END_S {
            let (device, duration_s) =
                (NodeId(generator.random_range(0..NODE_COUNT)), generator.random_range(0.1..70.0));
            match generator.random_range(0..100) {
                0..2 => inject_fault(&mut simulation, FaultKind::Crash, &[device], duration_s),
                2 => inject_fault(&mut simulation, FaultKind::Pause, &[device], duration_s),
                3 => isolate_nodes(&mut simulation, &[device], duration_s),
                // The two replicas of a report cannot both lose their disks.
                4 if wiped.is_empty() || wiped.contains(&device) => {
                    wiped.insert(device);
                    inject_fault(&mut simulation, FaultKind::WipeDisk, &[device], 1.0);
                }
                _ => {}
            }
            simulation.run_for(0.5);
            let (device, claim_id) =
                (NodeId(generator.random_range(0..NODE_COUNT)), simulation.get_time_s().to_string());
            let Some(Ok(grant)) = simulation.claim_cycle(device, &claim_id) else { continue };
            assert!(grants.insert((device, grant.cycle)), "seed {seed}: {device:?} has got {grant:?} twice");
            let volume = f64::from(generator.random_range(1..=16)) / 4.0;
            // Without a reply, the valve repeats its report until the agent is back.
            while simulation
                .report_delivery(device, &claim_id, volume, DeliveryTime::Cycle(grant.cycle))
                .is_none()
            {
                simulation.run_for(1.0);
            }
            volumes.insert((device, grant.cycle), volume);
        }
        assert!(grants.len() > 150, "seed {seed}: only {} grants", grants.len());

        simulation.run_until(FAULT_END_S + 330.0);
        let signed = simulation.fetch_reports(NodeId(0), &mut ReportFetch::default(), 300.0);
        let mesh = simulation.get_mesh();
        let reports = Vec::from_iter(
            signed.iter().flat_map(|signed| signed.verify_reports(mesh, &SoftwareVerifier).unwrap()),
        );
        for device in mesh.get_nodes() {
            let own_reports = reports.iter().filter(|(node, _)| *node == device).map(|(_, report)| report);
            let billed = summarize_reports(own_reports).into_iter().filter_map(|(cycle, delivery)| {
                let volume = delivery.delivered;
                assert!(
                    !(delivery.is_unclaimed && grants.contains(&(device, cycle))),
                    "seed {seed}: {device:?}"
                );
                (volume > 0.0).then_some(((device, cycle), volume))
            });
            let billed = BTreeMap::from_iter(billed);
            let mut expected = volumes.clone();
            expected
                .retain(|key, _| key.0 == device && (!wiped.contains(&device) || billed.contains_key(key)));
            assert_eq!(billed, expected, "seed {seed}");
        }
    }
}
