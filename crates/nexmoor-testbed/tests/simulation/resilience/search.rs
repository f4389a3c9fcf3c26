//! A quick set of the fault search, and proof that the search can fail.

use nexmoor_core::{NodeId, Reason};
use nexmoor_testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::search::{Case, FailureKind, MeshSize, check_seed};
use nexmoor_testbed::simulator::{Role, Simulation};

use super::{create_ring, find_ordinary_device, list_settled_answers, start_settled_mesh};
use crate::support::get_seeds;

#[test]
fn the_first_seeds_keep_every_promise() {
    for seed in get_seeds(0..30) {
        if let Err(failure) = check_seed(seed, MeshSize::Small) {
            panic!("{failure}\nreplay: nexmoor search --seeds {seed}..{} --minimize", seed + 1);
        }
    }
}

#[test]
fn the_first_sharded_seeds_keep_every_promise() {
    for seed in get_seeds(0..6) {
        if let Err(failure) = check_seed(seed, MeshSize::Sharded) {
            panic!("{failure}\nreplay: nexmoor search --sharded --seeds {seed}..{} --minimize", seed + 1);
        }
    }
}

#[test]
#[should_panic(expected = "settle late")]
fn known_issue_some_seeds_settle_late_on_wisun() {
    let mut late_seeds = Vec::new();
    for seed in get_seeds(0..31) {
        if let Err(failure) = Case::generate_on_wisun(seed, MeshSize::Small).unwrap().check_promises() {
            assert!(
                failure.kind.is_liveness(),
                "{failure}\nreplay: nexmoor search --wisun --seeds {seed}..{}",
                seed + 1
            );
            late_seeds.push(seed);
        }
    }
    assert!(late_seeds.is_empty(), "the seeds {late_seeds:?} settle late");
}

#[test]
#[ignore = "needs minutes of CPU time"]
#[should_panic(expected = "settles late")]
fn known_issue_some_seeds_with_several_faults_settle_late() {
    for seed in get_seeds(9_500_000..9_505_000) {
        if let Err(failure) = check_seed(seed, MeshSize::Small) {
            assert!(failure.kind.is_liveness(), "seed {seed} breaks a safety rule: {failure}");
            panic!("seed {seed} settles late: {failure}");
        }
    }
}

#[test]
fn a_mesh_that_cannot_settle_fails_and_its_schedule_is_minimized() {
    let mut case = Case::generate(276, MeshSize::Small).unwrap();
    let nodes = 0..case.scenario.get_node_count() as u32;
    let silence = Fault::new(FaultKind::Loss { probability: 1.0 }, nodes, 0.0, Fault::NEVER_S);
    case.scenario.faults.push(silence.clone());
    assert_eq!(case.check_promises().unwrap_err().kind, FailureKind::Recovery);
    assert_eq!(case.minimize_schedule(FailureKind::Recovery).scenario.faults, [silence]);
}

/// See `journal/bugs/solvers/iterations_on_slow_radio.md`.
#[test]
fn the_mesh_recovers_from_three_wiped_disks_during_jacobi_on_a_slow_radio() {
    assert_eq!(check_seed(3_000_562, MeshSize::Small).err().map(|failure| failure.kind), None);
}

#[test]
fn the_last_cycle_without_replicas_follows_the_absence_timeout() {
    assert_eq!(check_seed(770_060, MeshSize::Sharded).err().map(|failure| failure.kind), None);
}

/// Units of the binding iteration move to restarted hosts, which run them only once a round has confirmed their boots.
#[test]
fn the_binding_iteration_waits_for_no_unconfirmed_host() {
    for seed in [4_006_880, 4_019_826] {
        assert_eq!(check_seed(seed, MeshSize::Small).err().map(|failure| failure.kind), None, "seed {seed}");
    }
}

/// On this chain, every pair of the collecting site with a common neighbor includes the corrupt device 15.
#[test]
fn a_member_that_its_site_needs_gets_no_honest_device_suspended() {
    let mut scenario = Case::generate(1_304_284, MeshSize::Small).unwrap().scenario;
    scenario.faults.retain(|fault| fault.kind.is_corrupt_firmware() && fault.nodes == [NodeId(15)]);
    assert_eq!(scenario.faults.len(), 1);
    for seed in [1, 2, 1_304_284] {
        let mut simulation = Simulation::new(&scenario, seed).unwrap();
        simulation.run_until(220.0);
        let answers = Vec::from_iter(list_settled_answers(simulation.get_history()));
        assert!(answers.iter().any(|answer| answer.binding_cycle > Some(0)));
        assert!(answers.iter().all(|answer| !answer.suspended.contains(&NodeId(12))), "seed {seed}");
    }
}

