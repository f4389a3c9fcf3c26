//! The device's side of the record rules: what one boot may claim in a record, and what it takes from the table.
//!
//! Invariant: a record lists only earlier boots, and its ancestry covers only inputs that the disk's input is at least
//! as new as (T1 and T2 in `docs/internals/protocol.md`).

use alloc::vec::Vec;

use crate::Round;
use crate::table::Entry;
use crate::wire::{Ancestry, Boot, Input, Record, RecordVersion};

/// The input in a device's entry, as an outcome shows it to that device.
#[derive(Clone, Copy, Debug)]
pub struct HeldInput<'a> {
    /// The input.
    pub input: &'a Input,
    /// The round in which it entered the table, unless the device has recognized it as that of its own record.
    pub round: Option<Round>,
    /// [`Entry::is_disputed`].
    pub is_disputed: bool,
    /// Whether it replaces a stored input that cannot be ordered against it, since no client was told that that one is stored.
    pub is_preferred: bool,
}

/// What one start of an agent holds in memory. The input and the [`Ancestry`] are on the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct BootState {
    /// The record version of the latest record, and the id of the latest submission.
    record_version: RecordVersion,
    input_id: RecordVersion,
    /// The first round whose table was seen to hold this boot.
    confirmed_round: Option<Round>,
    is_input_current: bool,
}

impl BootState {
    /// Starts the newly drawn `boot`, and adds it to the disk's `ancestry`.
    pub fn new(boot: Boot, ancestry: &mut Ancestry) -> Self {
        let record_version = RecordVersion { boot, sequence: 0 };
        ancestry.remember_record_version(record_version);
        Self { record_version, input_id: record_version, ..Self::default() }
    }

    /// Returns the record version of the latest record.
    pub fn get_record_version(&self) -> RecordVersion {
        self.record_version
    }

    /// Returns the round that has confirmed this boot.
    pub fn get_confirmed_round(&self) -> Option<Round> {
        self.confirmed_round
    }

    /// Returns whether the input with `id` was submitted in this boot.
    pub fn is_own_input(&self, id: RecordVersion) -> bool {
        id.boot == self.input_id.boot
    }

    /// Returns whether `id` is of this boot, and later than its latest submission.
    pub fn is_future_input(&self, id: RecordVersion) -> bool {
        self.is_own_input(id) && id.sequence > self.input_id.sequence
    }

    /// Returns the id of the latest submission.
    pub fn get_input_id(&self) -> RecordVersion {
        self.input_id
    }

    /// Returns the id of a new submission.
    pub fn allocate_input_id(&mut self) -> RecordVersion {
        self.input_id.sequence = self.input_id.sequence.saturating_add(1).min(Input::MAX_SEQUENCE);
        self.input_id
    }

    /// Records that a submission of this boot is durable.
    pub fn handle_stored_input(&mut self) {
        self.is_input_current = true;
    }

    /// Moves on to the record version of the next record.
    pub fn advance_record_version(&mut self) {
        self.record_version.sequence = self.record_version.sequence.saturating_add(1);
    }

    /// Stamps the following records with the newly drawn `boot`.
    pub fn replace_boot(&mut self, boot: Boot) {
        self.record_version = RecordVersion { boot, sequence: 0 };
    }

    /// Notes in the disk's `ancestry` that the boot `hint` is an earlier one, since its id is known. A reserved id proves nothing.
    pub fn record_hint(&self, ancestry: &mut Ancestry, hint: Boot) {
        if self.confirmed_round.is_none() && ![Boot::default(), Entry::LOST_BOOT].contains(&hint) {
            ancestry.record_predecessor(hint, self.record_version.boot);
        }
    }

    /// Returns the record of the disk's `input` and `ancestry`. `hints` are boots that the entry may hold.
    pub fn build_record(
        &self,
        input: Option<&Input>,
        ancestry: &Ancestry,
        hints: impl IntoIterator<Item = Boot>,
    ) -> Record {
        let hints = Vec::from_iter(hints);
        let mut ancestry = match self.confirmed_round {
            None => ancestry.select_boots(&hints),
            Some(_) => Ancestry::default(),
        };
        for boot in hints {
            ancestry.boots.extend((!ancestry.has_boot(boot)).then_some(RecordVersion { boot, sequence: 0 }));
        }
        ancestry.boots.retain(|record_version| record_version.boot != self.record_version.boot);
        let Self { record_version, is_input_current, .. } = *self;
        Record { record_version, input: input.cloned(), is_input_current, ancestry, ..Record::default() }
    }

    /// Returns whether an entry with `record_version` shows this boot, or this boot is confirmed already.
    pub fn is_confirmed_by(&self, record_version: RecordVersion) -> bool {
        self.confirmed_round.is_some() || record_version.boot == self.record_version.boot
    }

