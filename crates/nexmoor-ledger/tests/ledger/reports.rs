//! Every confirmed delivery reaches the ledger, in a batch or from its own device, and an export knows what it lacks.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::crypto::{SoftwareVerifier, decode_value, encode_value};
use nexmoor_core::delivery::{Event, ReportBatch, ReportError, SignedReport};
use nexmoor_core::manifest::Medium;
use nexmoor_core::time::Uptime;
use nexmoor_core::wire::{PartKey, Statement};
use nexmoor_ledger::{Grouping, MissingReports, Recorder, export_csv};
use nexmoor_processors::build_registry;
use nexmoor_testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor_testbed::generate::{GenerateOptions, generate_scenario};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use crate::billing::{NOW, VALVE, deliver_water, read_device, record_interval, sum_volumes};
use crate::fleet::create_options;
use crate::offers::find_offer_time_s;
use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_options, build_short_scenario};

const FLEET_SIZE: usize = 100;

/// Returns two shards on a radio that is too slow for a signed report of each device in each cycle of 60 s.
pub fn build_fleet_scenario(cycle_count: usize) -> Scenario {
    let options = build_options(FLEET_SIZE, cycle_count);
    let (medium, radio_profile) = (Medium::Hopping, "wisun_fsk_150".into());
    generate_scenario(&GenerateOptions {
        cycle_duration_s: 60.0,
        input_window_s: 2.0,
        medium,
        radio_profile,
        ..options
    })
    .unwrap()
}

fn record_until(simulation: &mut Simulation, recorder: &mut Recorder, end_s: f64) {
    SimulatedAgent::new(simulation, NodeId(0)).record_until(recorder, end_s);
}

/// Claims the current cycle at each running device, reports a volume in liters, and returns the sum of those.
pub fn deliver_fleet_water(simulation: &mut Simulation) -> f64 {
    let (claim_id, mut total) = (simulation.get_time_s().to_string(), 0.0);
    for node in (0..FLEET_SIZE as u32).map(NodeId) {
        if simulation.claim_cycle(node, &claim_id).transpose().unwrap().is_some() {
            let volume = f64::from(node.0 * 977 % 3000) / 1e3;
            total += simulation.report_delivery(node, &claim_id, volume, NOW).unwrap().unwrap().delivered;
        }
    }
    total
}

fn find_missing_reports(file: &TemporaryLedger) -> MissingReports {
    let options = create_options(Grouping::Cycle, None);
    export_csv(&mut file.open_ledger(), &build_registry(), &options, std::io::sink()).unwrap().missing_reports
}

fn list_volumes(file: &TemporaryLedger, node: NodeId, cycle_count: usize) -> Vec<f64> {
    (0..cycle_count).map(|index| read_device(file, index, node).volumes.delivered).collect()
}

fn count_signed_bytes(file: &TemporaryLedger) -> usize {
    let query = "SELECT sum(length(content)) FROM delivery_signatures";
    rusqlite::Connection::open(&file.path).unwrap().query_row(query, [], |row| row.get(0)).unwrap()
}

#[test]
fn a_fleets_deliveries_arrive_within_a_cycle_in_certified_batches_of_a_few_bytes_each() {
    let (mut simulation, file) =
        (Simulation::new(&build_fleet_scenario(5), 1).unwrap(), TemporaryLedger::new());
    let (mut recorder, mut total) = (file.create_recorder(), 0.0);
    for time_s in [25.0, 100.0, 175.0] {
        record_until(&mut simulation, &mut recorder, time_s);
        assert!((sum_all_volumes(&file) - total).abs() < 1e-9, "at {time_s} s");
        total += deliver_fleet_water(&mut simulation);
    }
    record_until(&mut simulation, &mut recorder, 239.0);
    assert!((sum_all_volumes(&file) - total).abs() < 1e-9);
    assert!(count_signed_bytes(&file) < 3 * FLEET_SIZE * 8, "{} bytes", count_signed_bytes(&file));
    let verification = file.verify_against(&simulation).unwrap();
    assert!(verification.valid_report_count >= 3 * FLEET_SIZE && verification.report_failures.is_empty());
    assert!(verification.missing_reports.is_empty() && verification.damage.is_none(), "{verification:?}");

    // Byte 40 is among the packed volumes.
    let statement = "UPDATE delivery_signatures
        SET content = unhex(substr(hex(content), 1, 80) || iif(substr(hex(content), 81, 2) = '00', '01', '00') || substr(hex(content), 83))";
    assert_eq!(file.copy_and_alter(statement).verify_against(&simulation).unwrap().valid_report_count, 0);
}

