//! Steps a collecting leader of five devices through its polls and batches.

use super::*;
use crate::crypto::Signature;
use crate::environment::Environment;
use crate::manifest::Committee;
use crate::wire::{Boot, Certified, Input, Reading, RecordVersion, Signatures, Statement};

const NODES: [NodeId; 5] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3), NodeId(4)];
const SECOND_US: u64 = 1_000_000;
/// The poll ends no earlier than at 20 s. Its devices are overdue at 22 s, and it waits for them until 26 s.
const TIMES: PollTimes = PollTimes {
    start: Instant(15 * SECOND_US),
    early_time: Instant(0),
    late_time: Instant(16 * SECOND_US),
    silence_start: Instant(18 * SECOND_US),
    earliest_end: Instant(20 * SECOND_US),
    overdue_time: Instant(22 * SECOND_US),
    deadline: Instant(26 * SECOND_US),
};

struct Fixture {
    collector: ShardCollector,
    mesh: Arc<Mesh>,
    unreachable: Option<NodeId>,
    window_start: Instant,
    /// The round of the outcome that arrives at 90 s.
    outcome_round: Round,
    queueing_allowance: Duration,
    is_degraded: bool,
    is_first_cycle: bool,
}

fn create_record(node: u32, sequence: u32) -> Record {
    let id = RecordVersion { boot: Boot([7; 6]), sequence };
    let input = Some(Input { id, reading: Reading::new(None, 0) });
    Record { node: NodeId(node), record_version: id, input, is_input_current: true, ..Record::default() }
}

impl Fixture {
    /// Returns a collector whose poll waits for the first three devices.
    fn new() -> Self {
        let (collector, mesh) = (ShardCollector::new(ZoneId::ROOT), Environment::for_ring(5).mesh);
        let (outcome_round, queueing_allowance) = (Round(9), Duration::ZERO);
        let mut fixture = Self {
            collector,
            mesh,
            unreachable: None,
            window_start: Instant(0),
            outcome_round,
            queueing_allowance,
            is_degraded: false,
            is_first_cycle: false,
        };
        fixture.start_poll(0, 1, &[4]);
        fixture
    }

