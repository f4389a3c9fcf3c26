//! A corrupt device during a log migration. Another device is off, so only the old table has its input.

use std::sync::Mutex;

use nexmoor_core::crypto::SigningKey;
use nexmoor_core::manifest::WeakNodePolicy;
use nexmoor_core::table::{Entry, Table};
use nexmoor_core::wire::{
    Ballot, CarriedTable, Checkpoint, EncodedCarriedTable, Envelope, Item, Justification, LogMigration,
    LogMigrationReply, Proposal, Report, Request, RequestBody, Signed, Statement,
};
use nexmoor_core::{Mesh, Round};
use nexmoor_testbed::fault::FirmwareMode;
use nexmoor_testbed::simulator::Role;

use super::*;

/// Returns the replacement of an item, given the mesh and the corrupt device's key.
type Rewrite = fn(&Mesh, &SigningKey, &Item) -> Option<Item>;

/// What all devices have sent.
#[derive(Default)]
struct Transcript {
    forgeries: Vec<Item>,
    voted_statements: Vec<[u8; 3]>,
}

struct LogMigrationFirmware {
    mesh: Arc<Mesh>,
    key: SigningKey,
    /// `None` at an honest device.
    rewrite_item: Option<Rewrite>,
    transcript: Arc<Mutex<Transcript>>,
}

impl OutboundFilter for LogMigrationFirmware {
    fn filter_message(&mut self, _: Instant, _: NodeId, mut message: Message) -> Vec<Message> {
        if let Message::Routed(Envelope { item, trail, .. }) = &mut message
            && trail.is_empty()
        {
            let mut transcript = self.transcript.lock().unwrap();
            if let Some(forgery) = self.rewrite_item.and_then(|rewrite| rewrite(&self.mesh, &self.key, item))
            {
                item.clone_from(&forgery);
                transcript.forgeries.push(forgery);
            } else if let Item::Vote(vote) = item {
                transcript.voted_statements.push(vote.statement);
            }
        }
        vec![message]
    }
}

/// Makes the proposer at `rank` corrupt, and checks that no forgery gets a vote and that every input still counts.
fn check_firmware(rank: usize, rewrite_item: Rewrite) {
    let scenario = create_small_scenario(7);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 1), scenario.deployment);
    // A quorum of the new site then includes an added device, which has to fetch the table.
    (0..3).for_each(|index| add_device(&mut deployment, &format!("new {index}"), [0, 1, 2]));
    add_fault(&mut simulation, FaultKind::Crash, 6, 1e6);
    let plan = simulation.plan_update(&deployment, &[]).unwrap();
    restart_under_manifest(&mut simulation, 2, 0..6);
    let mut proposers = plan.mesh.get_first_configuration().list_proposers();
    proposers.retain(|proposer| proposer.0 < 6);
    let transcript = Arc::<Mutex<Transcript>>::default();
    for device in &proposers {
        let firmware = LogMigrationFirmware {
            mesh: plan.mesh.clone(),
            key: plan.device_keys[device.to_index()].to_signing_key(),
            rewrite_item: (*device == proposers[rank]).then_some(rewrite_item),
            transcript: transcript.clone(),
        };
        simulation.update_agent(*device, |agent, _| agent.set_outbound_filter(Box::new(firmware))).unwrap();
    }
    wait_for_value(&mut simulation, 2, 3.0, 90.0);
    check_settled_values(&simulation, 2, 3.0);
    let Transcript { forgeries, voted_statements } = &*transcript.lock().unwrap();
    assert!(!forgeries.is_empty() && !voted_statements.is_empty());
    for forgery in forgeries {
        assert!(
            !matches!(forgery, Item::Request(signed) if voted_statements.contains(&signed.content.statement.to_prefix()))
        );
    }
}

#[test]
fn a_leader_cannot_propose_an_empty_table() {
    check_firmware(0, |mesh, key, item| {
        let Item::Request(signed) = item else { return None };
        let RequestBody::Prepare { view, justification: Justification::LogMigration(log_migration) } =
            &signed.content.body
        else {
            return None;
        };
        let tables = Proposal::create_initial(mesh).tables;
        let proposal = Arc::new(Proposal { tables, ..Proposal::clone(&log_migration.proposal) });
        let statement = Ballot { is_commit: false, view: *view, proposal: proposal.clone() }.get_digest(mesh);
        let justification = Justification::LogMigration(Arc::new(LogMigration {
            proposal,
            ..LogMigration::clone(log_migration)
        }));
        let request = Request {
            body: RequestBody::Prepare { view: *view, justification },
            statement,
            ..signed.content
        };
        Some(Item::Request(Arc::new(Signed::sign(mesh, key, request))))
    });
}

#[test]
fn a_member_cannot_report_a_later_checkpoint_without_inputs() {
    check_firmware(1, |mesh, key, item| {
        let Item::LogMigration(LogMigrationReply::Report(signed, ..)) = item else { return None };
        let checkpoint = Arc::new(Checkpoint { round: Round(1000), ..Checkpoint::default() });
        let id = checkpoint.compute_id();
        let report = Report { latest: Some(id), checkpoints: vec![id], ..signed.content.clone() };
        Some(Item::LogMigration(LogMigrationReply::Report(
            Arc::new(Signed::sign(mesh, key, report)),
            vec![checkpoint],
            None,
        )))
    });
}

