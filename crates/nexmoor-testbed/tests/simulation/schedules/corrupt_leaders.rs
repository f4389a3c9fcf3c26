//! One member of a site or of a root abuses what its role may ask for. The others must not let it stop the rounds.

use std::sync::{Arc, Mutex};

use nexmoor_core::crypto::Digest;
use nexmoor_core::wire::{
    Ballot, Batch, BatchHeader, Boot, Certificate, Dependency, Endorsement, FailureEvidence, InputSnapshot,
    Item, Justification, Membership, NodeSet, Proposal, ProposalChoice, RecordVersion, Request, RequestBody,
    RoundHeader, Statement, Summary, SummaryQuery,
};
use nexmoor_core::{NodeId, Reason, Round};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use super::injector::{Injector, certify_statement};
use super::{
    SETTLE_S, acknowledge_input, create_scenario, edit_messages, get_next_round, get_total, inject_fault,
    start_settled_mesh,
};

/// A settled mesh with one corrupt device, and the items that the other devices have sent.
struct Fixture {
    simulation: Simulation,
    injector: Injector,
    corrupt: NodeId,
    items: Arc<Mutex<Vec<Item>>>,
}

impl Fixture {
    /// Starts `node_count` fully connected devices. `select_corrupt` takes the proposers.
    fn new(node_count: u32, select_corrupt: impl Fn(&[NodeId]) -> NodeId) -> Self {
        let links = (0..node_count).flat_map(|second| (0..second).map(move |first| (first, second)));
        let scenario = crate::support::create_scenario(node_count, links).add_readings(0, |_| vec![1.0]);
        Self::from_scenario(&scenario, select_corrupt)
    }

    fn from_scenario(scenario: &Scenario, select_corrupt: impl Fn(&[NodeId]) -> NodeId) -> Self {
        let (mut simulation, _) = start_settled_mesh(scenario);
        let corrupt = select_corrupt(&simulation.get_mesh().get_first_configuration().list_proposers());
        let items = Arc::<Mutex<Vec<Item>>>::default();
        let injector = Injector::install_filter(&mut simulation, corrupt);
        let mut fixture = Self { simulation, injector, corrupt, items };
        fixture.record_items(|_| false);
        fixture.run_round(2.0);
        fixture
    }

    fn record_items(&mut self, is_dropped: fn(&Item) -> bool) {
        let items = self.items.clone();
        crate::schedules::drop_items_if_sent(&mut self.simulation, move |item| {
            items.lock().unwrap().push(item.clone());
            is_dropped(item)
        });
        self.injector.restore_filter(&mut self.simulation);
    }

    fn find_latest<T>(&self, select: impl Fn(&Item) -> Option<T>) -> Option<T> {
        self.items.lock().unwrap().iter().rev().find_map(select)
    }

    fn list_honest_nodes(&self) -> Vec<NodeId> {
        self.simulation.get_mesh().get_nodes().filter(|node| *node != self.corrupt).collect()
    }

    fn run_round(&mut self, value: f64) {
        let node = self.list_honest_nodes()[0];
        acknowledge_input(&mut self.simulation, node, value);
        self.simulation.run_for(1.5);
    }

    fn get_decided_proposal(&self) -> Arc<Proposal> {
        let select = |item: &Item| match item {
            Item::Decision(decision) => Some(decision.content.proposal.clone()),
            _ => None,
        };
        self.find_latest(select).unwrap()
    }

    fn certify_statement<T: Statement>(&self, content: T, signers: &[NodeId]) -> Arc<Certificate<T>> {
        certify_statement(&self.simulation, content, signers)
    }

    fn list_site_members(&self) -> Vec<NodeId> {
        self.simulation.get_mesh().get_first_configuration().regions[0].0[0].members.clone()
    }

    fn send_item(&mut self, item: Item) {
        let items = Vec::from_iter(self.list_honest_nodes().into_iter().map(|node| (node, item.clone())));
        self.injector.send_items(&mut self.simulation, items);
        self.simulation.run_for(0.1);
    }

    /// Sends the request to every device, and returns whether one has voted for `statement`.
    fn request_vote(&mut self, statement: impl Statement, body: RequestBody) -> bool {
        let statement = statement.get_digest(self.simulation.get_mesh());
        let request =
            self.injector.sign_value(&self.simulation, Request { author: self.corrupt, statement, body });
        self.send_item(Item::Request(request));
        self.simulation.run_for(0.2);
        let is_vote =
            |item: &Item| matches!(item, Item::Vote(vote) if vote.statement == statement.to_prefix());
        self.items.lock().unwrap().iter().any(is_vote)
    }

