//! Steps the leader of a region of five devices, all of which are its members, through one round.

use super::*;
use crate::crypto::Signature;
use crate::environment::Environment;
use crate::log::region::context::Device;
use crate::table::BatchClock;
use crate::time::Duration;
use crate::wire::{Boot, Input, Reading, RecordVersion, Signed};

const TRANSIT_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Peers {
    unreachable: Vec<NodeId>,
    rivals: Vec<(Batch, Arc<Table>)>,
}

impl Device for Peers {
    fn is_reachable(&self, node: NodeId) -> bool {
        !self.unreachable.contains(&node)
    }

    fn can_lead(&self, member: NodeId) -> bool {
        self.is_reachable(member)
    }

    fn list_rivals(&self) -> Vec<(Batch, Arc<Table>)> {
        self.rivals.clone()
    }

    fn build_batch_clock(&self, _: u64) -> Option<BatchClock> {
        None
    }
}

struct Fixture {
    collector: Collector,
    environment: Environment,
    peers: Peers,
    base: Table,
    /// In the order in which they lead.
    members: Vec<NodeId>,
}

fn create_record(node: NodeId, sequence: u32, submitted_s: u64) -> Record {
    let id = RecordVersion { boot: Boot([7; 6]), sequence };
    let input = Some(Input { id, reading: Reading::new(None, submitted_s) });
    Record { node, record_version: id, input, is_input_current: true, ..Record::default() }
}

impl Fixture {
    /// Returns the member at `rank`, 18 s into a window of 20 s. The table holds record 1 of every device.
    fn new(rank: usize) -> Self {
        let mut environment = Environment::for_ring(5);
        let (mesh, round) = (environment.mesh.clone(), environment.mesh.get_initial_proposal().round);
        let members = mesh.get_first_configuration().regions[0].list_members();
        let records = Vec::from_iter(mesh.get_nodes().map(|node| create_record(node, 1, 0)));
        let base = Table::create_blank(&mesh, mesh.get_regions()[0], false).apply_records(
            &mesh,
            round,
            (None, &[]),
            &records,
        );
        (environment.node, environment.now) = (members[rank], Instant(18_000_000));
        let mut fixture =
            Self { collector: Collector::default(), environment, peers: Peers::default(), base, members };
        fixture.run_step(|collector, context, _| {
            collector.start_round(context, 0);
            collector.follow_log(context);
        });
        fixture
    }