    fn run_step<T>(&mut self, time_s: u64, step: impl FnOnce(&mut ShardCollector, &Context<'_>) -> T) -> T {
        let context = Context {
            mesh: &self.mesh,
            now: Instant(time_s * SECOND_US),
            node: NODES[0],
            nodes: &NODES,
            field_count: 1,
            window_start: Some(self.window_start)
                .filter(|start| time_s * SECOND_US < start.0 + 20 * SECOND_US),
            has_replicas: true,
            is_degraded: self.is_degraded,
            is_first_cycle: self.is_first_cycle,
            polls_provisional: true,
            times: BatchTimes {
                quiet_time: Duration::from_secs(1),
                max_stream_pause: Duration::from_secs(5),
                window_end: TIMES.earliest_end,
                round_end: Instant(35 * SECOND_US),
                flush_time: Instant(160 * SECOND_US),
            },
            receipt_interval: Duration::from_secs(2),
            admission_time: Instant(0),
            cycle_start: self.window_start,
            earliest_arrival: Instant(0),
            signing_period: SigningPeriod { cycle: 0, times_s: 0..=time_s },
            shown_round: match time_s {
                ..90 => (Some(Round(7)), Instant(0)),
                _ => (Some(self.outcome_round), Instant(90 * SECOND_US)),
            },
            queueing_allowance: self.queueing_allowance,
            redelivery_interval: Duration::from_secs(30),
            is_window_reading: &|record| {
                record.input.as_ref().is_some_and(|input| input.reading.submitted_s < 20)
            },
            is_reachable: &|node| Some(node) != self.unreachable,
        };
        step(&mut self.collector, &context)
    }

    fn start_poll(&mut self, time_s: u64, serial: u8, held: &[u32]) {
        self.start_round_poll(time_s, Round(9), serial, held);
    }

    fn start_round_poll(&mut self, time_s: u64, round: Round, serial: u8, held: &[u32]) {
        let (held, optional) =
            (held.iter().copied().map(NodeId).collect(), [NodeId(3)].into_iter().collect());
        let request =
            ShardPoll { round, shard: ZoneId::ROOT, cycle: Some(0), held, optional, reference: None };
        let key = (Digest([serial; 20]), NODES[4]);
        self.run_step(time_s, |collector, context| _ = collector.handle_poll(context, key, &request, TIMES));
    }

    fn send_record(&mut self, time_s: u64, content: Record) -> bool {
        self.deliver_record(time_s, content, false)
    }

    fn deliver_record(&mut self, time_s: u64, content: Record, needs_reply: bool) -> bool {
        let signed = Arc::new(Signed { content, signature: Signature::from_bytes(&[0; 64]) });
        self.run_step(time_s, |collector, context| collector.handle_record(context, &signed, needs_reply))
    }

    fn send_records(&mut self, time_s: u64, nodes: core::ops::Range<u32>) {
        nodes.for_each(|node| assert!(self.send_record(time_s, create_record(node, 1))));
    }

    /// Certifies the batch that closes at `time_s`, and returns its devices and those that it waives.
    fn poll_batch(&mut self, time_s: u64) -> Option<(Vec<u32>, Option<Vec<u32>>)> {
        self.run_step(time_s, ShardCollector::poll_actions);
        let batch = self.collector.get_uncertified_draft()?.batch.clone();
        let certified = Certified::from_votes(batch.clone(), Signatures::default());
        let chunk = AttestedChunk {
            digest: batch.get_digest(&self.mesh),
            batch: certified,
            site: Committee::default(),
        };
        self.collector.handle_certificate(&self.mesh, chunk);
        let waived = batch.header.waived.map(|nodes| nodes.iter().map(|node| node.0).collect());
        Some((batch.records.iter().map(|record| record.node.0).collect(), waived))
    }

    fn confirm_batches(&mut self) {
        while let Some(digest) = self.collector.get_unconfirmed().first().map(|oldest| oldest.chunk.digest) {
            self.collector.handle_confirmation(digest);
        }
    }
}

#[test]
fn a_poll_ends_with_the_window_if_only_optional_and_unreachable_devices_are_unheard() {
    let mut fixture = Fixture { unreachable: Some(NodeId(2)), ..Fixture::new() };
    fixture.send_records(5, 0..2);
    assert_eq!(fixture.poll_batch(19), None);
    assert_eq!(fixture.poll_batch(20), Some(([0, 1].into(), Some([2, 3].into()))));
    assert!(matches!(fixture.collector.aggregator.get_state(), State::Delivering(_)));
    fixture.confirm_batches();
    assert!(matches!(fixture.collector.aggregator.get_state(), State::Done(_)));
}

#[test]
fn an_overdue_device_is_polled_again_while_the_other_records_leave() {
    let mut fixture = Fixture::new();
    fixture.send_records(5, 0..2);
    assert!(fixture.send_record(6, Record { is_provisional: true, ..create_record(2, 1) }));
    assert_eq!(fixture.poll_batch(21), None);
    let actions = fixture.run_step(22, ShardCollector::poll_actions);
    assert!(actions.contains(&Action::RepeatPoll(Round(9), [NodeId(2)].into())));
    assert_eq!(
        [22, 24].map(|time_s| fixture.poll_batch(time_s)),
        [Some(([0, 1, 2].into(), Some([3].into()))), None]
    );
    assert_eq!(fixture.poll_batch(25), None);
    assert_eq!(fixture.poll_batch(26), Some(([].into(), Some([2, 3].into()))));
}

#[test]
fn a_late_record_extends_the_wait_for_the_others() {
    let mut fixture = Fixture::new();
    fixture.send_records(25, 0..2);
    assert_eq!([26, 28].map(|time_s| fixture.poll_batch(time_s).is_some()), [false, true]);
}

#[test]
fn in_the_first_cycle_one_silent_device_gets_half_as_long_again() {
    for (is_first_cycle, expected) in [(false, [true, false]), (true, [false, true])] {
        let mut fixture = Fixture { is_first_cycle, ..Fixture::new() };
        fixture.send_records(5, 0..2);
        assert!(fixture.poll_batch(24).is_some());
        assert_eq!([26, 29].map(|time_s| fixture.poll_batch(time_s).is_some()), expected);
    }
}

#[test]
fn several_silent_devices_get_half_as_long_again() {
    let mut fixture = Fixture::new();
    fixture.send_records(5, 0..1);
    assert_eq!(fixture.poll_batch(24), Some(([0].into(), Some([3].into()))));
    assert_eq!(
        [26, 29].map(|time_s| fixture.poll_batch(time_s)),
        [None, Some(([].into(), Some([1, 2, 3].into())))]
    );
}

#[test]
fn a_boot_during_the_poll_waits_for_the_next_batch_of_that_poll() {
    let mut fixture = Fixture::new();
    fixture.send_records(2, 0..1);
    assert_eq!(fixture.poll_batch(8), None);
    fixture.send_record(8, Record { is_input_current: false, ..create_record(1, 1) });
    fixture.send_records(8, 2..3);
    assert_eq!(
        [9, 19, 20].map(|time_s| fixture.poll_batch(time_s)),
        [None, None, Some(([0, 1, 2].into(), Some([3].into())))]
    );
}

#[test]
fn the_poll_of_a_new_storing_leader_gets_the_confirmed_records_again_without_asking_their_devices() {
    let mut fixture = Fixture::new();
    fixture.send_records(5, 0..3);
    fixture.poll_batch(20);
    fixture.confirm_batches();
    fixture.start_poll(21, 2, &[0, 4]);
    assert_eq!(fixture.poll_batch(21), Some(([1, 2].into(), Some([3].into()))));
}

#[test]
fn a_repeated_record_joins_few_batches_and_goes_to_the_storing_site_only_after_an_outcome() {
    let mut fixture = Fixture::new();
    fixture.send_records(5, 0..3);
    fixture.poll_batch(20);
    assert!(fixture.deliver_record(40, create_record(1, 1), true));
    assert_eq!(fixture.poll_batch(41), Some(([1].into(), None)));
    for (time_s, expected) in [(60, None), (80, Some(([1].into(), None)))] {
        fixture.confirm_batches();
        assert!(fixture.deliver_record(time_s, create_record(1, 1), true));
        assert_eq!(fixture.poll_batch(time_s + 1), expected);
    }
    assert!(!fixture.deliver_record(95, create_record(1, 1), true));
    assert!(fixture.send_record(96, create_record(1, 2)));
}

#[test]
fn a_repeated_record_is_not_forwarded_until_an_outcome_can_have_acknowledged_it() {
    for (round, allowance_s, time_s, expected) in [(8, 0, 95, false), (9, 20, 109, false), (9, 20, 110, true)]
    {
        let mut fixture = Fixture::new();
        (fixture.outcome_round, fixture.queueing_allowance) =
            (Round(round), Duration::from_secs(allowance_s));
        fixture.send_records(5, 0..3);
        fixture.poll_batch(20);
        assert!(fixture.deliver_record(40, create_record(1, 1), true));
        let is_forwarded = !fixture.deliver_record(time_s, create_record(1, 1), true);
        assert_eq!(
            is_forwarded, expected,
            "outcome of round {round}, allowance {allowance_s} s, at {time_s} s"
        );
    }
}

#[test]
fn a_copy_that_answers_a_repeated_poll_joins_no_further_batch() {
    let mut fixture = Fixture::new();
    fixture.send_records(5, 0..3);
    fixture.poll_batch(20);
    fixture.send_records(23, 0..3);
    assert_eq!(fixture.poll_batch(40), None);
}

#[test]
fn a_further_reading_from_the_last_moment_leaves_at_once() {
    let mut fixture = Fixture::new();
    fixture.send_records(5, 0..3);
    fixture.poll_batch(20);
    fixture.send_record(21, create_record(1, 2));
    assert_eq!(fixture.poll_batch(21), Some(([1].into(), None)));
}

#[test]
fn the_early_batch_takes_the_records_so_far_and_the_last_batch_the_rest() {
    let mut fixture = Fixture::new();
    fixture.collector.poll.iter_mut().for_each(|poll| poll.times.early_time = Instant(12 * SECOND_US));
    fixture.send_records(5, 0..2);
    assert_eq!([11, 12].map(|time_s| fixture.poll_batch(time_s)), [None, Some(([0, 1].into(), None))]);
    fixture.send_records(13, 2..3);
    assert_eq!(
        [19, 20].map(|time_s| fixture.poll_batch(time_s)),
        [None, Some(([2].into(), Some([3].into())))]
    );
}

#[test]
fn the_signers_get_no_chunk_between_the_start_of_the_silence_and_the_batch() {
    let mut fixture = Fixture::new();
    let chunk_counts = [(17, 0..1), (18, 0..0), (19, 1..2), (20, 2..3)].map(|(time_s, nodes)| {
        fixture.send_records(time_s, nodes);
        let actions = fixture.run_step(time_s, ShardCollector::poll_actions);
        actions.iter().filter(|action| matches!(action, Action::SendChunk(_))).count()
    });
    assert_eq!(chunk_counts, [0, 1, 0, 1]);
}

#[test]
fn a_changed_site_gives_up_its_unconfirmed_batches() {
    let mut fixture = Fixture::new();
    fixture.send_records(5, 0..3);
    fixture.poll_batch(20);
    fixture.collector.handle_outcome(Round(9), Some(0), &[NodeId(0)].into_iter().collect());
    fixture.send_records(21, 3..4);
    assert_eq!([false, true].map(|has_changed| fixture.collector.take_records(has_changed).len()), [1, 3]);
}

/// Returns a collector that has sent the early batch of devices 0 and 1, and the last batch of device 2.
fn send_polled_batches() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.collector.poll.iter_mut().for_each(|poll| poll.times.early_time = Instant(12 * SECOND_US));
    for (nodes, time_s) in [(0..2, 12), (2..3, 20)] {
        fixture.send_records(time_s - 1, nodes);
        assert!(fixture.poll_batch(time_s).is_some());
    }
    fixture
}

