//! The simulator's own behavior: determinism, the process and disk faults, and the client.

use nexmoor_core::crypto::{Digest, SigningKey, sign_digest};
use nexmoor_core::manifest::{Medium, Radio};
use nexmoor_core::{Event, NodeId};
use nexmoor_testbed::cpu::CpuProfile;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::simulator::{CycleSummary, Simulation, SimulationOptions};

use crate::support::create_ring;

fn start_ring() -> Simulation {
    Simulation::new(&create_ring(6).add_readings(0, |index| vec![index.into()]), 1).unwrap()
}

/// Returns the submission time of each input of `node`, and whether it was acknowledged.
fn get_submissions(simulation: &Simulation, node: NodeId) -> Vec<(f64, bool)> {
    let get_submission = |event: &HistoryEvent| match event {
        HistoryEvent::Input(input) if input.node == node => Some((input.submit_s, input.ack_s.is_some())),
        _ => None,
    };
    simulation.get_history().iter().filter_map(get_submission).collect()
}

fn assert_determinism(medium: Medium, mac_retry_count: u8, cpu_profile: CpuProfile) {
    let overrides = vec![("groundwater.method".into(), "jacobi".into())];
    let options = GenerateOptions {
        cycle_count: 1,
        overrides,
        cpu_profile,
        ..GenerateOptions::new(Kind::Valley, 100, 1)
    };
    let mut scenario = generate_scenario(&options).unwrap();
    scenario.deployment.radio = Radio { medium, mac_retry_count, ..scenario.deployment.radio };
    let run_simulation = |seed, thread_count, step_s| {
        let options = SimulationOptions { thread_count, ..SimulationOptions::new(seed) };
        let mut simulation = Simulation::with_options(&scenario, options).unwrap();
        while simulation.get_time_s() < 60.0 {
            simulation.run_for(step_s);
        }
        simulation.run_until(61.0);
        let statistics: Vec<_> =
            simulation.get_mesh().get_nodes().map(|node| simulation.get_statistics(node)).collect();
        assert!(statistics.iter().any(|statistics| match medium {
            Medium::Ideal => statistics.checked_sample_count > 0,
            _ => statistics.collision_count > 0,
        }));
        // The text compares equal where an input is NaN.
        let mut lines: Vec<_> = simulation.get_history().iter().map(|event| format!("{event:?}")).collect();
        lines.sort();
        (lines, statistics)
    };
    let expected = run_simulation(1, 1, 60.0);
    assert!(expected == run_simulation(1, 3, 0.0137));
    assert!(expected != run_simulation(2, 1, 60.0));
}

#[test]
fn a_run_depends_on_the_seed_and_not_on_threads_or_steps() {
    assert_determinism(Medium::Ideal, 0, CpuProfile::CortexA);
    assert_determinism(Medium::Hopping, 3, CpuProfile::CortexM4);
    assert_determinism(Medium::Shared, 0, CpuProfile::None);
}

#[test]
fn a_device_does_one_thing_at_a_time_at_the_speed_of_its_processor() {
    for (cpu_profile, expected_s) in
        [(CpuProfile::None, 0.0), (CpuProfile::CortexA, 0.1), (CpuProfile::CortexM4, 0.9)]
    {
        let mut scenario = create_ring(6);
        scenario.cpu_profile = cpu_profile;
        let (mut simulation, node) = (Simulation::new(&scenario, 1).unwrap(), NodeId(0));
        // Four handshakes take 16 key agreements, each of which costs about three signatures.
        assert!(simulation.get_statistics(node).cpu_time_s >= 0.45 * expected_s);
        simulation.run_until(40.0);
        let key = SigningKey::from_bytes(&[1; 32]);
        simulation
            .update_agent(node, |_, _| [Digest::default(); 100].map(|digest| sign_digest(&key, digest)));
        simulation.submit_input(node, &[1.0]).unwrap();
        simulation.run_to_end();
        let (submit_s, is_acknowledged) = get_submissions(&simulation, node)[0];
        assert!(
            is_acknowledged && (submit_s - 40.0 - expected_s).abs() < 0.01,
            "{cpu_profile:?}: {submit_s}"
        );
    }
}

#[test]
fn the_summary_reports_a_settled_cycle() {
    let scenario = create_ring(6).add_readings(0, |index| vec![index.into()]);
    let options = SimulationOptions { counts_messages: true, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&scenario, options).unwrap();
    simulation.run_to_end();
    assert_eq!(simulation.get_settled_value(NodeId(3), 0), Some(&[2.5][..]));
    let summary = CycleSummary::compute(&scenario, simulation.get_mesh(), 1, 0, simulation.get_history());
    assert_eq!((summary.honest_count, summary.stages[0].settled_count), (6, 6));
    assert!(summary.flood_ratio > Some(0.0) && summary.sent_bytes.unwrap().p50 > 0.0, "{summary:?}");
    assert!(simulation.take_message_counts()["Record"].byte_count > 64);
}

