//! T1, T2 and D5 for one device, on the product's [`Entry`], [`BootState`] and [`Ancestry`].
//!
//! The council is taken to be right. Every signed record stays deliverable, a hint may name any earlier boot, and the
//! device may get the outcome of any round. Boots and inputs are numbered in real time, which the rules do not see.

use std::sync::Arc;

use nexmoor_core::table::{BootState, Entry, EntryInput, HeldInput};
use nexmoor_core::wire::{Ancestry, Boot, Input, Reading, Record, RecordVersion};
use nexmoor_core::{Mesh, Round};
use nexmoor_plan::{Deployment, KeySource, build_plan, parse_workflow};
use stateright::{Model, Property};

use crate::{Hashed, assert_counterexample, assert_invariants};

const RECORD_VERSIONS_ADVANCE: &str = "an entry's record versions only move forward";
const INPUTS_ADVANCE: &str = "an entry's input is never replaced by an older one";
const STORED_INPUTS_COUNT: &str = "on an intact disk, no stored input is refused or discarded";
const NEWER_INPUTS_STAY: &str =
    "no confirmed disk, and no boot that has stored it, discards an input newer than the table's";
const ROUNDS_ADVANCE: &str = "a boot is confirmed by a later round than any that an earlier boot knew";
const WORKFLOW: &str = r#"
input = [{ name = "serial", minimum = 0, maximum = 9 }]
stage = [{ name = "mean", processor = "mean", field = "serial" }]
"#;

/// A rule that the model bypasses.
#[derive(Clone, Copy, PartialEq)]
enum Weakening {
    /// The entry admits a record of any boot.
    AnyBoot,
    /// Every record claims that its input is the latest.
    TrustedDisk,
    /// A confirmed boot keeps the input of its disk.
    NoTakeover,
    /// Any outcome confirms a boot.
    AnyOutcome,
    /// A disk does not remember its boots.
    NoAncestry,
    /// The entry's input also replaces an unordered one that got a 202.
    PreferredEntry,
    /// The entry that replaces a lost one is empty.
    EmptyReplacement,
}

struct Device {
    mesh: Arc<Mesh>,
    /// The most boots, inputs and records. Each record can have its own round.
    limits: [u8; 3],
    max_disk_fault_count: u8,
    /// Whether the table may be replaced by a blank one.
    has_reset: bool,
    /// Whether a stored input must also count on a disk that has replaced a lost one.
    covers_empty_disks: bool,
    weakening: Option<Weakening>,
}

/// The flag states that the disk has replaced a lost one, and that no round has confirmed it.
type Disk = Hashed<(Option<Input>, Ancestry, bool)>;

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    round: Round,
    entry: Hashed<Entry>,
    /// The rounds that can confirm the running boot, with their entries.
    outcomes: Vec<(Round, Hashed<Entry>)>,
    records: Vec<Hashed<Record>>,
    boot: BootState,
    /// The state in effect, the last one that was written, and a copy of an earlier one.
    disk: Disk,
    durable_disk: Disk,
    snapshot: Option<Disk>,
    /// The boots, inputs and records so far.
    counts: [u8; 3],
    disk_fault_count: u8,
    has_rollback: bool,
    is_reset: bool,
    /// The latest input that a table has held.
    counted_serial: Option<u64>,
    /// The latest round that an earlier boot can have known.
    boot_round: Round,
    has_discarded_input: bool,
    violation: Option<&'static str>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    SubmitInput,
    SignRecord { has_hints: bool },
    StoreHint(u8),
    DecideRecord(usize),
    ResetTable,
    ReceiveOutcome { index: usize, is_stated: bool },
    TakeSnapshot,
    Restart { is_write_lost: bool },
    RestartOnEmptyDisk,
    RestartOnSnapshot,
}

fn get_serial(entry: &Entry) -> Option<u64> {
    entry.input.as_ref().and_then(|input| Some(input.values.as_ref()?[0] as u64))
}

impl Device {
    fn new(limits: [u8; 3], max_disk_fault_count: u8) -> Self {
        let deployment = Deployment::from_edges(2, [(0, 1)], parse_workflow(WORKFLOW).unwrap());
        let mesh = build_plan(&deployment, &nexmoor_processors::build_registry(), KeySource::Seeded(1))
            .unwrap()
            .mesh;
        Self {
            mesh,
            limits,
            max_disk_fault_count,
            has_reset: false,
            covers_empty_disks: false,
            weakening: None,
        }
    }