/// Returns the first device of each unconfirmed batch, and whether that batch is repeated.
fn list_repetitions(fixture: &Fixture) -> Vec<(u32, bool)> {
    let describe = |held: &Unconfirmed| (held.draft.batch.records[0].node.0, held.polled_round.is_none());
    fixture.collector.get_unconfirmed().iter().map(describe).collect()
}

#[test]
fn a_batch_that_answers_a_poll_is_repeated_only_if_a_repetition_of_that_poll_lacks_it() {
    assert_eq!(list_repetitions(&send_polled_batches()), [(0, false), (2, false)]);
    for (held, expected) in [(&[0, 1, 4][..], &[(2, true)][..]), (&[2, 4], &[(0, true), (2, true)])] {
        let mut fixture = send_polled_batches();
        fixture.start_poll(26, 1, held);
        assert_eq!(list_repetitions(&fixture), expected);
    }
}

#[test]
fn an_outcome_confirms_the_batches_of_its_poll_whose_devices_are_present() {
    let (mut fixture, absent) = (send_polled_batches(), [NodeId(2)].into_iter().collect());
    fixture.collector.handle_outcome(Round(8), Some(0), &absent);
    assert_eq!(list_repetitions(&fixture), [(0, false), (2, false)]);
    fixture.collector.handle_outcome(Round(9), Some(0), &absent);
    assert_eq!(list_repetitions(&fixture), [(2, true)]);
}