#[test]
fn the_last_input_is_retried_only_if_it_got_no_reply() {
    // Nine is the smallest mesh in which three failed devices leave a write quorum for the reply to device 2.
    let scenario = (create_ring(9).add_readings(0, |index| vec![index.into()]))
        .add_fault(FaultKind::Crash, [0], 0.0, 8.0)
        .add_fault(FaultKind::Pause, [1], 0.0, 9.0)
        .add_fault(FaultKind::Crash, [2], 26.0, 27.0)
        .add_fault(FaultKind::FailingWrites, [3], 0.0, 6.0);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_to_end();
    let [crashed, paused, answered, refused] =
        [0, 1, 2, 3].map(|index| get_submissions(&simulation, NodeId(index)));
    assert!(matches!(crashed[..], [(_, false), (8.0, _)]), "{crashed:?}");
    assert!(matches!(paused[..], [(_, false), (9.0, _)]), "{paused:?}");
    assert!(matches!(answered[..], [_]), "{answered:?}");
    assert!(matches!(refused[..], [(_, false)]), "{refused:?}");
}

#[test]
fn a_write_that_a_crash_interrupts_is_sometimes_kept_and_never_acknowledged() {
    let (mut simulation, node, mut kept_count) = (start_ring(), NodeId(0), 0);
    simulation.run_until(20.0);
    for index in 0..20 {
        let (previous_state, now_s) =
            (simulation.get_stored_state(node).unwrap().to_vec(), simulation.get_time_s());
        simulation.submit_input(node, &[f64::from(index) + 10.0]).unwrap();
        simulation.inject_fault(&Fault::new(FaultKind::Crash, [0], now_s + 0.001, now_s + 1.0)).unwrap();
        simulation.run_for(0.5);
        assert!(simulation.get_agent(node).is_none());
        kept_count += usize::from(simulation.get_stored_state(node).unwrap() != previous_state);
        simulation.run_for(3.0);
    }
    assert!((3..=17).contains(&kept_count), "{kept_count} of 20 writes were kept");
    assert!(get_submissions(&simulation, node)[1..].iter().all(|(_, is_acknowledged)| !is_acknowledged));
}

#[test]
fn disk_faults_change_the_state_that_the_next_boot_reads() {
    let mut simulation = start_ring();
    let kinds = [FaultKind::WipeDisk, FaultKind::StaleDisk { snapshot_at_s: 20.0 }, FaultKind::DamagedDisk];
    for (index, kind) in (0..).zip(kinds) {
        simulation.inject_fault(&Fault::new(kind, [index], 30.0, 31.0)).unwrap();
    }
    simulation.run_until(20.0);
    let snapshot = simulation.get_stored_state(NodeId(1)).unwrap().to_vec();
    simulation.submit_input(NodeId(1), &[50.0]).unwrap();
    simulation.run_until(30.5);
    assert_ne!(simulation.get_stored_state(NodeId(1)), Some(&snapshot[..]));
    simulation.run_until(31.001);
    assert_eq!([0, 1].map(|index| simulation.get_stored_state(NodeId(index))), [None, Some(&snapshot[..])]);
    assert!(simulation.get_other_events().contains(&(31.0, NodeId(2), Event::StoredStateDamaged)));
}

#[test]
#[should_panic(expected = "bytes are pending; the limit is 10; replay with seed 7")]
fn exceeding_the_pending_limit_is_a_violation() {
    let options = SimulationOptions { max_pending_bytes: 10, ..SimulationOptions::new(7) };
    Simulation::with_options(&create_ring(6).add_readings(0, |_| vec![1.0]), options).unwrap().run_to_end();
}

#[test]
fn a_suspension_that_ends_during_a_blackout_is_lifted_after_it() {
    let scenario = create_ring(6).add_readings(0, |index| vec![index.into()]);
    let scenario =
        scenario.add_fault(FaultKind::Suspend, [2], 30.0, 70.0).add_fault(FaultKind::Crash, 0..6, 60.0, 80.0);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    for (time_s, expected) in [(59.0, &[NodeId(2)][..]), (140.0, &[])] {
        simulation.run_until(time_s);
        assert_eq!(simulation.get_agent(NodeId(0)).unwrap().get_answers()[0].suspended[..], *expected);
    }
}
