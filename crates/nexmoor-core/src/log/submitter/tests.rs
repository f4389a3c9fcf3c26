//! Steps a submitter through cycles of 300 s with a window of 20 s, a timeout of 1 s and a round timeout of 15 s.

use alloc::vec;

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const SHARD: [NodeId; 2] = [NodeId(1), NodeId(2)];
const REGION: [NodeId; 3] = [NodeId(7), NodeId(8), NodeId(9)];
const LEADER: NodeId = SHARD[0];
const ONCE: Handling = Handling { needs_reply: false, is_for_recipient: false };
const REPEATED: Handling = Handling { needs_reply: true, is_for_recipient: false };
const FINAL: Action =
    Action::Sign(RecordFlags { is_provisional: false, polled: None, is_unsolicited: false });
const PROVISIONAL: Action =
    Action::Sign(RecordFlags { is_provisional: true, polled: None, is_unsolicited: false });

struct Device {
    submitter: Submitter,
    draft: Draft,
    has_replicas: bool,
    unreachable: Vec<NodeId>,
    target: Option<(NodeId, bool)>,
    queueing_allowance: Duration,
}

impl Device {
    fn new() -> Self {
        let draft = Draft {
            need: Need::None,
            is_changed: false,
            input_id: None,
            acknowledged_input_id: None,
            has_reading: false,
            is_confirmed: true,
            is_after_window: false,
            follows_windows: true,
            is_writing: false,
            is_history_full: false,
        };
        Self {
            submitter: Submitter::default(),
            draft,
            has_replicas: true,
            unreachable: Vec::new(),
            target: None,
            queueing_allowance: Duration::ZERO,
        }
    }

    /// Runs a pass at `time_s` after `event`, and returns its actions without the timers.
    fn run_pass(&mut self, time_s: f64, event: Option<Event>) -> Vec<Action> {
        let (elapsed, window) = (Duration::from_secs_f64(time_s % 300.0), SECOND * 20);
        let (cycle, is_in_window) = (time_s as u64 / 300, elapsed < window);
        let context = Context {
            now: Instant(0) + Duration::from_secs_f64(time_s),
            position: CyclePosition { cycle, elapsed, is_in_window, window, period: SECOND * 300 },
            window_end_s: cycle * 300 + 20,
            is_scheduled_round_next: is_in_window && elapsed > SECOND * 10,
            has_replicas: self.has_replicas,
            can_reach_council: true,
            timeout: SECOND,
            round_timeout: SECOND * 15,
            queueing_allowance: self.queueing_allowance,
            draft: self.draft,
            collectors: &Collectors { shard: SHARD.into(), region: REGION.into(), stand_in_index: 1 },
            target: self.target,
            select_leader: &|members| {
                members.iter().copied().find(|member| !self.unreachable.contains(member))
            },
            excuse_wait: &|start| start,
        };
        event.into_iter().for_each(|event| self.submitter.handle_event(&context, event));
        let mut actions = self.submitter.advance_state(&context);
        self.draft.is_changed &= !actions.iter().any(|action| matches!(action, Action::Sign(_)));
        actions.retain(|action| !matches!(action, Action::Arm(..)));
        actions
    }

    fn store_input(&mut self, time_s: f64) -> Vec<Action> {
        let id = self.draft.input_id.get_or_insert_default();
        id.sequence += 1;
        self.draft = Draft {
            need: self.draft.need.max(Need::Update),
            is_changed: true,
            has_reading: true,
            ..self.draft
        };
        self.run_pass(time_s, None)
    }

    fn receive_poll(&mut self, time_s: f64, leader: NodeId) -> Vec<Action> {
        self.run_pass(
            time_s,
            Some(Event::Poll { leader, round: Round(5), time_s: time_s as u64, is_repetition: false }),
        )
    }

    fn receive_outcome(&mut self, time_s: f64, round: u64, is_admitted: bool) -> Vec<Action> {
        if is_admitted {
            self.draft = Draft {
                need: Need::None,
                acknowledged_input_id: self.draft.input_id,
                has_reading: false,
                ..self.draft
            };
        }
        let event = Event::Outcome {
            round: Round(round),
            is_admitted,
            has_unshown_record: !is_admitted,
            is_forged: false,
            is_conclusive: true,
        };
        self.run_pass(time_s, Some(event))
    }
}