#[test]
fn a_site_member_cannot_serve_another_table() {
    check_firmware(0, |_, _, item| {
        let Item::LogMigration(LogMigrationReply::Table(encoded)) = item else { return None };
        let carried = encoded.decode_table().unwrap();
        let table = Arc::new(Table::new(vec![Entry::default(); carried.keys.len()]));
        Some(Item::LogMigration(LogMigrationReply::Table(Arc::new(EncodedCarriedTable::new(
            &CarriedTable { table, ..carried },
        )))))
    });
}

#[test]
fn a_change_succeeds_past_a_first_proposer_with_corrupt_firmware() {
    let modes = [
        FirmwareMode::Nan,
        FirmwareMode::Silent,
        FirmwareMode::FalseWitness,
        FirmwareMode::HugeRound,
        FirmwareMode::Equivocate { relative_spread: 0.5 },
        FirmwareMode::Replay { age_s: 5.0 },
    ];
    for mode in modes {
        let mut scenario = create_dense_scenario();
        scenario.deployment.workflow.policy.weak_nodes = WeakNodePolicy::SettleIfVerified;
        let mut simulation = start_simulation(&scenario, 3);
        let corrupt = simulation.find_leader(Role::Proposer).0;
        let [absent, entry] = [11, 12].map(|step| (corrupt + step) % 24);
        add_fault(&mut simulation, FaultKind::Crash, absent, 1e6);
        add_fault(&mut simulation, FaultKind::CorruptFirmware(mode.clone()), corrupt, 1e6);
        submit_update(&mut simulation, &scenario.deployment, entry);
        let is_new = |answer: &&AnswerEvent| get_version(answer) == 2 && answer.node == NodeId(entry);
        let has_settled = |simulation: &Simulation| list_answers(simulation).any(|answer| is_new(&answer));
        assert!(simulation.wait_until(120.0, has_settled), "{mode:?}");
        let answer = list_answers(&simulation).find(is_new).unwrap();
        let excluded_sum: u32 = answer.excluded.iter().map(|node| node.0).sum();
        let expected_value = f64::from(276 - excluded_sum) / (24 - answer.excluded.len()) as f64;
        assert!(answer.excluded.iter().all(|node| node.0 == corrupt), "{mode:?}: {answer:?}");
        assert!((answer.value.as_ref().unwrap()[0] - expected_value).abs() < 1e-9, "{mode:?}: {answer:?}");
    }
}

/// Returns whether a switch settles after all site members of a region but one have died.
fn settles_with_sole_holder(is_table_withheld: bool) -> bool {
    let edges = (0..96).flat_map(|index| [1, 2, 7].map(|step| (index, (index + step) % 96)));
    let mut scenario = crate::support::create_scenario(96, edges).add_readings(0, |_| vec![1.0]);
    let policy = &mut scenario.deployment.workflow.policy;
    (policy.region_size, policy.input_replicas) = (50, 6);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 1), scenario.deployment);
    let planned = simulation.get_mesh().get_first_configuration().clone();
    let count_seats =
        |members: &Vec<NodeId>| members.iter().filter(|node| planned.council.contains(**node)).count();
    let members = planned.regions.iter().map(|sites| sites.list_members()).min_by_key(count_seats).unwrap();
    let (holder, dead) = members.split_first().unwrap();
    deployment.avoided = members.iter().map(|node| node.0.to_string()).collect();
    simulation.plan_update(&deployment, &[]).unwrap();
    dead.iter().for_each(|node| add_fault(&mut simulation, FaultKind::Crash, node.0, 1e6));
    restart_under_manifest(&mut simulation, 2, (0..96).filter(|device| !dead.contains(&NodeId(*device))));
    if is_table_withheld {
        crate::schedules::edit_messages(
            &mut simulation,
            [*holder],
            |message| !matches!(message, Message::Routed(Envelope { item: Item::LogMigration(LogMigrationReply::Table(_)), trail, .. }) if trail.is_empty()),
        );
    }
    simulation.wait_until(400.0, |simulation| {
        simulation.get_settled_value(*holder, 0).is_some()
            && list_answers(simulation).any(|answer| get_version(answer) == 2)
    })
}

/// An honest holder that is cut off looks the same, and has the only copy of acknowledged inputs.
#[test]
#[should_panic(expected = "the switch waits for the withheld table")]
fn known_issue_a_switch_waits_for_the_only_holder_of_a_decided_table() {
    assert!(settles_with_sole_holder(false), "the switch fails with an honest holder");
    assert!(settles_with_sole_holder(true), "the switch waits for the withheld table");
}

/// Device 5 raises the serial every 10 s, although it has the manifest.
#[test]
#[should_panic(expected = "the switch is postponed")]
fn known_issue_a_device_that_feigns_a_download_postpones_the_switch() {
    let scenario = create_scenario();
    let [plain_s, faulty_s] = [false, true].map(|is_feigned| {
        let mut simulation = start_simulation(&scenario, 1);
        submit_update(&mut simulation, &scenario.deployment, 0);
        for serial in 1..=u8::MAX {
            if simulation.wait_until(10.0, |simulation| simulation.get_manifest_version(NodeId(0)) == 2) {
                break;
            }
            // A new session makes the agent send a transfer message.
            add_fault(&mut simulation, FaultKind::Crash, 5, 0.05);
            simulation.run_for(0.051);
            let firmware = TransferFirmware(move |message| {
                Vec::from_iter(
                    [message]
                        .into_iter()
                        .chain(is_feigned.then_some(TransferMessage::Postponement { version: 2, serial })),
                )
            });
            simulation.update_agent(NodeId(5), |agent, _| agent.set_outbound_filter(Box::new(firmware)));
        }
        simulation.get_time_s()
    });
    assert!(faulty_s <= plain_s + 120.0, "the switch is postponed by {:.0} s", faulty_s - plain_s);
}