    fn run_step(&mut self, step: impl FnOnce(&mut Collector, &Context<'_>, &mut Actions)) -> Vec<Action> {
        let (mesh, mut actions) = (&self.environment.mesh, Actions::new(self.environment.now));
        let context = Context {
            environment: &self.environment,
            region: mesh.get_regions()[0],
            latest: mesh.get_initial_proposal(),
            configuration: mesh.get_first_configuration(),
            base: Some(&self.base),
            transit_time: TRANSIT_TIME,
            device: &self.peers,
        };
        step(&mut self.collector, &context, &mut actions);
        actions.list
    }

    fn send_record(&mut self, content: Record) {
        let record =
            VerifiedRecord::Signed(Arc::new(Signed { content, signature: Signature::from_bytes(&[0; 64]) }));
        let delivery = Delivery { is_relayed: false, needs_reply: false, is_for_recipient: false };
        self.run_step(|collector, context, actions| {
            _ = collector.handle_record(context, &record, delivery, actions)
        });
    }

    fn start_full_poll(&mut self, heard_count: u32) {
        self.run_step(|collector, context, _| assert!(collector.handle_collect(context, Some(0))));
        (0..heard_count).for_each(|node| self.send_record(create_record(NodeId(node), 2, 10)));
    }

    /// Runs one pass at `time_s`, and returns its actions.
    fn advance_to(&mut self, time_s: u64) -> Vec<Action> {
        self.environment.now = Instant(time_s * 1_000_000);
        self.run_step(|collector, context, actions| {
            collector.follow_leader(context, actions);
            collector.follow_rivals(context, actions);
            collector.advance_batch(context, Progress::default(), actions);
        })
    }

    /// Returns the table of the batch that closes at `time_s`.
    fn poll_table(&mut self, time_s: u64) -> Option<Table> {
        self.advance_to(time_s)
            .into_iter()
            .find_map(|action| if let Action::StartDraft(table) = action { Some(table) } else { None })
    }
}

fn list_sequences(table: &Table) -> Vec<u32> {
    let mut sequences = Vec::from_iter(table.get_entries().iter().map(|entry| entry.record_version.sequence));
    sequences.sort_unstable();
    sequences
}

#[test]
fn a_full_poll_closes_after_the_window_once_every_reachable_device_is_heard() {
    let mut fixture = Fixture::new(0);
    let silent = fixture.members[4];
    fixture.start_full_poll(0);
    fixture.members.clone()[..4].iter().for_each(|node| fixture.send_record(create_record(*node, 2, 10)));
    assert!(fixture.poll_table(19).is_none() && fixture.poll_table(21).is_none());
    fixture.peers.unreachable.push(silent);
    assert_eq!(fixture.poll_table(21).as_ref().map(list_sequences), Some([1, 2, 2, 2, 2].into()));
    assert!(
        matches!(fixture.collector.get_state(), State::Certifying(draft) if draft.batch.header.is_full_poll)
    );
}

#[test]
fn a_silent_device_holds_a_timely_full_poll_only_for_the_grace() {
    let mut fixture = Fixture::new(0);
    fixture.start_full_poll(4);
    assert_eq!([22, 23].map(|time_s| fixture.poll_table(time_s).is_some()), [false, true]);
}

#[test]
fn a_straggler_is_announced_and_waits_for_the_certificate_of_the_previous_batch() {
    let mut fixture = Fixture::new(0);
    fixture.start_full_poll(4);
    fixture.poll_table(23).unwrap();
    fixture.send_record(create_record(NodeId(4), 2, 19));
    let actions = fixture.advance_to(25);
    assert!(matches!(actions[..], [Action::SendNotice(RoundTrigger::Urgent, _)]));
    fixture.collector.handle_certificate();
    assert_eq!(fixture.poll_table(25).as_ref().map(list_sequences), Some([2; 5].into()));
}

#[test]
fn a_late_answer_without_a_new_input_closes_a_batch_only_if_the_full_poll_lacks_many_devices() {
    for (heard_count, expected) in [(3, true), (4, false)] {
        let mut fixture = Fixture::new(0);
        fixture.start_full_poll(heard_count);
        fixture.poll_table(23).unwrap();
        fixture.collector.handle_certificate();
        let input = create_record(NodeId(4), 1, 0).input;
        fixture.send_record(Record { input, ..create_record(NodeId(4), 2, 0) });
        assert_eq!(fixture.poll_table(25).is_some(), expected, "{heard_count} devices were heard");
    }
}

#[test]
fn the_fourth_batch_of_a_round_waits_for_a_proposers_request_and_its_notice_is_renewed() {
    let mut fixture = Fixture::new(0);
    fixture.start_full_poll(2);
    for (node, time_s) in [(2, 23), (3, 25), (4, 27)] {
        let table = fixture.poll_table(time_s).unwrap();
        fixture.peers.rivals = Vec::from([(fixture.collector.get_draft().unwrap().batch, Arc::new(table))]);
        fixture.collector.handle_certificate();
        fixture.send_record(create_record(NodeId(node), 2, 19));
    }
    let renewal_s = 28 + get_notice_lifetime(&fixture.environment).as_millis().div_ceil(2000) as u64;
    for time_s in [28, renewal_s] {
        let actions = fixture.advance_to(time_s);
        assert!(
            actions.iter().any(|action| matches!(action, Action::SendNotice(RoundTrigger::Urgent, 28_000)))
        );
        assert!(!actions.iter().any(|action| matches!(action, Action::StartDraft(_))));
    }
    fixture.collector.handle_batch_request();
    assert_eq!(fixture.poll_table(renewal_s).as_ref().map(list_sequences), Some([2; 5].into()));
}

#[test]
fn a_later_member_passes_records_on_and_takes_them_back_when_the_leader_fails() {
    let mut fixture = Fixture::new(1);
    let first = fixture.members[0];
    fixture.send_record(create_record(NodeId(3), 2, 10));
    assert!(matches!(fixture.advance_to(18)[..], [Action::Forward { leader, .. }] if leader == first));
    assert!(fixture.collector.intake.pool.is_empty());
    fixture.peers.unreachable.push(first);
    fixture.advance_to(19);
    assert!(fixture.collector.intake.pool.find_record(NodeId(3)).is_some());
}

#[test]
fn a_batch_unites_the_pool_with_the_batch_of_another_leader() {
    let mut other = Fixture::new(0);
    other.start_full_poll(2);
    let table = other.poll_table(23).unwrap();
    let mut fixture = Fixture::new(0);
    let batch = other.collector.get_draft().unwrap().batch;
    fixture.peers.rivals.push((
        Batch { header: BatchHeader { leader: fixture.members[1], ..batch.header }, ..batch },
        Arc::new(table),
    ));
    fixture.send_record(create_record(NodeId(4), 3, 10));
    assert_eq!(fixture.poll_table(24).as_ref().map(list_sequences), Some([1, 1, 2, 2, 3].into()));
    assert!(
        fixture
            .collector
            .get_draft()
            .is_some_and(|draft| draft.batch.header.is_full_poll && draft.merged == [batch.table])
    );
}

#[test]
fn a_record_that_the_table_does_not_admit_gets_a_hint() {
    let mut fixture = Fixture::new(0);
    let record_version = RecordVersion { boot: Boot([8; 6]), sequence: 1 };
    fixture.send_record(Record { record_version, ..create_record(NodeId(2), 1, 10) });
    let actions =
        fixture.run_step(|collector, context, actions| collector.intake.send_receipts(context, actions));
    assert!(fixture.collector.intake.pool.is_empty());
    assert!(
        matches!(&actions[..], [Action::SendReceipts(_, RequestBody::Received { hints, .. })] if hints[0].1.boot == Boot([7; 6]))
    );
}