/// Returns the seconds from the end of the faults of `seed` until an outcome confirms the boot of `node`.
fn measure_catch_up_time(seed: u64, node: NodeId) -> f64 {
    let case = Case::generate(seed, MeshSize::Small).unwrap();
    let (simulation, _) = case.run_simulation().unwrap();
    let times_s = simulation.get_history().iter().filter_map(|event| match event {
        HistoryEvent::Answer(answer) if answer.node == node && answer.reason != Some(Reason::CatchingUp) => {
            Some(answer.time_s - case.quiet_s).filter(|time_s| *time_s > 0.0)
        }
        _ => None,
    });
    times_s.fold(f64::INFINITY, f64::min)
}

/// The first proposer has spent its airtime budget, and its stuck firmware gets no proposal endorsed.
#[test]
fn a_proposer_does_not_postpone_the_failover_of_a_round_that_it_has_begun() {
    let time_s = measure_catch_up_time(1_200_591, NodeId(2));
    assert!(time_s < 60.0, "device 2 caught up after {time_s} s");
}

/// The leader of device 1 is corrupt, and only the second member may stand in.
#[test]
fn an_overdue_record_goes_to_a_member_that_may_stand_in() {
    let time_s = measure_catch_up_time(1_405_894, NodeId(1));
    assert!(time_s < 60.0, "device 1 caught up after {time_s} s");
}

/// `journal/decisions/fault-search.md` describes each seed.
#[test]
fn the_traced_seeds_with_corrupt_firmware_keep_every_promise() {
    for seed in [1_300_479, 1_303_345, 1_405_783, 1_405_894] {
        if let Err(failure) = check_seed(seed, MeshSize::Small) {
            panic!("seed {seed}: {failure}");
        }
    }
}

/// The proposer of round 4 has led the decided summaries of three regions, which its signers must fetch from it.
#[test]
fn the_signers_accept_a_reused_summary_that_the_proposer_has_led() {
    if let Err(failure) = check_seed(9_501_414, MeshSize::Small) {
        panic!("{failure}");
    }
}

/// See `journal/bugs/fleet/burst_loss_suspends_reachable_device.md`.
#[test]
fn burst_loss_does_not_let_a_short_absence_timeout_suspend_a_reachable_device() {
    if let Err(failure) = check_seed(4_014_340, MeshSize::Small) {
        panic!("{failure}");
    }
}

/// Every certificate of one collecting site needs device 14. See `journal/bugs/rounds/site_needs_corrupt_member.md`.
#[test]
#[should_panic(expected = "device 0 caught up after")]
fn known_issue_a_corrupt_member_that_its_site_needs_delays_a_restarted_device() {
    let mut scenario = Case::generate(4_008_936, MeshSize::Small).unwrap().scenario;
    scenario.faults.retain(|fault| fault.kind.is_corrupt_firmware());
    scenario.faults[0].nodes = vec![NodeId(14)];
    let mut simulation = Simulation::new(&scenario.add_fault(FaultKind::Crash, [0], 40.0, 41.0), 1).unwrap();
    simulation.run_until(101.0);
    let reason = simulation.get_agent(NodeId(0)).unwrap().get_answers()[0].reason;
    assert_ne!(reason, Some(Reason::CatchingUp), "device 0 caught up after more than 60 s");
}

/// The firmware turns corrupt at each of several times after the restart.
#[test]
#[should_panic(expected = "the restarted device is still catching up")]
fn known_issue_a_leader_that_turns_corrupt_keeps_a_restarted_device_catching_up() {
    for delay_s in (0..24).map(|index| 0.25 * f64::from(index)) {
        let mut simulation = start_settled_mesh(&create_ring(24));
        let leader = simulation.find_leader(Role::RegionLeader(0));
        let victim = find_ordinary_device(simulation.get_mesh(), 0);
        let firmware = FaultKind::CorruptFirmware(FirmwareMode::Stuck);
        for fault in [
            Fault::new(FaultKind::DamagedDisk, [victim.0], 40.0, 41.0),
            Fault::new(firmware, [leader.0], 41.0 + delay_s, Fault::NEVER_S),
        ] {
            simulation.inject_fault(&fault).unwrap();
        }
        simulation.run_until(161.0);
        assert!(
            !simulation.get_status(victim).unwrap().is_catching_up,
            "the restarted device is still catching up after 120 s, with delay_s {delay_s}"
        );
    }
}