    /// Returns a summary of the unchanged table in which `absent` are absent.
    fn build_summary(&self, absent: &[NodeId]) -> Summary {
        let previous = self.get_decided_proposal();
        Summary {
            polled_s: None,
            round: previous.round.get_next(),
            full_poll_round: previous.full_poll_round,
            region: self.simulation.get_mesh().get_regions()[0],
            batch: None,
            table: previous.tables[0],
            record_count: 0,
            read_s: self.simulation.get_unix_time().as_secs(),
            inputs: Digest::default(),
            membership: Membership { absent: absent.iter().copied().collect(), ..Membership::default() },
            surveys: vec![None],
            speculation: Default::default(),
        }
    }

    /// Returns the proposal on `summary`, or on an unreadable region, that changes no committee. Further regions are
    /// unreadable.
    fn build_proposal(&self, summary: Option<&Summary>) -> Proposal {
        let (previous, mesh) = (self.get_decided_proposal(), self.simulation.get_mesh());
        let (round, read_offsets_s) = (previous.round.get_next(), vec![0; mesh.get_regions().len()]);
        let unreadable_regions = mesh.get_regions()[summary.iter().len()..].to_vec();
        let missing =
            unreadable_regions.iter().flat_map(|region| mesh.get_zone_nodes(*region)).copied().collect();
        let header = RoundHeader {
            round,
            binding_cycle: None,
            inputs_fixed_s: summary.map_or(0, |summary| summary.read_s),
            inputs: RoundHeader::hash_inputs(summary.map(|summary| summary.inputs)),
            membership: Membership {
                missing,
                ..summary.map(|summary| summary.membership.clone()).unwrap_or_default()
            },
            ..RoundHeader::clone(previous.get_header().unwrap())
        };
        let snapshot = InputSnapshot {
            header: Arc::new(header),
            read_offsets_s,
            speculation: Default::default(),
            surveys: vec![None],
            root_index: 0,
        };
        Proposal {
            round,
            snapshot: Some(Arc::new(snapshot)),
            unreadable_regions,
            ..Proposal::clone(&previous)
        }
    }

    fn send_summary(&mut self, summary: &Summary) {
        let certificate = self.certify_statement(summary.clone(), &self.list_site_members());
        self.send_item(Item::Summary(certificate, self.corrupt));
        self.simulation.run_for(0.4);
    }

    /// Returns whether a member of the first root endorses [`Self::build_proposal`].
    fn request_endorsement(&mut self, summary: Option<&Summary>, unresponsive: NodeSet) -> bool {
        let proposal = Arc::new(self.build_proposal(summary));
        let choice = ProposalChoice {
            placement: None,
            root_index: 0,
            is_full_poll: false,
            cycle: None,
            may_keep_snapshot: false,
            evidence: Some(FailureEvidence { unresponsive, ..FailureEvidence::default() }),
            time_s: summary.map_or(0, |summary| summary.read_s),
            absence_clock_s: None,
            forward_step_s: 0,
        };
        let mut summaries = vec![None; self.simulation.get_mesh().get_regions().len()];
        summaries[0] = summary.map(|summary| summary.get_digest(self.simulation.get_mesh()).to_prefix());
        let body = RequestBody::Endorse { round: proposal.round, choice, summaries };
        self.request_vote(Endorsement { proposal }, body)
    }

    /// Calls `send_items` every 0.1 s until every honest device has settled on the total `expected`.
    #[track_caller]
    fn assert_total_despite(&mut self, expected: f64, mut send_items: impl FnMut(&mut Self, u8)) {
        let has_settled = (0..(SETTLE_S * 10.0) as u32).any(|index| {
            send_items(self, index as u8);
            self.list_honest_nodes().iter().all(|node| get_total(&self.simulation, *node) == Some(expected))
        });
        assert!(has_settled, "the honest devices did not settle on the total {expected}");
    }

    fn send_request(&mut self, body: RequestBody) {
        let request = Request { author: self.corrupt, statement: Digest::default(), body };
        self.send_item(Item::Request(self.injector.sign_value(&self.simulation, request)));
    }
}

