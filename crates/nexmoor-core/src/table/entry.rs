//! One device's entry, and the rules by which a record changes it.
//!
//! Invariant: neither the record version nor the input ever goes back in real time (T1 and T2 in `docs/protocol.md`).

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::wire::{Boot, ClockSteps, Input, Reading, Record, RecordVersion};
use crate::{Mesh, Round};

/// An input in a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EntryInput {
    /// The id.
    pub id: RecordVersion,
    /// The round in which it entered the table with this date.
    pub round: Round,
    /// [`Reading::values`].
    pub values: Option<Vec<f64>>,
    /// [`Reading::submitted_s`], moved past the clock steps before `round`.
    pub submitted_s: u64,
}

impl EntryInput {
    /// Returns the input as its device stores it.
    pub fn to_input(&self) -> Input {
        Input { id: self.id, reading: Reading::new(self.values.clone(), self.submitted_s) }
    }
}

/// What the log holds of one device.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// The record version of the latest admitted record.
    pub record_version: RecordVersion,
    /// The latest round in which a record showed the device to be present.
    pub record_round: Round,
    /// [`Record::polled_s`] of that record.
    pub polled_s: u64,
    /// The latest input.
    pub input: Option<EntryInput>,
    /// [`Record::accused`].
    pub accused: u16,
    /// Whether the latest record proves its device's fault.
    pub is_faulty: bool,
    /// Whether the latest record had another input than `input`, which the device therefore has to be told.
    pub is_input_refused: bool,
    /// Whether the device may have an acknowledged input that the log has never held or has lost.
    pub is_unknown: bool,
}

/// Returns the input of `record` if it was submitted in the record's boot. Only that boot knows its age on a monotonic clock,
/// and so may date it again.
fn find_own_input(record: &Record) -> Option<&Input> {
    record.input.as_ref().filter(|input| input.id.boot == record.record_version.boot)
}

impl Entry {
    /// The boot of every entry with which an earlier release has replaced a lost one.
    pub const LOST_BOOT: Boot = Boot([u8::MAX; 6]);

    /// Returns an entry without a record. `is_unknown` says that it replaces a lost one.
    pub fn create_blank(is_unknown: bool) -> Self {
        let boot = if is_unknown { Self::LOST_BOOT } else { Boot::default() };
        Self { record_version: RecordVersion { boot, sequence: 0 }, is_unknown, ..Self::default() }
    }

    /// Returns an entry that replaces a lost one, and admits only a record that lists `boot`.
    pub(super) fn create_replacement(boot: Boot) -> Self {
        Self { record_version: RecordVersion { boot, sequence: 0 }, ..Self::create_blank(true) }
    }

    /// Returns whether `record` was provably signed after the entry's.
    pub fn admits_record(&self, record: &Record) -> bool {
        match self.record_version.boot {
            boot if boot == record.record_version.boot => {
                record.record_version.sequence > self.record_version.sequence
            }
            boot => boot == Boot::default() || record.ancestry.has_boot(boot),
        }
    }

    /// Returns whether the input of the admissible `record` is at least as new as the entry's.
    pub fn admits_input(&self, record: &Record) -> bool {
        let Some(held) = &self.input else { return true };
        // Firmware that was corrupt may have signed an earlier input of its boot under a later record version.
        let is_older = |input: &Input| input.id.boot == held.id.boot && input.id.sequence < held.id.sequence;
        let boot_start = RecordVersion { sequence: 0, ..self.record_version };
        !(record.record_version.boot == self.record_version.boot
            && record.input.as_ref().is_some_and(is_older))
            && (record.is_input_current
                || record.ancestry.covers_input(held.id, held.round)
                || (held.id.boot != self.record_version.boot && record.ancestry.has_input_after(boot_start)))
    }

    /// Returns whether `record` gives the entry's input another date, with or without `steps`.
    pub(crate) fn is_redated_by(&self, record: &Record, steps: &ClockSteps) -> bool {
        self.input.as_ref().zip(find_own_input(record)).is_some_and(|(held, Input { id, reading })| {
            let shifted_s = reading.submitted_s + self.compute_skipped_s(record, steps);
            held.id == *id && ![reading.submitted_s, shifted_s].contains(&held.submitted_s)
        })
    }

    /// Returns the seconds of `steps` that the date of the input of `record` lacks.
    fn compute_skipped_s(&self, record: &Record, steps: &ClockSteps) -> u64 {
        let dated_s = record.input.as_ref().map(|input| record.ancestry.get_dated_s(input));
        dated_s.map_or(0, |dated_s| steps.compute_skipped_s(self.record_round, dated_s))
    }

    /// Applies `record` in `round`, which follows the decided `steps`, if it is admissible.
    pub fn apply_record(&mut self, mesh: &Mesh, round: Round, steps: &ClockSteps, record: &Record) {
        if !self.admits_record(record) {
            return;
        }
        let is_input_admitted = self.admits_input(record);
        let (skipped_s, is_redated) =
            (self.compute_skipped_s(record, steps), self.is_redated_by(record, steps));
        (self.record_version, self.accused, self.is_faulty) =
            (record.record_version, record.accused, record.proves_fault(mesh));
        // Without replicas, a record from before the round may precede an acknowledged input.
        if mesh.get_policy().input_replicas > 0 || record.polled_round == Some(round) {
            (self.record_round, self.polled_s) = (round, record.polled_s);
        }
        let is_held = |entry: &Self| {
            entry.input.as_ref().map(|input| (input.id, &input.values))
                == record.input.as_ref().map(|input| (input.id, &input.reading.values))
        };
        if let Some(Input { id, reading }) = &record.input
            && !self.is_faulty
            && !is_held(self)
            && is_input_admitted
        {
            let (values, submitted_s) = (reading.values.clone(), reading.submitted_s + skipped_s);
            self.input = Some(EntryInput { id: *id, round, values, submitted_s });
        }
        if is_redated
            && !self.is_faulty
            && let Some((held, input)) = self.input.as_mut().zip(record.input.as_ref())
        {
            (held.round, held.submitted_s) = (round, input.reading.submitted_s);
        }
        self.is_input_refused = !is_held(self);
        self.is_unknown &= self.is_faulty;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_boot_can_lower_the_sequence_of_the_input() {
        let create_record_version = |boot, sequence| RecordVersion { boot: Boot([boot; 6]), sequence };
        let input =
            EntryInput { id: create_record_version(1, 5), round: Round(3), values: None, submitted_s: 0 };
        let entry =
            Entry { record_version: create_record_version(1, 7), input: Some(input), ..Entry::default() };
        let is_admitted = |(boot, sequence)| {
            let input =
                Some(Input { id: create_record_version(1, sequence), reading: Reading::new(None, 0) });
            entry.admits_input(&Record {
                record_version: create_record_version(boot, 9),
                input,
                is_input_current: true,
                ..Record::default()
            })
        };
        assert_eq!([(1, 4), (1, 5), (1, 6), (2, 4)].map(is_admitted), [false, true, true, true]);
    }
}