fn send_once(member: NodeId) -> Action {
    Action::Send(vec![member], ONCE)
}

fn publish_to_all() -> Action {
    Action::Publish([&SHARD[..], &REGION].concat(), REPEATED)
}

#[test]
fn a_reading_in_the_window_is_sent_once_and_again_only_to_a_new_leader() {
    let mut device = Device::new();
    assert_eq!(device.store_input(3.0), [FINAL, send_once(LEADER)]);
    assert_eq!(device.run_pass(9.0, None), []);
    device.unreachable = vec![LEADER];
    assert_eq!(device.run_pass(10.0, None), [send_once(SHARD[1])]);
    assert_eq!(device.receive_outcome(35.0, 5, true), []);
    assert!(device.submitter.is_dormant());
}

#[test]
fn a_record_that_the_round_has_missed_is_repeated_except_while_its_receipt_counts() {
    let mut device = Device::new();
    device.store_input(3.0);
    assert_eq!(device.receive_outcome(35.0, 5, false), [publish_to_all()]);
    assert_eq!(device.run_pass(36.0, Some(Event::Receipt)), []);
    assert_eq!([50.9, 51.0].map(|time_s| device.run_pass(time_s, None)), [vec![], vec![publish_to_all()]]);
    assert_eq!(device.run_pass(52.0, Some(Event::Receipt)), []);
    assert_eq!(device.run_pass(53.0, Some(Event::Takeover)), []);
    assert_eq!(device.run_pass(53.5, None), [publish_to_all()]);
}

#[test]
fn an_outcome_that_precedes_the_full_poll_has_no_record_repeated() {
    let mut device = Device::new();
    device.store_input(3.0);
    let event = Event::Outcome {
        round: Round(4),
        is_admitted: false,
        has_unshown_record: true,
        is_forged: false,
        is_conclusive: false,
    };
    assert_eq!(device.run_pass(25.0, Some(event)), []);
    assert_eq!(device.receive_outcome(35.0, 5, false), [publish_to_all()]);
}

#[test]
fn an_unsolicited_record_of_the_previous_cycle_is_replaced_only_for_the_poll() {
    let mut device = Device::new();
    device.draft.is_after_window = true;
    device.store_input(290.0);
    device.run_pass(291.0, Some(Event::Receipt));
    device.draft = Draft {
        is_changed: true,
        is_after_window: false,
        has_reading: false,
        follows_windows: false,
        ..device.draft
    };
    assert!(!device.run_pass(311.0, None).contains(&FINAL));
    assert_eq!(device.receive_poll(312.0, LEADER), [FINAL, send_once(LEADER)]);
}

#[test]
fn a_member_that_confirms_in_place_of_a_silent_leader_gets_the_next_record_of_the_cycle() {
    let mut device = Device::new();
    device.store_input(40.0);
    device.target = Some((SHARD[1], false));
    assert_eq!(device.run_pass(50.0, Some(Event::Receipt)), []);
    let members = [&[SHARD[1], LEADER][..], &REGION].concat();
    let unsolicited = Action::Sign(RecordFlags { is_provisional: false, polled: None, is_unsolicited: true });
    assert_eq!(device.store_input(55.0), [unsolicited, Action::Publish(members, REPEATED)]);
}

#[test]
fn a_poll_before_the_scheduled_round_is_answered_with_the_reading_or_at_the_window_end() {
    let [mut late, mut idle] = [Device::new(), Device::new()];
    assert_eq!([&mut late, &mut idle].map(|device| device.receive_poll(15.0, LEADER)), [[], []]);
    assert_eq!(late.store_input(18.0), [FINAL, send_once(LEADER)]);
    assert_eq!(late.run_pass(20.0, None), []);
    assert_eq!(
        [20.0, 20.2].map(|time_s| idle.run_pass(time_s, None)),
        [vec![], vec![FINAL, send_once(LEADER)]]
    );
}