    /// Returns whether the disk's input and the table's cannot be ordered. Both then stay until the next submission.
    pub fn has_conflict(&self) -> bool {
        self.confirmed_round.is_some() && !self.is_input_current
    }

    /// Handles the first table that holds this boot, which is that of `round`, and each later one during a conflict. The
    /// disk keeps its `input` if that is provably the newer one, and takes over the table's if that provably is. Otherwise
    /// this boot has a conflict. Returns whether the disk has discarded an input.
    pub fn confirm_boot(
        &mut self,
        round: Round,
        held: Option<HeldInput<'_>>,
        (input, ancestry): (&mut Option<Input>, &mut Ancestry),
    ) -> bool {
        let other = held.filter(|held| {
            !self.is_input_current && input.as_ref().is_none_or(|own| own.id != held.input.id)
        });
        // The table also keeps its input against a faulty record, so one that the disk has held is not taken over.
        let unseen = other.filter(|held| {
            held.round.is_some_and(|round| input.is_none() || !ancestry.covers_input(held.input.id, round))
        });
        let is_unordered = |held: HeldInput<'_>| {
            let may_follow = input.as_ref().is_some_and(|own| ancestry.may_follow_input(own, held.input));
            held.is_disputed || (may_follow && !held.is_preferred)
        };
        let has_conflict =
            if self.has_conflict() { other.is_some() } else { unseen.is_some_and(is_unordered) };
        self.confirmed_round.get_or_insert(round);
        // The ancestry stays as it is, so the next boot finds the same conflict.
        if has_conflict {
            return false;
        }
        let is_discarded = unseen.is_some_and(|held| input.replace(held.input.clone()).is_some());
        ancestry.confirmed_round = round;
        let own = ancestry.boots.iter().copied().find(|record_version| self.is_own_input(*record_version));
        // If the table is replaced, a record of this boot can enter that input again in a later round.
        let earlier = held.map(|held| held.input.id).filter(|id| !self.is_own_input(*id));
        ancestry.boots = earlier.into_iter().chain(own).collect();
        (ancestry.confirmed_count, self.is_input_current) = (ancestry.boots.len() as u8, true);
        is_discarded
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Reading;

    type Disk = (Option<Input>, Ancestry);

    fn create_input(id: RecordVersion, value: f64) -> Input {
        Input { id, reading: Reading::new(Some([value].into()), 0) }
    }

    /// Returns a disk on which boot 1 has stored the value 1, after its confirmation if `is_confirmed`.
    fn create_disk(is_confirmed: bool) -> Disk {
        let (mut input, mut ancestry) = Disk::default();
        let mut boot = BootState::new(Boot([1; 6]), &mut ancestry);
        if is_confirmed {
            boot.confirm_boot(Round(2), None, (&mut input, &mut ancestry));
        }
        let id = boot.allocate_input_id();
        ancestry.remember_record_version(id);
        (Some(create_input(id, 1.0)), ancestry)
    }

    /// Starts boot `number` on `disk`, and confirms it by an entry with the value 2 of boot 2. Returns the stored value, and
    /// whether the boot has a conflict.
    fn confirm_restart(number: u8, (input, ancestry): &mut Disk, is_disputed: bool) -> (Option<f64>, bool) {
        let mut boot = BootState::new(Boot([number; 6]), ancestry);
        let held = create_input(RecordVersion { boot: Boot([2; 6]), sequence: 1 }, 2.0);
        // A later outcome may not state the entry.
        for round in [Some(Round(5)), None] {
            let held = HeldInput {
                input: &held,
                round,
                is_disputed: is_disputed && round.is_some(),
                is_preferred: false,
            };
            boot.confirm_boot(Round(number.into()), Some(held), (input, ancestry));
        }
        (input.as_ref().map(|input| input.reading.values.as_ref().unwrap()[0]), boot.has_conflict())
    }

    #[test]
    fn a_disk_takes_over_an_input_that_follows_its_confirmed_boot() {
        for mut disk in [Disk::default(), create_disk(true)] {
            assert_eq!(confirm_restart(7, &mut disk, false), (Some(2.0), false));
        }
    }

    #[test]
    fn the_input_of_an_unconfirmed_boot_stays_in_conflict_across_restarts() {
        let mut disk = create_disk(false);
        assert_eq!([7, 8].map(|number| confirm_restart(number, &mut disk, false)), [(Some(1.0), true); 2]);
    }

    #[test]
    fn no_disk_takes_over_a_disputed_input() {
        assert_eq!(confirm_restart(7, &mut Disk::default(), true), (None, true));
        assert_eq!(confirm_restart(7, &mut create_disk(true), true), (Some(1.0), true));
    }
}