#[test]
fn false_hints_keep_no_device_out_of_the_log() {
    let mut fixture = Fixture::new(7, |proposers| proposers[6]);
    let device = fixture.list_site_members()[4];
    inject_fault(&mut fixture.simulation, FaultKind::Crash, &[device], 0.5);
    fixture.simulation.run_for(0.6);
    fixture.record_items(|_| false);
    fixture.simulation.submit_input(device, &[5.0]).unwrap();
    fixture.assert_total_despite(12.0, |fixture, index| {
        let select = |item: &Item| match item {
            Item::Record { record, .. } if record.content.node == device => {
                Some(record.content.record_version.boot)
            }
            _ => None,
        };
        let boot = fixture.find_latest(select).filter(|_| index % 2 == 0).unwrap_or(Boot([index; 6]));
        let hints = vec![(device, RecordVersion { boot, sequence: u32::MAX })];
        fixture.send_request(RequestBody::Received { sequences: Vec::new(), hints, pause_s: 0 });
    });
}

#[test]
fn a_roll_call_for_a_distant_cycle_holds_back_no_batch() {
    let mut fixture = Fixture::new(7, |proposers| proposers[6]);
    let (device, region) = (fixture.list_site_members()[4], fixture.simulation.get_mesh().get_regions()[0]);
    let cycle = fixture
        .get_decided_proposal()
        .get_header()
        .unwrap()
        .get_latest_binding_cycle()
        .map(|cycle| cycle + 1000);
    fixture.assert_total_despite(12.0, |fixture, index| {
        let round = get_next_round(&fixture.simulation, device);
        fixture.send_request(RequestBody::Collect { round, region, cycle });
        if index == 0 {
            fixture.simulation.submit_input(device, &[5.0]).unwrap();
        }
    });
}

#[test]
fn a_leader_that_polls_nobody_does_not_cost_the_cycle() {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    let is_poll = |item: &Item| matches!(item, Item::Request(signed) if matches!(signed.content.body, RequestBody::Poll { .. }));
    edit_messages(
        &mut simulation,
        [members[0]],
        move |message| !matches!(message, nexmoor_core::wire::Message::Routed(envelope) if is_poll(&envelope.item)),
    );
    simulation.run_until(65.0 + SETTLE_S);
    for node in members {
        let answers = simulation.get_agent(node).unwrap().get_binding_answers();
        assert!(answers.first().is_some_and(|answer| answer.reason.is_none()), "{node:?} has {answers:?}");
    }
}

#[test]
fn only_a_proposer_gets_an_endorsement() {
    let select_outsider =
        |proposers: &[NodeId]| (0..17).map(NodeId).find(|node| !proposers.contains(node)).unwrap();
    assert!(!Fixture::new(17, select_outsider).request_endorsement(None, NodeSet::default()));
    assert!(Fixture::new(17, |proposers| proposers[2]).request_endorsement(None, NodeSet::default()));
}

#[test]
fn a_proposer_gets_only_a_few_rounds_without_a_result_in_a_row() {
    let mut fixture = Fixture::new(7, |proposers| proposers[6]);
    let results = [3.0, 4.0, 5.0, 6.0].map(|value| {
        fixture.run_round(value);
        fixture.request_endorsement(None, NodeSet::default())
    });
    assert_eq!(results, [true, true, true, false]);
}

/// The root endorses the claim that all regions but one are unreadable, and the council decides it.
#[test]
#[should_panic(expected = "connected devices are missing")]
fn known_issue_a_corrupt_proposer_makes_the_answers_of_a_connected_mesh_partial() {
    let links = (0..40).flat_map(|node| (1..=8).map(move |step| (node, (node + step) % 40)));
    let mut scenario = crate::support::create_scenario(40, links).add_readings(0, |_| vec![1.0]);
    scenario.deployment.workflow.policy.region_size = 1;
    let mut fixture = Fixture::from_scenario(&scenario, |proposers| proposers[2]);
    let summary = fixture.build_summary(&[]);
    fixture.send_summary(&summary);
    fixture.simulation.take_history();
    let is_endorsed = fixture.request_endorsement(Some(&summary), NodeSet::default());
    let endorsement = Endorsement { proposal: Arc::new(fixture.build_proposal(Some(&summary))) };
    assert_no_device_is_missing(fixture, is_endorsed.then_some(endorsement));
}