    fn is_weakened(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    /// Returns whether every stored input must count.
    fn keeps_stored_inputs(&self, state: &State) -> bool {
        state.disk_fault_count == 0 || (!state.has_rollback && self.covers_empty_disks)
    }

    fn start_boot(&self, state: &mut State, disk: Disk) {
        let (input, mut ancestry, is_history_lost) = (*disk.0).clone();
        if self.is_weakened(Weakening::NoAncestry) {
            ancestry = Ancestry::default();
        }
        state.counts[0] += 1;
        state.boot = BootState::new(Boot([state.counts[0]; 6]), &mut ancestry);
        (state.disk, state.durable_disk) = (Hashed::new((input, ancestry, is_history_lost)), disk);
        (state.boot_round, state.outcomes) = (state.round, Vec::new());
        self.offer_outcome(state);
    }

    fn offer_outcome(&self, state: &mut State) {
        if state.boot.get_confirmed_round().is_none()
            && (state.boot.is_confirmed_by(state.entry.0.record_version)
                || self.is_weakened(Weakening::AnyOutcome))
        {
            state.outcomes.push((state.round, state.entry.clone()));
        }
    }

    fn decide_record(&self, state: &mut State, index: usize) -> Option<()> {
        let (previous, mut record) = (state.entry.0.clone(), (*state.records.remove(index).0).clone());
        if self.is_weakened(Weakening::AnyBoot) {
            record.ancestry.boots.push(RecordVersion { sequence: 0, ..previous.record_version });
        }
        let mut entry = (*previous).clone();
        state.round = state.round.get_next();
        entry.apply_record(&self.mesh, state.round, None, &record);
        (entry != *previous).then_some(())?;
        let is_earlier = (entry.record_version.boot, entry.record_version.sequence)
            <= (previous.record_version.boot, previous.record_version.sequence);
        let violations = [
            (RECORD_VERSIONS_ADVANCE, is_earlier && !previous.is_unknown),
            (INPUTS_ADVANCE, get_serial(&entry) < state.counted_serial),
            (
                STORED_INPUTS_COUNT,
                entry.is_input_refused && record.input.is_some() && self.keeps_stored_inputs(state),
            ),
        ];
        state.violation = violations.into_iter().find(|(_, is_violated)| *is_violated).map(|(name, _)| name);
        (state.counted_serial, state.entry) = (get_serial(&entry), Hashed::new(entry));
        self.offer_outcome(state);
        Some(())
    }

    fn receive_outcome(&self, state: &mut State, index: usize, is_stated: bool) {
        let (round, entry) = std::mem::take(&mut state.outcomes).swap_remove(index);
        let (held, (mut input, mut ancestry, is_history_lost)) =
            (entry.0.input.as_ref(), (*state.disk.0).clone());
        let held_round =
            held.map(|held| held.round).filter(|_| is_stated && !self.is_weakened(Weakening::NoTakeover));
        let held = held.map(EntryInput::to_input);
        let held = held.as_ref().map(|input| HeldInput {
            input,
            round: held_round,
            is_disputed: entry.0.is_disputed(),
            is_preferred: is_history_lost || self.is_weakened(Weakening::PreferredEntry),
        });
        // An input that got `disk_unconfirmed` may be discarded, but only if a restart precedes its disk's first confirmation.
        let protected_input =
            input.as_ref().filter(|input| !is_history_lost || input.id.boot == Boot([state.counts[0]; 6]));
        let stored_serial = protected_input.and_then(|input| Some(input.reading.values.as_ref()?[0] as u64));
        let is_discarded = state.boot.confirm_boot(round, held, (&mut input, &mut ancestry));
        state.has_discarded_input |= is_discarded;
        state.disk = Hashed::new((input, ancestry, false));
        if round <= state.boot_round {
            state.violation = Some(ROUNDS_ADVANCE);
        } else if (state.has_discarded_input || state.boot.has_conflict()) && self.keeps_stored_inputs(state)
        {
            state.violation = Some(STORED_INPUTS_COUNT);
        } else if is_discarded && stored_serial > get_serial(&entry.0) {
            state.violation = Some(NEWER_INPUTS_STAY);
        }
    }
}

impl Model for Device {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let disk = Hashed::new(Default::default());
        let mut state = State {
            round: Round(0),
            entry: Hashed::new(Entry::default()),
            outcomes: Vec::new(),
            records: Vec::new(),
            boot: BootState::default(),
            disk: disk.clone(),
            durable_disk: disk.clone(),
            snapshot: None,
            counts: [0; 3],
            disk_fault_count: 0,
            has_rollback: false,
            is_reset: false,
            counted_serial: None,
            boot_round: Round(0),
            has_discarded_input: false,
            violation: None,
        };
        self.start_boot(&mut state, disk);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let [can_restart, can_submit, can_sign] =
            [0, 1, 2].map(|index| state.counts[index] < self.limits[index]);
        let can_lose_disk = can_restart && state.disk_fault_count < self.max_disk_fault_count;
        let candidates = [
            (Action::SubmitInput, can_submit),
            (Action::SignRecord { has_hints: false }, can_sign),
            (Action::SignRecord { has_hints: true }, can_sign),
            (Action::ResetTable, self.has_reset && !state.is_reset),
            (Action::TakeSnapshot, can_lose_disk && state.snapshot.is_none()),
            (Action::Restart { is_write_lost: false }, can_restart),
            (Action::Restart { is_write_lost: true }, can_restart),
            (Action::RestartOnEmptyDisk, can_lose_disk),
            (Action::RestartOnSnapshot, can_lose_disk && state.snapshot.is_some()),
        ];
        actions
            .extend(candidates.into_iter().filter(|(_, is_enabled)| *is_enabled).map(|(action, _)| action));
        // A stored hint matters only to a later boot.
        actions.extend(
            (1..state.counts[0]).filter(|_| can_restart && state.disk_fault_count > 0).map(Action::StoreHint),
        );
        actions.extend((0..state.records.len()).map(Action::DecideRecord));
        for (index, (_, entry)) in state.outcomes.iter().enumerate() {
            // An outcome states an entry whose input was refused, and any other if the device asks.
            actions.extend(
                [true, entry.0.is_input_refused].map(|is_stated| Action::ReceiveOutcome { index, is_stated }),
            );
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let (mut state, (input, ancestry, is_history_lost)) = (previous.clone(), &*previous.disk.0);
        match action {
            Action::SubmitInput => {
                state.counts[1] += 1;
                let (id, serial, mut ancestry) =
                    (state.boot.allocate_input_id(), state.counts[1], ancestry.clone());
                ancestry.remember_record_version(id);
                let reading = Reading::new(Some(vec![serial.into()]), 0);
                state.disk = Hashed::new((Some(Input { id, reading }), ancestry, *is_history_lost));
                state.durable_disk = state.disk.clone();
                state.boot.handle_stored_input();
            }
            Action::SignRecord { has_hints } => {
                state.counts[2] += 1;
                state.boot.advance_record_version();
                let hints = (1..state.counts[0]).map(|number| Boot([number; 6]));
                let hints = hints.chain(state.is_reset.then_some(Entry::LOST_BOOT)).filter(|_| has_hints);
                let mut record = state.boot.build_record(input.as_ref(), ancestry, hints);
                record.is_input_current |= self.is_weakened(Weakening::TrustedDisk);
                state.records.push(Hashed::new(record));
            }
            Action::StoreHint(number) => {
                let mut ancestry = ancestry.clone();
                state.boot.record_hint(&mut ancestry, Boot([number; 6]));
                state.disk = Hashed::new((input.clone(), ancestry, *is_history_lost));
            }
            Action::DecideRecord(index) => self.decide_record(&mut state, index)?,
            Action::ResetTable => {
                (state.round, state.is_reset) = (state.round.get_next(), true);
                state.entry =
                    Hashed::new(Entry::create_blank(!self.is_weakened(Weakening::EmptyReplacement)));
            }
            Action::ReceiveOutcome { index, is_stated } => self.receive_outcome(&mut state, index, is_stated),
            Action::TakeSnapshot => state.snapshot = Some(state.disk.clone()),
            Action::Restart { is_write_lost: true } => {
                self.start_boot(&mut state, previous.durable_disk.clone())
            }
            Action::Restart { is_write_lost: false } => self.start_boot(&mut state, previous.disk.clone()),
            Action::RestartOnEmptyDisk | Action::RestartOnSnapshot => {
                let snapshot = previous.snapshot.clone().filter(|_| action == Action::RestartOnSnapshot);
                state.disk_fault_count += 1;
                state.has_rollback |= snapshot.is_some();
                self.start_boot(
                    &mut state,
                    snapshot.unwrap_or_else(|| Hashed::new((None, Ancestry::default(), true))),
                );
            }
        }
        // What no later action reads would only multiply the states.
        let is_last_boot = state.counts[0] == self.limits[0];
        state.snapshot.take_if(|_| is_last_boot || state.disk_fault_count == self.max_disk_fault_count);
        if is_last_boot {
            state.durable_disk = state.disk.clone();
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(RECORD_VERSIONS_ADVANCE, |_, state| {
                state.violation != Some(RECORD_VERSIONS_ADVANCE)
            }),
            Property::<Self>::always(INPUTS_ADVANCE, |_, state| state.violation != Some(INPUTS_ADVANCE)),
            Property::<Self>::always(STORED_INPUTS_COUNT, |_, state| {
                state.violation != Some(STORED_INPUTS_COUNT)
            }),
            Property::<Self>::always(NEWER_INPUTS_STAY, |_, state| {
                state.violation != Some(NEWER_INPUTS_STAY)
            }),
            Property::<Self>::always(ROUNDS_ADVANCE, |_, state| state.violation != Some(ROUNDS_ADVANCE)),
            Property::<Self>::sometimes("the last boot is confirmed with the last input", |model, state| {
                state.boot.get_confirmed_round().is_some()
                    && state.counts == model.limits
                    && get_serial(&state.entry.0) == Some(model.limits[1].into())
            }),
            Property::<Self>::sometimes("the table's input replaces that of an old disk", |model, state| {
                state.has_discarded_input || model.max_disk_fault_count == 0
            }),
        ]
    }
}

#[test]
fn entries_advance_across_old_and_empty_disks() {
    assert_invariants(Device::new([3, 3, 3], 2));
    assert_invariants(Device::new([4, 2, 3], 2));
}

/// That includes an empty disk which stores an input in isolation, is replaced by another, and returns.
#[test]
fn entries_advance_across_three_disk_faults() {
    assert_invariants(Device::new([4, 2, 2], 3));
}

/// This is why such a disk gives no 202.
#[test]
fn an_input_on_an_empty_disk_can_be_refused_after_a_restart_without_a_hint() {
    assert_counterexample(
        Device { covers_empty_disks: true, ..Device::new([3, 2, 3], 1) },
        STORED_INPUTS_COUNT,
    );
}

#[test]
fn stored_inputs_count_across_restarts_and_lost_writes() {
    assert_invariants(Device::new([4, 2, 3], 0));
}

#[test]
fn stored_inputs_count_after_a_table_is_replaced() {
    assert_invariants(Device { has_reset: true, ..Device::new([4, 2, 3], 0) });
}

#[test]
fn the_checker_finds_a_violation_without_each_rule() {
    for (weakening, invariant) in [
        (Weakening::AnyBoot, RECORD_VERSIONS_ADVANCE),
        (Weakening::TrustedDisk, INPUTS_ADVANCE),
        (Weakening::NoTakeover, INPUTS_ADVANCE),
        (Weakening::AnyOutcome, ROUNDS_ADVANCE),
        (Weakening::NoAncestry, STORED_INPUTS_COUNT),
    ] {
        assert_counterexample(Device { weakening: Some(weakening), ..Device::new([3, 2, 3], 1) }, invariant);
    }
    let device = Device { weakening: Some(Weakening::PreferredEntry), ..Device::new([4, 2, 3], 1) };
    assert_counterexample(device, NEWER_INPUTS_STAY);
    let device =
        Device { weakening: Some(Weakening::EmptyReplacement), has_reset: true, ..Device::new([1, 2, 3], 0) };
    assert_counterexample(device, INPUTS_ADVANCE);
}