#[test]
fn a_reading_after_the_window_is_not_held_if_it_is_expected_or_within_the_margin() {
    let sign =
        |is_unsolicited| Action::Sign(RecordFlags { is_provisional: false, polled: None, is_unsolicited });
    for (follows_windows, time_s, expected) in [
        (true, 20.1, vec![sign(false), send_once(LEADER)]),
        (true, 23.0, vec![sign(true), publish_to_all()]),
        (false, 20.1, vec![sign(true), publish_to_all()]),
        (false, 20.3, vec![]),
    ] {
        let mut device = Device::new();
        device.draft.follows_windows = follows_windows;
        device.receive_poll(15.0, LEADER);
        device.run_pass(time_s - 0.1, None);
        device.draft.is_after_window = true;
        assert_eq!(device.store_input(time_s), expected, "time_s: {time_s}");
    }
}

#[test]
fn the_answer_at_the_window_end_waits_for_a_write_for_one_timeout() {
    let mut device = Device::new();
    device.receive_poll(15.0, LEADER);
    device.draft.is_writing = true;
    assert_eq!(
        [20.0, 21.0].map(|time_s| device.run_pass(time_s, None)),
        [vec![], vec![FINAL, send_once(LEADER)]]
    );
}

#[test]
fn any_other_poll_in_the_window_is_answered_at_once_and_again_at_its_end() {
    for (time_s, leader) in [(2.0, LEADER), (15.0, REGION[0])] {
        let mut device = Device::new();
        assert_eq!(device.receive_poll(time_s, leader), [PROVISIONAL, send_once(leader)]);
        assert_eq!(device.run_pass(20.0, None), []);
        assert_eq!(device.run_pass(20.2, None), [FINAL, send_once(leader)]);
    }
}

#[test]
fn without_replicas_every_poll_is_answered_at_once() {
    let mut device = Device { has_replicas: false, ..Device::new() };
    let sign = |is_provisional, time_s| {
        Action::Sign(RecordFlags { is_provisional, polled: Some((Round(5), time_s)), is_unsolicited: false })
    };
    assert_eq!(device.receive_poll(15.0, LEADER)[0], sign(true, 15));
    assert_eq!(device.run_pass(20.0, None)[0], sign(false, 20));
}

#[test]
fn a_poll_that_crosses_a_record_is_answered_only_if_an_earlier_round_takes_that_record() {
    let mut device = Device::new();
    device.store_input(19.8);
    assert_eq!([device.receive_poll(20.3, LEADER), device.run_pass(25.0, None)], [[], []]);
    assert_eq!(device.receive_outcome(26.0, 4, true), [FINAL, send_once(LEADER)]);
    assert_eq!(device.receive_poll(27.0, LEADER), [send_once(LEADER)]);
    let later_poll = Event::Poll { leader: LEADER, round: Round(6), time_s: 40, is_repetition: true };
    assert_eq!(device.run_pass(40.0, Some(later_poll)), [FINAL, send_once(LEADER)]);
}

#[test]
fn a_second_reading_is_repeated_and_reaches_the_holder_of_the_first() {
    let mut device = Device::new();
    device.store_input(3.0);
    assert_eq!(device.store_input(8.0), [FINAL, publish_to_all()]);
    assert_eq!(device.run_pass(19.5, None), [publish_to_all(), Action::Send(vec![LEADER], REPEATED)]);
    assert_eq!(device.receive_poll(20.5, SHARD[1]).last(), Some(&send_once(LEADER)));
}

#[test]
fn a_burst_of_inputs_is_limited_and_its_last_one_leaves_with_the_window_end() {
    let mut device = Device::new();
    let signatures = [19.1, 19.2, 19.3, 19.4].map(|time_s| device.store_input(time_s).into_iter().next());
    assert_eq!(signatures, [FINAL, PROVISIONAL, PROVISIONAL, publish_to_all()].map(Some));
    assert_eq!(device.run_pass(20.0, None)[0], FINAL);
}

#[test]
fn stand_ins_of_the_region_take_turns_while_confirmed_records_have_no_effect() {
    let mut device = Device::new();
    device.draft.need = Need::Round;
    device.store_input(40.0);
    let first_recipients = [69.0, 70.0, 100.0].map(|time_s| match &device.run_pass(time_s, None)[..] {
        [Action::Publish(members, handling)] => (members[0], handling.is_for_recipient),
        actions => panic!("unexpected actions {actions:?}"),
    });
    assert_eq!(first_recipients, [(LEADER, false), (REGION[1], true), (REGION[2], true)]);
    device.receive_outcome(101.0, 5, true);
    assert!(!device.submitter.is_overdue(Instant::NEVER));
}