#[test]
fn a_round_that_is_decided_during_the_poll_confirms_none_of_its_batches() {
    let mut fixture = send_polled_batches();
    fixture.collector.handle_outcome(Round(9), None, &NodeSet::default());
    assert_eq!(list_repetitions(&fixture), [(0, false), (2, false)]);
    fixture.start_round_poll(21, Round(10), 2, &[2, 4]);
    assert_eq!(list_repetitions(&fixture), [(0, true)]);
}

#[test]
fn the_batch_that_ends_a_new_poll_holds_each_unconfirmed_further_reading() {
    // The first reading has left before the first poll, and the further one in that poll's early batch.
    let mut fixture = Fixture { collector: ShardCollector::new(ZoneId::ROOT), ..Fixture::new() };
    fixture.send_record(1, Record { trigger: RoundTrigger::Urgent, ..create_record(1, 1) });
    assert_eq!(fixture.poll_batch(3), Some(([1].into(), None)));
    fixture.confirm_batches();
    fixture.start_poll(4, 1, &[1, 4]);
    fixture.collector.poll.iter_mut().for_each(|poll| poll.times.early_time = Instant(12 * SECOND_US));
    fixture.send_record(5, create_record(1, 2));
    assert_eq!(fixture.poll_batch(12), Some(([1].into(), None)));
    assert_eq!(list_repetitions(&fixture), [(1, true)]);
    fixture.start_round_poll(13, Round(10), 2, &[0, 1, 2, 4]);
    assert_eq!(fixture.poll_batch(20), Some(([1].into(), Some([3].into()))));
}