/// The site itself certifies the summary of a full poll that it has not run, as it does for a region that is carried.
#[test]
#[should_panic(expected = "connected devices are missing")]
fn known_issue_a_corrupt_proposer_carries_every_region_of_a_connected_mesh() {
    let mut fixture = Fixture::new(7, |proposers| proposers[6]);
    let (previous, mesh) = (fixture.get_decided_proposal(), fixture.simulation.get_mesh().clone());
    let round = previous.round.get_next();
    let query = SummaryQuery { round, full_poll_round: round, ..SummaryQuery::default() };
    fixture.send_request(RequestBody::Summarize { region: mesh.get_regions()[0], query });
    fixture.simulation.run_for(1.0);
    let summary = fixture.find_latest(|item| match item {
        Item::Summary(summary, _) if summary.content.round == round => Some(summary.content.clone()),
        _ => None,
    });
    let summary = summary.unwrap();
    fixture.send_summary(&summary);
    fixture.simulation.take_history();

    let mut proposal = Proposal { full_poll_round: round, ..fixture.build_proposal(Some(&summary)) };
    let snapshot = Arc::make_mut(proposal.snapshot.as_mut().unwrap());
    snapshot.surveys = previous.snapshot.as_ref().unwrap().surveys.clone();
    let membership = &mut Arc::make_mut(&mut snapshot.header).membership;
    membership.missing = std::mem::take(&mut membership.absent);
    let choice = ProposalChoice {
        placement: None,
        root_index: 0,
        is_full_poll: true,
        cycle: None,
        may_keep_snapshot: false,
        evidence: None,
        time_s: summary.read_s,
        absence_clock_s: None,
        forward_step_s: 0,
    };
    let body =
        RequestBody::Endorse { round, choice, summaries: vec![Some(summary.get_digest(&mesh).to_prefix())] };
    let endorsement = Endorsement { proposal: Arc::new(proposal) };
    let is_endorsed = fixture.request_vote(endorsement.clone(), body);
    assert_no_device_is_missing(fixture, is_endorsed.then_some(endorsement));
}

/// Sends the certificate of `endorsement`, and asserts that no later answer has missing devices.
fn assert_no_device_is_missing(mut fixture: Fixture, endorsement: Option<Endorsement>) {
    if let Some(endorsement) = endorsement {
        let members = fixture.simulation.get_mesh().get_first_configuration().roots[0].members.clone();
        fixture.send_item(Item::Endorsement(fixture.certify_statement(endorsement, &members)));
    }
    fixture.simulation.run_for(SETTLE_S);
    let has_missing_devices = |event: &HistoryEvent| matches!(event, HistoryEvent::Answer(answer) if answer.reason == Some(Reason::MissingDevices));
    assert!(
        !fixture.simulation.get_history().iter().any(has_missing_devices),
        "connected devices are missing"
    );
}

#[test]
fn a_proposer_that_keeps_changing_the_query_stops_no_summary() {
    let mut fixture = Fixture::new(7, |proposers| proposers[6]);
    let (device, region) = (fixture.list_site_members()[4], fixture.simulation.get_mesh().get_regions()[0]);
    fixture.simulation.submit_input(device, &[5.0]).unwrap();
    fixture.assert_total_despite(12.0, |fixture, index| {
        // No member signs a summary for the unknown device 7.
        let (round, suspended) = (get_next_round(&fixture.simulation, device), NodeId(u32::from(index) % 8));
        let query = SummaryQuery {
            round,
            full_poll_round: round,
            suspended: NodeSet::from_iter([suspended]),
            guess: Default::default(),
        };
        fixture.send_request(RequestBody::Summarize { region, query });
    });
}

#[test]
fn a_proposer_cannot_replace_members_that_only_its_own_round_has_missed() {
    let mut fixture = Fixture::new(17, |proposers| proposers[2]);
    let members = fixture.list_site_members()[1..3].to_vec();
    let summary = fixture.build_summary(&members);
    fixture.send_summary(&summary);
    assert!(fixture.request_endorsement(Some(&summary), members.into_iter().collect()));
}

#[test]
fn summaries_for_other_queries_do_not_displace_the_usable_one() {
    let mut fixture = Fixture::new(7, |proposers| proposers[6]);
    let summary = fixture.build_summary(&[]);
    fixture.send_summary(&summary);
    for offset in 1..12 {
        fixture
            .send_summary(&Summary { full_poll_round: Round(summary.round.0 + offset), ..summary.clone() });
    }
    assert!(fixture.request_endorsement(Some(&summary), NodeSet::default()));
}

#[test]
fn a_past_cycle_is_not_bound_after_the_current_one() {
    let mut fixture = Fixture::new(7, |proposers| proposers[6]);
    let current = fixture.get_decided_proposal().get_header().unwrap().get_latest_binding_cycle().unwrap();
    let results = [Some(current - 1), None].map(|binding_cycle| {
        let mut proposal = fixture.build_proposal(Some(&fixture.build_summary(&[])));
        Arc::make_mut(&mut Arc::make_mut(proposal.snapshot.as_mut().unwrap()).header).binding_cycle =
            binding_cycle;
        proposal.used_cycles = proposal.used_cycles.add_cycle(binding_cycle);
        let proposal = Arc::new(proposal);
        let endorsement = fixture
            .certify_statement(Endorsement { proposal: proposal.clone() }, &fixture.list_site_members());
        let body = RequestBody::Prepare { view: 6, justification: Justification::Endorsed(endorsement) };
        fixture.request_vote(Ballot { is_commit: false, view: 6, proposal }, body)
    });
    assert_eq!(results, [false, true]);
}