#[test]
fn a_reading_from_after_the_window_waits_for_the_outcome_of_the_scheduled_round() {
    let mut device = Device::new();
    device.store_input(3.0);
    device.draft.is_after_window = true;
    assert_eq!(device.store_input(23.0), []);
    assert_eq!(
        device.run_pass(
            24.0,
            Some(Event::Outcome {
                round: Round(5),
                is_admitted: true,
                has_unshown_record: false,
                is_forged: false,
                is_conclusive: false
            })
        ),
        []
    );
    // That outcome is of an earlier round, which binds no cycle.
    assert_eq!([device.run_pass(25.0, None), device.run_pass(25.0, Some(Event::Bound))], [[], []]);
    let unsolicited = Action::Sign(RecordFlags { is_provisional: false, polled: None, is_unsolicited: true });
    assert_eq!(device.run_pass(26.0, None), [unsolicited.clone(), publish_to_all()]);
    assert_eq!(device.store_input(27.0), [unsolicited, publish_to_all()]);
}

#[test]
fn a_device_that_does_not_follow_the_windows_answers_the_reminder_for_good() {
    let mut device = Device::new();
    device.draft.follows_windows = false;
    assert_eq!(
        [device.receive_poll(12.0, LEADER), device.run_pass(20.0, None)],
        [vec![FINAL, send_once(LEADER)], vec![]]
    );
}

#[test]
fn a_client_that_waits_during_its_write_has_no_earlier_record_sent_again() {
    let mut device = Device::new();
    device.store_input(5.0);
    device.draft = Draft { need: Need::Round, is_changed: true, is_writing: true, ..device.draft };
    assert_eq!(device.run_pass(25.0, None), []);
}

#[test]
fn a_client_that_waits_during_its_write_has_no_record_of_the_acknowledged_input_signed() {
    let mut device = Device::new();
    device.receive_poll(15.0, LEADER);
    device.draft = Draft { need: Need::Round, is_changed: true, is_writing: true, ..device.draft };
    assert_eq!(device.run_pass(20.05, None), []);
}

#[test]
fn a_receipt_counts_and_no_stand_in_is_asked_until_the_scheduled_round_has_an_outcome() {
    let mut device = Device::new();
    device.draft.need = Need::Round;
    assert_eq!(device.store_input(15.0), [FINAL, publish_to_all()]);
    assert_eq!(device.run_pass(16.0, Some(Event::Receipt)), []);
    assert_eq!([31.0, 46.0, 200.0].map(|time_s| device.run_pass(time_s, None)), [[], [], []]);
    assert!(matches!(device.receive_outcome(201.0, 5, false)[..], [Action::Publish(..)]));
}

#[test]
fn a_repeated_poll_of_the_shard_repairs_the_lost_record_of_a_new_boot() {
    let mut device = Device::new();
    device.draft = Draft { need: Need::Round, is_confirmed: false, ..device.draft };
    assert_eq!(device.store_input(19.5), [FINAL, publish_to_all()]);
    device.target = Some((LEADER, true));
    let poll = Event::Poll { leader: LEADER, round: Round(1), time_s: 20, is_repetition: true };
    assert_eq!(device.run_pass(20.1, Some(poll)), [publish_to_all()]);
    assert_eq!(device.run_pass(22.0, Some(poll)), [send_once(LEADER), publish_to_all()]);
}

#[test]
fn under_congestion_only_a_record_that_a_successor_may_have_forwarded_is_repeated_once() {
    for (unreachable, leader, expected) in
        [(vec![], LEADER, vec![]), (vec![LEADER], SHARD[1], vec![send_once(SHARD[1])])]
    {
        let mut device = Device { unreachable, queueing_allowance: SECOND * 40, ..Device::new() };
        assert_eq!(device.store_input(1.0), [FINAL, send_once(leader)]);
        let build_poll =
            |is_repetition| Some(Event::Poll { leader, round: Round(1), time_s: 20, is_repetition });
        assert_eq!(device.run_pass(12.0, build_poll(false)), []);
        assert_eq!(device.run_pass(22.0, build_poll(true)), expected);
        assert_eq!(device.run_pass(24.0, build_poll(true)), []);
    }
}