#[test]
fn a_batch_with_a_further_reading_is_repeated_since_no_poll_would_notice_its_loss() {
    let mut fixture = Fixture::new();
    fixture.collector.poll.iter_mut().for_each(|poll| poll.times.early_time = Instant(12 * SECOND_US));
    fixture.send_records(5, 0..3);
    fixture.poll_batch(12);
    fixture.send_record(15, create_record(1, 2));
    fixture.poll_batch(21);
    assert_eq!(list_repetitions(&fixture), [(0, false), (1, true)]);
}

#[test]
fn a_poll_is_not_repeated_while_records_arrive() {
    let mut fixture = Fixture::new();
    fixture.send_records(21, 0..1);
    let is_repeated = [22, 23].map(|time_s| {
        let actions = fixture.run_step(time_s, ShardCollector::poll_actions);
        actions.iter().any(|action| matches!(action, Action::RepeatPoll(..)))
    });
    assert_eq!(is_repeated, [false, true]);
}

#[test]
fn a_poll_fetches_its_reference_only_if_the_earlier_batches_do_not_predict_it() {
    let mut fixture = Fixture::new();
    fixture.send_records(5, 0..3);
    fixture.poll_batch(20);
    let (held, optional) = Default::default();
    let request =
        ShardPoll { round: Round(10), shard: ZoneId::ROOT, cycle: Some(1), held, optional, reference: None };
    let lacking = [(2, 3), (3, 4)].map(|(serial, node_count)| {
        let records = Vec::from_iter((0..node_count).map(|node| create_record(node, 1)));
        let request = ShardPoll {
            reference: Reference::default().add_records(&fixture.mesh, &records).id,
            ..request.clone()
        };
        let key = (Digest([serial; 20]), NODES[4]);
        fixture
            .run_step(15, |collector, context| collector.handle_poll(context, key, &request, TIMES))
            .is_some()
    });
    assert_eq!(lacking, [false, true]);
}