#[test]
fn a_whole_collecting_site_cannot_sign_for_the_devices_of_its_shard() {
    let (mut simulation, file) =
        (Simulation::new(&build_fleet_scenario(2), 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(25.0);
    let total = deliver_fleet_water(&mut simulation);
    record_interval(&mut simulation, &file, 25.0, 119.0);
    assert!((sum_volumes(&file).delivered - total).abs() < 1e-9);
    let (signed, mesh) = (list_signed_reports(&file).remove(0), simulation.get_mesh());
    let shard = mesh.get_node_shard(signed.verify_reports(mesh, &SoftwareVerifier).unwrap()[0].0);
    let SignedReport::Aggregate(batch, _) = signed else { panic!("{signed:?} is no batch") };
    let members = &mesh.get_first_configuration().get_collecting_site(mesh, shard).members;
    let certificate = simulation.get_plan().certify_statement(CertifiedBatch(batch.clone()), members);
    let forged = SignedReport::Aggregate(batch, certificate.signatures.aggregate.as_ref().unwrap().signature);
    assert_eq!(forged.verify_reports(mesh, &SoftwareVerifier), None);
}

#[derive(Clone, serde::Serialize)]
struct CertifiedBatch(ReportBatch);

impl Statement for CertifiedBatch {
    const DOMAIN: &'static str = "report batch";
}

/// A signed report of every device takes the recorder over a third of the period.
#[test]
fn in_a_large_mesh_without_bls_keys_each_device_signs_the_deliveries_of_several_cycles() {
    let mut scenario = build_fleet_scenario(14);
    scenario.deployment.aggregates_signatures = Some(false);
    scenario.deployment.workflow.policy.period = Duration::from_secs(30);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let (mut recorder, mut total) = (file.create_recorder(), 0.0);
    for cycle in 2..8 {
        record_until(&mut simulation, &mut recorder, 30.0 * f64::from(cycle) + 27.0);
        total += deliver_fleet_water(&mut simulation);
    }
    record_until(&mut simulation, &mut recorder, 419.0);
    let reports = list_signed_reports(&file);
    assert!(reports.iter().all(|signed| matches!(signed, SignedReport::Device(..))));
    assert!(reports.len() <= 5 * FLEET_SIZE, "{} reports", reports.len());
    assert_eq!(find_missing_reports(&file), MissingReports::default());
    assert!((sum_volumes(&file).delivered - total).abs() < 1e-9, "{:?} of {total}", sum_volumes(&file));
}

fn sum_all_volumes(file: &TemporaryLedger) -> f64 {
    if file.open_ledger().find_latest_cycle().unwrap().is_some() { sum_volumes(file).delivered } else { 0.0 }
}

#[test]
fn new_reports_arrive_while_the_recorder_fills_a_gap_of_many_rounds() {
    let (mut simulation, file) =
        (Simulation::new(&build_fleet_scenario(60), 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(3025.0);
    let mut recorder = file.create_recorder();
    let total = deliver_fleet_water(&mut simulation);
    record_until(&mut simulation, &mut recorder, 3110.0);
    assert!(file.open_ledger().list_cycles(0.0..f64::MAX).unwrap().len() < 40);
    assert!((sum_volumes(&file).delivered - total).abs() < 1e-9);
}

/// Asserts that every delivery is billed while `dead_count` members of a collecting site are dead. Returns the signed bytes.
fn bill_without_site_members(dead_count: usize, aggregates_signatures: bool) -> usize {
    let mut scenario = build_fleet_scenario(6);
    scenario.deployment.aggregates_signatures = Some(aggregates_signatures);
    let mesh = Simulation::new(&scenario, 1).unwrap().get_mesh().clone();
    let site =
        mesh.get_first_configuration().get_collecting_site(&mesh, mesh.get_shards()[1]).members.clone();
    let failed = site.iter().take(dead_count).map(|node| node.0);
    let scenario = scenario.add_fault(FaultKind::Crash, failed, 40.0, Fault::NEVER_S);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let mut recorder = file.create_recorder();
    record_until(&mut simulation, &mut recorder, 150.0);
    let total = deliver_fleet_water(&mut simulation);
    record_until(&mut simulation, &mut recorder, 299.0);
    assert!((sum_volumes(&file).delivered - total).abs() < 1e-9);
    count_signed_bytes(&file)
}

#[test]
fn a_shard_whose_planned_site_is_dead_sends_its_reports_with_their_own_signatures() {
    assert!(bill_without_site_members(5, true) > 30 * 100);
}

#[test]
fn a_shard_whose_planned_site_has_lost_its_quorum_is_billed_with_and_without_bls_keys() {
    bill_without_site_members(3, true);
    assert!(bill_without_site_members(3, false) > 30 * 100);
}

/// Records the first cycle, and lets the fleet deliver in eight more until 740 s. Also returns the delivered volume.
fn build_backlog() -> (Simulation, TemporaryLedger, f64) {
    let (mut simulation, file) =
        (Simulation::new(&build_fleet_scenario(20), 1).unwrap(), TemporaryLedger::new());
    record_interval(&mut simulation, &file, 0.0, 59.0);
    let mut total = 0.0;
    for cycle in 1..9 {
        simulation.run_until(60.0 * f64::from(cycle) + 25.0);
        total += deliver_fleet_water(&mut simulation);
    }
    simulation.run_until(740.0);
    (simulation, file, total)
}

fn list_signed_reports(file: &TemporaryLedger) -> Vec<SignedReport> {
    let connection = rusqlite::Connection::open(&file.path).unwrap();
    let mut statement = connection.prepare("SELECT content FROM delivery_signatures").unwrap();
    let rows = statement.query_map([], |row| row.get::<_, Vec<u8>>(0)).unwrap();
    rows.map(|content| decode_value(&content.unwrap()).unwrap()).collect()
}

#[test]
fn a_backlog_arrives_in_bundles_and_a_restarted_recorder_fetches_none_again() {
    let (mut simulation, file, total) = build_backlog();
    record_interval(&mut simulation, &file, 740.0, 830.0);
    let bundles = Vec::from_iter(
        list_signed_reports(&file).into_iter().filter(|signed| matches!(signed, SignedReport::Bundle(..))),
    );
    assert!(!bundles.is_empty() && (sum_volumes(&file).delivered - total).abs() < 1e-9);
    record_interval(&mut simulation, &file, 830.0, 950.0);
    let ids = Vec::from_iter(list_signed_reports(&file).iter().flat_map(SignedReport::list_replica_ids));
    assert_eq!(BTreeSet::from_iter(&ids).len(), ids.len());
}

/// The recorder stops for 100 cycles. Device 1 delivers in the first of them, like all others, and then fails for good.
#[test]
fn a_long_backlog_comes_from_the_devices_first_and_an_export_is_incomplete_until_the_replicas_are_read() {
    let scenario = build_fleet_scenario(1).add_fault(FaultKind::Crash, [1], 199.0, Fault::NEVER_S);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    record_interval(&mut simulation, &file, 0.0, 59.0);
    simulation.run_until(85.0);
    let total = deliver_fleet_water(&mut simulation);
    simulation
        .inject_fault(&Fault::new(
            FaultKind::Crash,
            (0..FLEET_SIZE as u32).filter(|node| *node != 1),
            200.0,
            6000.0,
        ))
        .unwrap();
    simulation.run_until(6170.0);
    static HISTORY_COUNT: AtomicUsize = AtomicUsize::new(0);
    let alter_part = |key: PartKey, _: &mut Vec<u8>| {
        HISTORY_COUNT.fetch_add((key.region == Some(PartKey::HISTORY_REGION)).into(), Ordering::Relaxed);
    };
    let (mut recorder, mut states) = (file.create_recorder(), Vec::new());
    for step in 1..=40 {
        let corrupt_holders = simulation.get_mesh().get_nodes().collect();
        SimulatedAgent { simulation: &mut simulation, node: NodeId(0), corrupt_holders, alter_part }
            .record_until(&mut recorder, 6170.0 + 15.0 * f64::from(step));
        let lacking_volume = total - sum_volumes(&file).delivered;
        states.push((
            (lacking_volume * 1e3).round() / 1e3,
            find_missing_reports(&file).backlog_cycle.is_some(),
        ));
    }
    states.dedup();
    assert!(states.ends_with(&[(0.0, false)]), "{states:?}");
    let history_count = HISTORY_COUNT.load(Ordering::Relaxed);
    assert!(history_count > FLEET_SIZE * 2 / 3, "{history_count} histories");
    assert!(
        states.iter().all(|(lacking_volume, is_flagged)| *lacking_volume == 0.0 || *is_flagged),
        "{states:?}"
    );
}

/// Each bundle has the expected rows, and the signature of another one.
#[test]
fn the_batches_of_a_bundle_with_an_invalid_signature_are_fetched_one_by_one() {
    let (mut simulation, file, total) = build_backlog();
    let alter_part = |key: PartKey, bytes: &mut Vec<u8>| match key.region {
        Some(PartKey::BUNDLE_REGION) => {
            let mut reports: Vec<SignedReport> = decode_value(bytes).unwrap();
            for signed in &mut reports {
                if let SignedReport::Bundle(_, signature) = signed {
                    *signature = signature.add_signature(signature).unwrap();
                }
            }
            *bytes = encode_value(&reports);
        }
        Some(PartKey::HISTORY_REGION) => bytes.clear(),
        _ => {}
    };
    let corrupt_holders = simulation.get_mesh().get_nodes().collect();
    SimulatedAgent { simulation: &mut simulation, node: NodeId(0), corrupt_holders, alter_part }
        .record_until(&mut file.create_recorder(), 890.0);
    assert!(list_signed_reports(&file).iter().all(|signed| !matches!(signed, SignedReport::Bundle(..))));
    assert!((sum_volumes(&file).delivered - total).abs() < 1e-9);
}

#[test]
fn an_export_is_incomplete_while_the_recorder_has_a_backlog() {
    let (mut simulation, file, total) = build_backlog();
    let (mut recorder, mut states) = (file.create_recorder(), Vec::new());
    for step in 1..=100 {
        record_until(&mut simulation, &mut recorder, 740.0 + f64::from(step));
        states.push((
            find_missing_reports(&file).backlog_cycle.is_some(),
            sum_volumes(&file).delivered > total - 1e-9,
        ));
    }
    states.dedup();
    assert!(states.contains(&(true, false)) && states.ends_with(&[(false, true)]), "{states:?}");
}

#[test]
fn a_backlog_stays_known_while_the_recorder_cannot_reach_the_replicas() {
    let (mut simulation, file, total) = build_backlog();
    let (mut recorder, mut time_s) = (file.create_recorder(), 740.0);
    while find_missing_reports(&file).backlog_cycle.is_none() && time_s < 840.0 {
        time_s += 1.0;
        record_until(&mut simulation, &mut recorder, time_s);
    }
    simulation
        .inject_fault(&Fault::new(FaultKind::Pause, 1..FLEET_SIZE as u32, time_s, time_s + 400.0))
        .unwrap();
    for end_s in [time_s + 190.0, time_s + 380.0] {
        record_until(&mut simulation, &mut recorder, end_s);
        assert!(sum_volumes(&file).delivered < total - 1.0);
        assert!(find_missing_reports(&file).backlog_cycle.is_some(), "at {end_s} s");
        recorder = file.create_recorder();
    }
    record_until(&mut simulation, &mut recorder, time_s + 700.0);
    assert!(find_missing_reports(&file).is_empty() && sum_volumes(&file).delivered > total - 1e-9);
}

/// The returned valve delivers 1, 2 and 3 in the first cycles. Both replicas of its second report lose their disks.
fn lose_second_report() -> (Simulation, TemporaryLedger, NodeId) {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(20, 8, 60.0), 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(20.0);
    let holders = simulation.get_agent(NodeId(0)).unwrap().list_report_holders();
    let valve = (1..20).map(NodeId).find(|node| !holders.contains(node)).unwrap();
    deliver_water(&mut simulation, valve, 20.0, Some(1.0));
    record_interval(&mut simulation, &file, 20.0, 59.0);
    deliver_water(&mut simulation, valve, 80.0, Some(2.0));
    simulation.run_until(90.0);
    let has_reports = |node: &u32| simulation.get_agent(NodeId(*node)).unwrap().count_replica_bytes() > 0;
    let replicas = Vec::from_iter((0..20).filter(has_reports));
    simulation.inject_fault(&Fault::new(FaultKind::WipeDisk, replicas, 90.0, 91.0)).unwrap();
    deliver_water(&mut simulation, valve, 140.0, Some(3.0));
    simulation.run_until(150.0);
    (simulation, file, valve)
}

#[test]
fn a_report_that_no_replica_has_is_fetched_from_its_device_and_billed_in_its_own_cycle() {
    let (mut simulation, file, valve) = lose_second_report();
    record_interval(&mut simulation, &file, 150.0, 230.0);
    assert_eq!(list_volumes(&file, valve, 3), [1.0, 2.0, 3.0]);
    assert!(find_missing_reports(&file).is_empty());
}

/// One replica lists an id that no report has.
#[test]
fn a_replica_that_withholds_a_listed_report_keeps_no_export_incomplete() {
    let (mut simulation, file, valve) = lose_second_report();
    let has_reports = |node: &NodeId| simulation.get_agent(*node).unwrap().count_replica_bytes() > 0;
    let corrupt_holders = Vec::from_iter((1..20).map(NodeId).find(has_reports));
    let alter_part = |key: PartKey, bytes: &mut Vec<u8>| {
        // Byte 10 is in the first id.
        if key.region == Some(PartKey::REPORT_INDEX_REGION) && bytes.len() > 16 {
            bytes[10] ^= 1;
        }
    };
    let mut recorder = file.create_recorder();
    let mut agent =
        SimulatedAgent { simulation: &mut simulation, node: NodeId(0), corrupt_holders, alter_part };
    for end_s in [400.0, 440.0, 479.0] {
        agent.record_until(&mut recorder, end_s);
        assert!(find_missing_reports(&file).is_empty(), "at {end_s} s");
    }
    assert_eq!(list_volumes(&file, valve, 3), [1.0, 2.0, 3.0]);
}

#[test]
fn an_export_names_the_device_of_a_lost_report_until_that_device_returns() {
    let (mut simulation, file, valve) = lose_second_report();
    simulation.inject_fault(&Fault::new(FaultKind::Crash, [valve.0], 150.0, 300.0)).unwrap();
    let mut recorder = file.create_recorder();
    record_until(&mut simulation, &mut recorder, 290.0);
    assert_eq!(list_volumes(&file, valve, 3), [1.0, 0.0, 3.0]);
    assert_eq!(Vec::from_iter(find_missing_reports(&file).devices), [valve.0.to_string()]);
    assert_eq!(file.verify_against(&simulation).unwrap().missing_reports, find_missing_reports(&file));
    record_until(&mut simulation, &mut recorder, 479.0);
    assert!(list_volumes(&file, valve, 3) == [1.0, 2.0, 3.0] && find_missing_reports(&file).is_empty());
}

#[test]
fn reports_go_on_while_no_replica_can_write_its_archive() {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(9, 7, 60.0), 1).unwrap(), TemporaryLedger::new());
    simulation.disable_archive_writes();
    (0..5).for_each(|cycle| {
        _ = deliver_water(&mut simulation, VALVE, 60.0 * f64::from(cycle) + 20.0, Some(1.0))
    });
    record_interval(&mut simulation, &file, 270.0, 400.0);
    assert_eq!(list_volumes(&file, VALVE, 5), [1.0; 5]);
}

/// It reports 600 times meanwhile.
#[test]
fn the_reports_of_a_device_with_corrupt_firmware_are_billed_in_their_cycles_after_its_repair() {
    let firmware = FaultKind::CorruptFirmware(FirmwareMode::Covert { relative_bias: 0.1 });
    let scenario = build_short_scenario(9, 20, 60.0).add_fault(firmware, [VALVE.0], 0.0, 300.0);
    let scenario = scenario.add_fault(FaultKind::Crash, [VALVE.0], 300.0, 301.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    for index in 0..600 {
        simulation.run_until(70.0 + 60.0 * f64::from(index / 200) + 0.1 * f64::from(index % 200));
        simulation.report_delivery(VALVE, &index.to_string(), 0.25, NOW).unwrap().unwrap();
    }
    record_interval(&mut simulation, &file, 240.0, 900.0);
    assert_eq!(list_volumes(&file, VALVE, 5), [0.0, 50.0, 50.0, 50.0, 0.0]);
}

fn isolate_valve(simulation: &mut Simulation, end_s: f64) {
    let sides = vec![vec![VALVE], (0..8).map(NodeId).collect()];
    let fault =
        Fault::new(FaultKind::Partition { sides, one_way: false }, [], simulation.get_time_s(), end_s);
    simulation.inject_fault(&fault).unwrap();
}

/// Returns the column `name` of the lines with delivered water.
pub fn list_billed_fields(file: &TemporaryLedger, name: &str) -> Vec<String> {
    let [fields, volumes] =
        [name, "delivered"].map(|name| file.export_column(&create_options(Grouping::Device, None), name));
    fields
        .into_iter()
        .zip(volumes)
        .filter(|(_, volume)| !["", "0"].contains(&volume.as_str()))
        .map(|(field, _)| field)
        .collect()
}

#[test]
fn outage_water_is_billed_by_its_time_after_a_change_of_period_and_blocks_no_later_claim() {
    let scenario = build_short_scenario(9, 20, 60.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(70.0);
    isolate_valve(&mut simulation, 600.0);
    let mut deployment = scenario.deployment.clone();
    deployment.workflow.policy.period = Duration::from_secs(180);
    deployment.schedule_change.unix_time = Some(simulation.get_unix_time() + Duration::from_secs(70));
    simulation.plan_update(&deployment, &[]).unwrap();
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    // Cycle 3 begins at 180 s. The valve takes these times for cycles 5 and 6.
    for time_s in [310.0, 370.0] {
        simulation.run_until(time_s);
        simulation.report_delivery(VALVE, &time_s.to_string(), 0.5, NOW).unwrap().unwrap();
    }
    deliver_water(&mut simulation, VALVE, 800.0, Some(2.0));
    record_interval(&mut simulation, &file, 800.0, 899.0);
    assert_eq!(list_volumes(&file, VALVE, 7), [0.0, 0.0, 0.0, 0.5, 0.5, 0.0, 2.0]);
}

#[derive(Clone, Copy, PartialEq)]
enum Restart {
    /// The system's monotonic clock runs on.
    Agent,
    System,
}

/// Gives the valve's agent the monotonic clock of a system that has run since the simulation began.
fn set_uptime(simulation: &mut Simulation) {
    let uptime = Uptime { clock_id: [1; 8], elapsed: Duration::from_secs_f64(simulation.get_time_s()) };
    simulation.update_agent(VALVE, |agent, now| agent.set_uptime(now, uptime)).unwrap();
}

/// The valve's clock is wrong by `offset_s` while it is cut off. It reports outage water in cycles 1 and 2, and may restart
/// before it returns. Returns its volumes in the first nine cycles, of which it claims the last.
fn bill_misdated_water(offset_s: f64, restart: Option<Restart>) -> Vec<f64> {
    let mut scenario = build_short_scenario(9, 12, 60.0).add_fault(
        FaultKind::ClockJump { offset_s },
        [VALVE.0],
        40.0,
        190.0,
    );
    if restart.is_some() {
        scenario = scenario.add_fault(FaultKind::Crash, [VALVE.0], 170.0, 171.0);
    }
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(30.0);
    isolate_valve(&mut simulation, 200.0);
    // A running agent would keep the mesh's time.
    simulation.inject_fault(&Fault::new(FaultKind::Crash, [VALVE.0], 45.0, 46.0)).unwrap();
    for (time_s, volume) in [(100.0, 0.5), (160.0, 0.25)] {
        simulation.run_until(time_s);
        set_uptime(&mut simulation);
        simulation.report_delivery(VALVE, &time_s.to_string(), volume, NOW).unwrap().unwrap();
    }
    simulation.run_until(172.0);
    if restart == Some(Restart::Agent) {
        set_uptime(&mut simulation);
    }
    simulation.run_until(510.0);
    if simulation.claim_cycle(VALVE, "claim").unwrap().is_ok() {
        simulation.report_delivery(VALVE, "claim", 2.0, NOW).unwrap().unwrap();
    }
    record_interval(&mut simulation, &file, 510.0, 719.0);
    let volumes = list_volumes(&file, VALVE, 9);
    assert_eq!(volumes.iter().sum::<f64>(), sum_volumes(&file).delivered);
    volumes
}

const REDATED_VOLUMES: [f64; 9] = [0.0, 0.5, 0.25, 0.0, 0.0, 0.0, 0.0, 0.0, 2.0];

#[test]
fn outage_water_under_a_wrong_clock_is_billed_in_its_true_cycle_and_blocks_no_later_claim() {
    for offset_s in [360.0, 86_400.0, -86_400.0] {
        assert_eq!(bill_misdated_water(offset_s, None), REDATED_VOLUMES, "offset_s = {offset_s}");
    }
}

/// The valve has a right clock, and reports outage water in cycles 1 and 2, while the other devices are off. They return at
/// 200 s with clocks that are wrong until 500 s. The valve restarts before its reports, while the mesh time is wrong, or both.
#[test]
fn outage_water_under_a_right_clock_keeps_its_cycle_although_the_mesh_returns_with_wrong_clocks() {
    let restarts_s: [&[f64]; 3] = [&[70.0], &[450.0], &[70.0, 450.0]];
    for (offset_s, restarts_s) in restarts_s.into_iter().flat_map(|own| [(86_400.0, own), (-86_400.0, own)]) {
        let scenario = build_short_scenario(9, 20, 60.0)
            .add_fault(FaultKind::Crash, 0..8, 40.0, 200.0)
            .add_fault(FaultKind::ClockJump { offset_s }, 0..8, 100.0, 500.0);
        let scenario = restarts_s.iter().fold(scenario, |scenario, time_s| {
            scenario.add_fault(FaultKind::Crash, [VALVE.0], *time_s, time_s + 1.0)
        });
        let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
        deliver_water(&mut simulation, VALVE, 20.0, Some(2.0));
        record_until(&mut simulation, &mut file.create_recorder(), 39.0);
        for (time_s, volume) in [(100.0, 0.5), (160.0, 0.25)] {
            simulation.run_until(time_s);
            simulation.report_delivery(VALVE, &time_s.to_string(), volume, NOW).unwrap().unwrap();
        }
        simulation.run_until(700.0);
        record_until(&mut simulation, &mut file.create_recorder(), 1100.0);
        let volumes = [1, 2].map(|index| {
            let devices = file.open_ledger().read_unrecorded_cycle(simulation.get_first_cycle() + index);
            devices.unwrap().iter().map(|device| device.volumes.delivered).sum::<f64>()
        });
        let total = sum_volumes(&file).delivered;
        assert_eq!(
            (volumes, total),
            ([0.5, 0.25], 2.75),
            "offset_s = {offset_s}, restarts_s = {restarts_s:?}"
        );
    }
}

/// As the previous test, but the valve's system is off while the mesh time steps forward to the true one.
#[test]
#[should_panic(expected = "the water is misdated")]
fn known_issue_outage_water_stays_moved_if_its_device_is_off_while_the_mesh_time_steps_forward() {
    let scenario = build_short_scenario(9, 20, 60.0)
        .add_fault(FaultKind::Crash, 0..8, 40.0, 200.0)
        .add_fault(FaultKind::ClockJump { offset_s: -86_400.0 }, 0..8, 100.0, 500.0)
        .add_fault(FaultKind::Crash, [VALVE.0], 70.0, 71.0)
        .add_fault(FaultKind::Crash, [VALVE.0], 450.0, 600.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    record_interval(&mut simulation, &file, 0.0, 39.0);
    simulation.run_until(100.0);
    simulation.report_delivery(VALVE, "outage", 0.5, NOW).unwrap().unwrap();
    simulation.run_until(700.0);
    record_until(&mut simulation, &mut file.create_recorder(), 850.0);
    let devices = file.open_ledger().read_unrecorded_cycle(simulation.get_first_cycle() + 1).unwrap();
    assert_eq!(devices.len(), 1, "the water is misdated");
}

#[test]
fn outage_water_under_a_clock_that_is_ahead_or_provably_behind_is_billed_in_its_true_cycle_after_a_restart() {
    for offset_s in [65.0, 360.0, 86_400.0, -86_400.0] {
        let volumes = bill_misdated_water(offset_s, Some(Restart::System));
        assert_eq!(volumes, REDATED_VOLUMES, "offset_s = {offset_s}");
    }
}

#[test]
fn outage_water_under_any_clock_is_billed_in_its_true_cycle_after_a_restart_of_only_the_agent() {
    assert_eq!(bill_misdated_water(-70.0, Some(Restart::Agent)), REDATED_VOLUMES);
}

#[test]
#[should_panic(expected = "the water is misdated")]
fn known_issue_outage_water_under_a_clock_that_is_slightly_behind_stays_misdated_after_a_reboot() {
    assert_eq!(bill_misdated_water(-70.0, Some(Restart::System)), REDATED_VOLUMES, "the water is misdated");
}

#[test]
fn water_of_a_cycle_without_a_round_is_billed_to_the_farm_that_its_device_had_then() {
    let scenario = build_short_scenario(9, 10, 60.0).add_fault(FaultKind::Pause, 0..8, 60.0, 180.5);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(170.0);
    simulation.report_delivery(VALVE, "outage", 0.5, NOW).unwrap().unwrap();
    simulation.run_until(250.0);
    let mut deployment = scenario.deployment.clone();
    let seller = std::mem::replace(&mut deployment.devices[VALVE.to_index()].group, "Buyer".into());
    simulation.plan_update(&deployment, &[]).unwrap();
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    record_interval(&mut simulation, &file, 400.0, 500.0);
    assert_eq!(simulation.get_manifest_version(NodeId(0)), 2);
    assert_eq!(list_billed_fields(&file, "farm"), [seller.to_string()]);
}

/// A rotation of the operator key skips versions too.
#[test]
fn a_retired_device_is_billed_although_the_manifest_has_skipped_many_versions() {
    let scenario = build_short_scenario(9, 10, 60.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    record_interval(&mut simulation, &file, 0.0, 59.0);
    deliver_water(&mut simulation, VALVE, 80.0, Some(0.75));
    let mut deployment = scenario.deployment.clone();
    deployment.devices.pop();
    deployment.links.retain(|link| !link.nodes.contains(&VALVE));
    deployment.workflow.stages.truncate(2);
    (0..40).for_each(|_| _ = simulation.plan_update(&deployment, &[]).unwrap());
    simulation.submit_manifest(NodeId(0), 41).unwrap().unwrap();
    assert!(simulation.wait_until(200.0, |simulation| simulation.get_manifest_version(NodeId(0)) == 41));
    record_interval(&mut simulation, &file, 300.0, 400.0);
    assert_eq!(list_billed_fields(&file, "delivered"), ["0.75"]);
}

#[test]
fn a_late_report_is_noted_by_a_new_ledger_and_billed_by_the_previous_one() {
    let mut simulation = Simulation::new(&build_short_scenario(9, 24, 300.0), 1).unwrap();
    let (previous, file) = (TemporaryLedger::new(), TemporaryLedger::new());
    record_interval(&mut simulation, &previous, 0.0, 30.0);
    isolate_valve(&mut simulation, 6300.0);
    deliver_water(&mut simulation, VALVE, 30.0, Some(1.5));
    record_interval(&mut simulation, &file, 6700.0, 6800.0);
    let [delivery_s, first_s] =
        [&previous, &file].map(|file| file.open_ledger().find_next_cycle(0.0).unwrap().unwrap().start_unix_s);
    for (start_s, expected) in [(0.0, [0.0, 1.5]), (first_s + 600.0, [0.0, 1.5]), (delivery_s, [1.5, 0.0])] {
        let mut options = create_options(Grouping::Cycle, None);
        options.interval_s.start = start_s;
        let report =
            export_csv(&mut file.open_ledger(), &build_registry(), &options, std::io::sink()).unwrap();
        assert_eq!([report.volumes.delivered, report.earlier_volume], expected, "start_s = {start_s}");
    }
    record_interval(&mut simulation, &previous, 6800.0, 6890.0);
    assert_eq!(list_volumes(&previous, VALVE, 1), [1.5]);
}

/// The valve delivers 1.5 and `outage_count` times 0.25 while it is cut off, and is retired meanwhile. Returns its bill.
fn bill_retired_valve(scenario: &Scenario, outage_count: usize, end_s: f64) -> f64 {
    let (mut simulation, file) = (Simulation::new(scenario, 1).unwrap(), TemporaryLedger::new());
    record_interval(&mut simulation, &file, 0.0, 30.0);
    isolate_valve(&mut simulation, 300.0);
    deliver_water(&mut simulation, VALVE, 30.0, Some(1.5));
    for index in 0..outage_count {
        simulation.report_delivery(VALVE, &index.to_string(), 0.25, NOW).unwrap().unwrap();
    }
    let mut deployment = scenario.deployment.clone();
    deployment.devices.pop();
    deployment.links.retain(|link| !link.nodes.contains(&VALVE));
    deployment.workflow.stages.truncate(2);
    simulation.plan_update(&deployment, &[]).unwrap();
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    record_interval(&mut simulation, &file, 480.0, end_s);
    sum_volumes(&file).delivered
}

#[test]
fn a_device_that_is_retired_while_it_is_cut_off_is_billed_once_a_former_neighbor_hears_it() {
    assert_eq!(bill_retired_valve(&build_short_scenario(9, 10, 60.0), 0, 599.0), 1.5);
}

/// The valve delivers 1.5 and is cut off for good, before or after the reply to its report. It is then replaced. Returns the
/// bill before and after a recorder has run at the former device.
fn bill_replaced_valve(is_reply_first: bool) -> [f64; 2] {
    let scenario = build_short_scenario(9, 10, 60.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    record_interval(&mut simulation, &file, 0.0, 30.0);
    simulation.claim_cycle(VALVE, "claim").unwrap().unwrap();
    simulation.run_until(60.2);
    if !is_reply_first {
        isolate_valve(&mut simulation, 400.0);
    }
    simulation.report_delivery(VALVE, "claim", 1.5, NOW).unwrap().unwrap();
    simulation.wait_for_delivery_copy(VALVE, "claim");
    if is_reply_first {
        isolate_valve(&mut simulation, 400.0);
    }
    simulation.plan_update(&scenario.deployment, &[VALVE.0.to_string()]).unwrap();
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    record_interval(&mut simulation, &file, 480.0, 599.0);
    let volume = sum_volumes(&file).delivered;
    // Only in a small mesh is each device a replica of its own reports.
    let alter_part = |key: PartKey, bytes: &mut Vec<u8>| {
        if key.region == Some(PartKey::REPORT_INDEX_REGION) {
            bytes.clear()
        }
    };
    SimulatedAgent { simulation: &mut simulation, node: VALVE, corrupt_holders: vec![VALVE], alter_part }
        .record_until(&mut file.create_recorder(), 605.0);
    record_interval(&mut simulation, &file, 605.0, 606.0);
    [volume, sum_volumes(&file).delivered]
}

#[test]
fn a_device_that_is_replaced_at_the_reply_to_its_report_is_billed() {
    assert_eq!(bill_replaced_valve(true), [1.5; 2]);
}

/// No neighbor reads the frames of a replaced key, since a thief may hold it.
#[test]
fn a_device_that_is_replaced_before_it_reaches_a_neighbor_is_billed_by_a_recorder_at_its_agent() {
    assert_eq!(bill_replaced_valve(false), [0.0, 1.5]);
}

#[test]
#[should_panic(expected = "the report is not billed")]
fn known_issue_a_device_that_is_replaced_before_it_reaches_a_neighbor_is_not_billed() {
    assert_eq!(bill_replaced_valve(false)[0], 1.5, "the report is not billed");
}

/// Devices 7 and 8 are cut off together until 300 s, so each is the other's only replica. Both are retired meanwhile.
#[test]
fn retired_devices_that_have_acknowledged_each_others_reports_are_billed() {
    let (scenario, pair) = (build_short_scenario(9, 20, 60.0), [NodeId(7), VALVE]);
    for continues_delivering in [false, true] {
        let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
        record_interval(&mut simulation, &file, 0.0, 30.0);
        let sides = vec![pair.to_vec(), (0..7).map(NodeId).collect()];
        let partition = FaultKind::Partition { sides, one_way: false };
        simulation.inject_fault(&Fault::new(partition, [], 30.0, 300.0)).unwrap();
        pair.iter().for_each(|node| _ = deliver_water(&mut simulation, *node, 30.0, Some(1.5)));
        let mut deployment = scenario.deployment.clone();
        deployment.devices.truncate(7);
        deployment.links.retain(|link| !link.nodes.iter().any(|node| pair.contains(node)));
        deployment.workflow.stages.truncate(2);
        simulation.plan_update(&deployment, &[]).unwrap();
        simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
        // A report in each cycle gets an acknowledgment in each cycle.
        for index in (1..18).filter(|_| continues_delivering) {
            simulation.run_until(60.0 * f64::from(index) + 45.0);
            for node in pair {
                simulation.report_delivery(node, &index.to_string(), 0.0, NOW).unwrap().unwrap();
            }
        }
        record_interval(&mut simulation, &file, 1070.0, 1139.0);
        let receipts = pair.map(|node| simulation.get_agent(node).unwrap().is_delivery_replicated("1"));
        assert_eq!(receipts, [continues_delivering; 2]);
        assert_eq!(sum_volumes(&file).delivered, 3.0, "continues_delivering = {continues_delivering}");
    }
}

#[test]
fn a_retired_device_sends_a_backlog_of_several_messages_in_short_frames() {
    let mut scenario = build_short_scenario(9, 40, 60.0);
    scenario.deployment.radio.max_frame_bytes = 100;
    assert_eq!(bill_retired_valve(&scenario, 10, 2399.0), 4.0);
}

/// The valve reports in the input window, without a timeout. Its disk is lost at the reply.
/// Returns whether the reply stated a second copy, and the bill.
fn lose_disk_at_reply(is_cut_off: bool, has_power_failure: bool) -> (bool, f64) {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(9, 8, 60.0), 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(60.2);
    if is_cut_off {
        isolate_valve(&mut simulation, 70.0);
    }
    simulation.report_delivery(VALVE, "lost", 0.5, NOW).unwrap().unwrap();
    let (is_replicated, time_s) = (simulation.wait_for_delivery_copy(VALVE, "lost"), simulation.get_time_s());
    simulation.inject_fault(&Fault::new(FaultKind::WipeDisk, [VALVE.0], time_s, time_s + 1.0)).unwrap();
    if has_power_failure {
        simulation.inject_fault(&Fault::new(FaultKind::Crash, 0..8, time_s, time_s + 1.0)).unwrap();
    }
    // The empty disk repeats the sequence number, and the replicas acknowledge that.
    simulation.run_until(90.0);
    simulation.report_delivery(VALVE, "later", 2.0, NOW).unwrap().unwrap();
    record_interval(&mut simulation, &file, 90.0, 359.0);
    (is_replicated, sum_volumes(&file).delivered)
}

#[test]
fn a_confirmed_report_outlasts_its_disk_and_a_power_failure() {
    assert_eq!(
        [false, true].map(|has_power_failure| lose_disk_at_reply(false, has_power_failure)),
        [(true, 2.5); 2]
    );
}

#[test]
#[should_panic(expected = "the confirmed report is lost")]
fn known_issue_a_confirmed_report_of_a_device_without_a_link_is_lost_with_its_disk() {
    let (is_replicated, volume) = lose_disk_at_reply(true, false);
    assert!(!is_replicated, "a device without a link states a second copy");
    assert_eq!(volume, 2.5, "the confirmed report is lost");
}

/// The valves stop after the first cycle, so no later copy releases theirs.
#[test]
fn a_standby_copy_of_a_replicated_report_never_reaches_the_ledger() {
    let (mut simulation, file) =
        (Simulation::new(&build_fleet_scenario(7), 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(58.0);
    let total = deliver_fleet_water(&mut simulation);
    record_interval(&mut simulation, &file, 70.0, 400.0);
    assert!((sum_volumes(&file).delivered - total).abs() < 1e-9);
    let query = "SELECT count(*) FROM delivery_signatures WHERE substr(content, 1, 1) = x'01'";
    assert_eq!(rusqlite::Connection::open(&file.path).unwrap().query_row(query, [], |row| row.get(0)), Ok(0));
}

#[test]
fn a_volume_that_no_valve_can_deliver_is_refused_and_can_be_corrected() {
    let mut simulation = Simulation::new(&build_short_scenario(9, 1, 60.0), 1).unwrap();
    simulation.run_until(20.0);
    let granted = simulation.claim_cycle(VALVE, "id").unwrap().unwrap().granted;
    let wrapped_m3 = f64::from(u32::MAX) / 1e3;
    for (claim_id, volume) in [("id", u32::MAX.into()), ("id", u16::MAX.into()), ("outage", wrapped_m3)] {
        let reply = simulation.report_delivery(VALVE, claim_id, volume, NOW).unwrap();
        assert!(matches!(reply, Err(ReportError::ImpossibleVolume { .. })), "{volume}: {reply:?}");
    }
    simulation.report_delivery(VALVE, "id", granted * 10.0, NOW).unwrap().unwrap();
}

/// Records until `end_s`, and returns in order the distinct pairs of whether the export lacks a part of `total`, and whether it
/// says so.
fn list_export_states(
    simulation: &mut Simulation,
    (file, recorder): (&TemporaryLedger, &mut Recorder),
    total: f64,
    end_s: f64,
) -> Vec<[bool; 2]> {
    let mut states = Vec::new();
    while simulation.get_time_s() < end_s {
        states.push([sum_volumes(file).delivered < total, !find_missing_reports(file).is_empty()]);
        record_until(simulation, recorder, simulation.get_time_s() + 1.0);
    }
    states.dedup();
    states
}

#[test]
fn an_export_is_incomplete_from_the_first_report_of_a_long_backlog_until_its_last() {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(9, 12, 60.0), 1).unwrap(), TemporaryLedger::new());
    let mut recorder = file.create_recorder();
    record_until(&mut simulation, &mut recorder, 20.0);
    isolate_valve(&mut simulation, 100.0);
    for index in 0..500 {
        simulation.report_delivery(VALVE, &index.to_string(), 0.25, NOW).unwrap().unwrap();
    }
    while sum_volumes(&file).delivered == 0.0 && simulation.get_time_s() < 400.0 {
        let time_s = simulation.get_time_s();
        record_until(&mut simulation, &mut recorder, time_s + 1.0);
    }
    let states = list_export_states(&mut simulation, (&file, &mut recorder), 125.0, 700.0);
    assert_eq!(states, [[true, true], [false, false]]);
}

/// Records the valve's first delivery of 1. It is then cut off until 400 s, with 2 of outage water on its disk.
fn record_isolated_valve() -> (Simulation, TemporaryLedger, Recorder) {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(9, 16, 60.0), 1).unwrap(), TemporaryLedger::new());
    let mut recorder = file.create_recorder();
    deliver_water(&mut simulation, VALVE, 20.0, Some(1.0));
    record_until(&mut simulation, &mut recorder, 59.0);
    isolate_valve(&mut simulation, 400.0);
    record_until(&mut simulation, &mut recorder, 200.0);
    simulation.report_delivery(VALVE, "outage", 2.0, NOW).unwrap().unwrap();
    record_until(&mut simulation, &mut recorder, 399.0);
    assert!(find_missing_reports(&file).is_empty());
    (simulation, file, recorder)
}

/// No replica lists its reports, as if a cut-off minority held both copies.
#[test]
fn an_export_is_incomplete_while_a_present_valves_reports_are_overdue_and_they_are_fetched_from_it() {
    assert_overdue_reports_are_fetched(|key, bytes| {
        if key.region == Some(PartKey::REPORT_INDEX_REGION) {
            bytes.clear()
        }
    });
}

/// The ledger's last report of the valve has only outage water. No replica lists the later ones.
#[test]
fn the_reports_of_a_valve_are_overdue_after_one_without_a_grant() {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(9, 16, 60.0), 1).unwrap(), TemporaryLedger::new());
    deliver_water(&mut simulation, VALVE, 20.0, Some(1.0));
    simulation.run_until(70.0);
    simulation.report_delivery(VALVE, "first", 0.5, NOW).unwrap().unwrap();
    simulation.run_until(119.0);
    isolate_valve(&mut simulation, 460.0);
    record_interval(&mut simulation, &file, 119.0, 200.0);
    assert_eq!(sum_volumes(&file).delivered, 1.5);
    simulation.report_delivery(VALVE, "second", 2.0, NOW).unwrap().unwrap();
    let alter_part = |key: PartKey, bytes: &mut Vec<u8>| {
        if key.region == Some(PartKey::REPORT_INDEX_REGION) {
            bytes.clear()
        }
    };
    let corrupt_holders = (0..9).map(NodeId).collect();
    SimulatedAgent { simulation: &mut simulation, node: NodeId(0), corrupt_holders, alter_part }
        .record_until(&mut file.create_recorder(), 950.0);
    assert_eq!(sum_volumes(&file).delivered, 3.5);
}

#[test]
fn reports_that_every_replica_lists_and_garbles_are_fetched_from_their_device() {
    assert_overdue_reports_are_fetched(|key, bytes| {
        if matches!(key.region, Some(PartKey::REPORT_REGION | PartKey::BUNDLE_REGION)) {
            bytes.clear()
        }
    });
}

/// Every holder's parts pass through `alter_part`.
fn assert_overdue_reports_are_fetched(alter_part: fn(PartKey, &mut Vec<u8>)) {
    let (mut simulation, file, mut recorder) = record_isolated_valve();
    let mut record_without_replicas = |end_s| {
        let corrupt_holders = (0..9).map(NodeId).collect();
        SimulatedAgent { simulation: &mut simulation, node: NodeId(0), corrupt_holders, alter_part }
            .record_until(&mut recorder, end_s);
    };
    record_without_replicas(440.0);
    assert_eq!(Vec::from_iter(find_missing_reports(&file).devices), [VALVE.0.to_string()]);
    record_without_replicas(900.0);
    assert_eq!(sum_volumes(&file).delivered, 3.0);
}

#[test]
fn a_valve_that_has_lost_its_disk_and_claims_no_more_does_not_keep_exports_incomplete() {
    let (mut simulation, file, mut recorder) = record_isolated_valve();
    simulation.inject_fault(&Fault::new(FaultKind::WipeDisk, [VALVE.0], 399.5, 420.2)).unwrap();
    let states = list_export_states(&mut simulation, (&file, &mut recorder), 1.0, 900.0);
    assert_eq!(states, [[false, false], [false, true], [false, false]]);
}

/// It still gets the round of that cycle, so its first report on the empty disk precedes any round that lists it as present.
#[test]
fn a_valve_that_returns_within_a_cycle_on_an_empty_disk_does_not_keep_exports_incomplete() {
    let (mut simulation, file, mut recorder) = record_isolated_valve();
    simulation.inject_fault(&Fault::new(FaultKind::WipeDisk, [VALVE.0], 399.5, 401.0)).unwrap();
    let states = list_export_states(&mut simulation, (&file, &mut recorder), 1.0, 900.0);
    let verify_report =
        |signed: SignedReport| signed.verify_reports(simulation.get_mesh(), &SoftwareVerifier).unwrap();
    let (node, last) = list_signed_reports(&file)
        .into_iter()
        .flat_map(verify_report)
        .max_by_key(|(_, report)| report.sequences.last)
        .unwrap();
    let (cycle, event) = (last.entries[0].cycle - simulation.get_first_cycle(), last.entries[0].event);
    assert_eq!((node, last.sequences.previous, cycle, event), (VALVE, 0, 6, Event::Offered));
    assert_eq!(states, [[false, false]]);
}

/// The ledger ends with the first round after the valve's return, before its reports. The valve then fails for good.
#[test]
fn a_ledger_that_ends_before_overdue_reports_is_completed_by_a_later_recorder() {
    let (mut simulation, file, mut recorder) = record_isolated_valve();
    simulation.inject_fault(&Fault::new(FaultKind::Pause, [VALVE.0], 399.5, 420.2)).unwrap();
    while find_missing_reports(&file).is_empty() {
        let end_s = simulation.get_time_s() + 0.2;
        assert!(end_s < 500.0, "no report is overdue");
        record_until(&mut simulation, &mut recorder, end_s);
    }
    simulation.inject_fault(&Fault::new(FaultKind::Crash, [VALVE.0], 560.0, Fault::NEVER_S)).unwrap();
    record_interval(&mut simulation, &file, 800.0, 850.0);
    assert!(find_missing_reports(&file).is_empty() && sum_volumes(&file).delivered == 3.0);
}

/// All devices fail at each time from before the decision of cycle 2 until its offers, and return in the next cycle.
#[test]
fn a_power_failure_in_the_binding_round_leaves_no_unexplained_gap() {
    let scenario = build_short_scenario(9, 5, 60.0);
    let offer_s = 120.0 + find_offer_time_s(&scenario, NodeId(0));
    let mut cycle_counts = BTreeSet::new();
    for crash_s in (0..12).map(|index| offer_s - 0.07 * f64::from(index)) {
        let scenario = scenario.clone().add_fault(FaultKind::Crash, 0..9, crash_s, 185.0);
        let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
        record_interval(&mut simulation, &file, 270.0, 299.0);
        let verification = file.verify_against(&simulation).unwrap();
        assert!(verification.gaps.is_empty(), "crash at {crash_s} s: {verification:?}");
        cycle_counts.insert(verification.valid_cycle_count);
    }
    assert_eq!(Vec::from_iter(cycle_counts), [4, 5]);
}
