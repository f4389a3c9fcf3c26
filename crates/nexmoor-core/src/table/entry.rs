//! One device's entry, and the rules by which a record changes it.
//!
//! Invariant: neither the record version nor the input ever goes back in real time (T1 and T2 in `docs/internals/protocol.md`).

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::table::BatchClock;
use crate::wire::{Boot, Input, Reading, Record, RecordVersion};
use crate::{Mesh, Round};

/// An input in a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EntryInput {
    /// The id.
    pub id: RecordVersion,
    /// The round in which it entered the table, or was dated anew.
    pub round: Round,
    /// [`Reading::values`].
    pub values: Option<Vec<f64>>,
    /// Its date in Unix seconds, which a [`BatchClock`] has given it, or else [`Reading::submitted_s`].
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
    /// Whether `input` lacks its values because a manifest has refused them. Only the encoding of a table holds this.
    #[serde(skip)]
    pub is_input_dropped: bool,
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

    /// Returns whether `input` may be forged or outdated, so that the device is missing until a record replaces or
    /// repeats it. The device must not take that input over.
    pub fn is_disputed(&self) -> bool {
        self.is_unknown && self.is_input_refused && self.input.is_some()
    }

    /// Returns whether the input of the admissible `record` is neither provably newer nor provably older than the entry's.
    fn conflicts_with(&self, record: &Record) -> bool {
        let inputs = record.input.as_ref().zip(self.input.as_ref());
        !self.admits_input(record)
            && inputs.is_some_and(|(own, held)| record.ancestry.may_follow_input(own, &held.to_input()))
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

    /// Applies `record` in `round` if it is admissible. With a `max_input_age`, `clock` dates a new input.
    pub fn apply_record(&mut self, mesh: &Mesh, round: Round, clock: Option<&BatchClock>, record: &Record) {
        self.apply_filtered_record(mesh, round, (clock, 0), record);
    }

    /// Like [`Self::apply_record`], for a device whose `ignored_sensors` the operator ignores. A new input that does not
    /// replace all of them stays out, and its device is absent. The outcome gives that device the list and the means.
    pub(super) fn apply_filtered_record(
        &mut self,
        mesh: &Mesh,
        round: Round,
        (clock, ignored_sensors): (Option<&BatchClock>, u32),
        record: &Record,
    ) {
        if !self.admits_record(record) {
            return;
        }
        let has_ignored_reading = ignored_sensors & !record.replaced_sensors != 0
            && record.input.as_ref().is_some_and(|input| {
                input.reading.values.is_some() && self.input.as_ref().is_none_or(|held| held.id != input.id)
            });
        let is_input_admitted = self.admits_input(record) && !has_ignored_reading;
        // Without replicas, the record's input was acknowledged too, so no round may choose between the two.
        let is_disputed =
            self.is_disputed() || (mesh.get_policy().input_replicas == 0 && self.conflicts_with(record));
        let previous =
            self.input.as_ref().map(|input| (input.id, input.values.is_some() || self.is_input_dropped));
        (self.record_version, self.accused, self.is_faulty) =
            (record.record_version, record.accused, record.proves_fault(mesh));
        // Without replicas, a record from before the round may precede an acknowledged input.
        if !has_ignored_reading
            && (mesh.get_policy().input_replicas > 0 || record.polled_round == Some(round))
        {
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
            let Reading { values, submitted_s, .. } = reading.clone();
            let submitted_s = clock.map_or(submitted_s, |clock| {
                // An input whose values a manifest has refused keeps its valid date, which its disk may lack.
                let held =
                    self.input.as_ref().filter(|held| held.id == *id && held.round > clock.first_valid_round);
                clock
                    .compute_date_s(submitted_s, record.input_age)
                    .max(held.map_or(0, |held| held.submitted_s))
            });
            self.input = Some(EntryInput { id: *id, round, values, submitted_s });
        } else if is_held(self)
            && !self.is_faulty
            && let (Some(clock), Some(held)) = (clock, &mut self.input)
        {
            clock.correct_date(held, round, record);
        }
        // The boot knows that its device has never had an input.
        if is_disputed && !self.is_faulty && record.is_input_current && record.input.is_none() {
            self.input = None;
        }
        self.is_input_refused = !is_held(self);
        self.is_unknown = (self.is_unknown && self.is_faulty) || (is_disputed && self.is_input_refused);
        // A withdrawal has an id of its own, so an input that loses its values under the same id was refused.
        self.is_input_dropped = self.input.as_ref().is_some_and(|input| {
            input.values.is_none()
                && (previous == Some((input.id, true)) || (record.is_input_dropped && !self.is_input_refused))
        });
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