/// Returns a collector without a poll, to which `nodes` have sent 16 readings in turn, one in each second from 40 s.
fn create_stream(nodes: core::ops::Range<u32>) -> Fixture {
    let mut fixture = Fixture { collector: ShardCollector::new(ZoneId::ROOT), ..Fixture::new() };
    for (time_s, node) in (40..56).zip(nodes.cycle()) {
        let mut record = create_record(node, time_s);
        record.input.iter_mut().for_each(|input| input.reading = Reading::new(None, time_s.into()));
        assert!(fixture.send_record(time_s.into(), record));
    }
    fixture
}

#[test]
fn the_records_of_one_device_are_no_stream() {
    let is_held = [0..1, 0..3].map(|nodes| create_stream(nodes).poll_batch(56).is_none());
    assert_eq!(is_held, [false, true]);
}

/// The storing leader holds an earlier record of device 1, from a batch that has reached it after the start of the window.
#[test]
fn a_poll_asks_a_device_whose_record_was_dropped_although_the_storing_leader_holds_an_earlier_one() {
    let mut fixture = Fixture { window_start: Instant(56 * SECOND_US), ..create_stream(0..3) };
    fixture.start_poll(56, 2, &[1, 4]);
    assert!(fixture.collector.pool.is_empty());
    assert_eq!(fixture.collector.get_poll().unwrap().unheard, [0, 1, 2, 3].map(NodeId).into());
}

#[test]
fn the_successor_of_a_provisional_record_closes_a_batch_at_once_after_the_poll() {
    let mut fixture = Fixture::new();
    fixture.send_records(5, 0..3);
    let provisional = Record { is_provisional: true, ..create_record(0, 2) };
    assert!(fixture.poll_batch(20).is_some());
    assert!(fixture.send_record(20, provisional.clone()));
    assert!(fixture.poll_batch(21).is_some());
    fixture.confirm_batches();
    let record_version = create_record(0, 3).record_version;
    assert!(fixture.send_record(21, Record { is_provisional: false, record_version, ..provisional }));
    assert_eq!(fixture.poll_batch(21).map(|(nodes, _)| nodes), Some(Vec::from([0])));
}

#[test]
fn a_poll_waits_for_the_end_of_a_burst_that_follows_an_answer() {
    let mut fixture = Fixture::new();
    fixture.send_records(5, 0..3);
    fixture.send_record(19, Record { is_provisional: true, ..create_record(1, 2) });
    assert_eq!(fixture.poll_batch(21), None);
    fixture.send_record(21, create_record(1, 3));
    assert_eq!(fixture.poll_batch(21), Some(([0, 1, 2].into(), Some([3].into()))));
}

#[test]
fn a_further_reading_of_the_window_waits_for_no_confirmation() {
    let mut fixture = Fixture::new();
    fixture.send_records(5, 0..3);
    assert!(fixture.poll_batch(20).is_some());
    for node in 0..3 {
        fixture.send_record(21, create_record(node, 2));
        assert_eq!(fixture.poll_batch(21), Some(([node].into(), None)));
    }
}

#[test]
fn a_degraded_mesh_passes_its_records_on_shortly_before_the_end_of_the_window() {
    for (is_degraded, expected) in [(false, None), (true, Some(([0, 1].into(), None)))] {
        let mut fixture = Fixture { is_degraded, ..Fixture::new() };
        fixture.send_records(14, 0..2);
        assert_eq!([15, 16].map(|time_s| fixture.poll_batch(time_s)), [None, expected]);
    }
}

#[test]
fn a_poll_after_an_outage_asks_no_device_whose_record_is_on_its_way() {
    let mut fixture = Fixture { collector: ShardCollector::new(ZoneId::ROOT), ..Fixture::new() };
    fixture.send_records(40, 0..2);
    assert_eq!(fixture.poll_batch(45), Some(([0, 1].into(), None)));
    fixture.start_poll(46, 1, &[4]);
    assert_eq!(fixture.collector.get_poll().unwrap().unheard, [NodeId(2), NodeId(3)].into());
}