#[test]
fn a_member_keeps_two_headers_of_one_table() {
    let mut fixture = Fixture::new(7, |proposers| proposers[6]);
    let members = fixture.list_site_members();
    // No round can be proposed without a summary.
    fixture.record_items(|item| matches!(item, Item::Request(signed) if matches!(signed.content.body, RequestBody::SignSummary { .. })));
    fixture.simulation.submit_input(members[4], &[5.0]).unwrap();
    fixture.simulation.run_for(3.0);
    let select = |item: &Item| match item {
        Item::Batch(batch, delta) => Some((batch.content, delta.clone())),
        _ => None,
    };
    let (batch, delta) = fixture.find_latest(select).unwrap();
    let batches =
        [5, 4, 3, 2, 1].map(|closed_ms| Batch { header: BatchHeader { closed_ms, ..batch.header }, ..batch });
    for batch in batches {
        fixture.send_item(Item::Batch(fixture.certify_statement(batch, &members), delta.clone()));
        fixture.simulation.run_for(0.5);
    }
    let mesh = fixture.simulation.get_mesh().clone();
    fixture.send_item(Item::Fetch(
        batches.iter().map(|batch| Dependency::Batch(batch.get_digest(&mesh))).collect(),
    ));
    fixture.simulation.run_for(0.5);
    let is_served = |batch: Batch| {
        fixture
            .items
            .lock()
            .unwrap()
            .iter()
            .any(|item| matches!(item, Item::Batch(held, _) if held.content == batch))
    };
    assert_eq!(batches.map(is_served), [false, false, false, false, true]);
}

#[test]
fn a_roll_call_without_a_round_does_not_block_a_waiting_client() {
    let mut scenario = create_scenario();
    scenario.deployment.workflow.policy.period = std::time::Duration::from_secs(300);
    let mut fixture = Fixture::from_scenario(&scenario, |proposers| proposers[3]);
    let leader = fixture.list_site_members()[0];
    let (round, region) =
        (get_next_round(&fixture.simulation, leader), fixture.simulation.get_mesh().get_regions()[0]);
    let request = RequestBody::Collect { round, region, cycle: None };
    // Any member without a full poll would stand in.
    let members = fixture.list_honest_nodes();
    fixture.injector.send_request(&mut fixture.simulation, &members, request);
    fixture.simulation.run_for(3.0);
    fixture.simulation.submit_input(members[0], &[3.0]).unwrap();
    fixture.simulation.update_agent(members[0], |agent, now| agent.request_round(now));
    assert!(fixture.simulation.wait_until(SETTLE_S, |mesh| get_total(mesh, members[0]) == Some(9.0)));
}

#[test]
fn without_replicas_the_poll_of_a_decided_round_does_not_replace_an_answer() {
    let mut scenario = create_scenario();
    scenario.deployment.workflow.policy.input_replicas = 0;
    let mut fixture = Fixture::from_scenario(&scenario, |proposers| proposers[3]);
    assert!(fixture.simulation.wait_until(SETTLE_S, Simulation::is_mesh_settled));
    let node = fixture
        .list_honest_nodes()
        .into_iter()
        .rfind(|node| *node != fixture.list_site_members()[0])
        .unwrap();
    assert!(fixture.simulation.wait_until(SETTLE_S, |mesh| get_total(mesh, node) == Some(8.0)));
    let decided_round = get_next_round(&fixture.simulation, node);
    // The device gets the decision of that round, and no outcome.
    fixture.record_items(|item| matches!(item, Item::Outcome(_)));
    fixture.run_round(3.0);
    fixture.simulation.run_for(5.0);
    assert_eq!(fixture.get_decided_proposal().round, decided_round);
    for round in [decided_round.get_next(), decided_round] {
        fixture.injector.send_request(&mut fixture.simulation, &[node], RequestBody::Poll { round });
        fixture.simulation.run_for(0.5);
        let polled_round = fixture.find_latest(|item| match item {
            Item::Record { record, .. } if record.content.node == node => Some(record.content.polled_round),
            _ => None,
        });
        assert_eq!(polled_round, Some(Some(decided_round.get_next())), "after the poll for {round:?}");
    }
}
