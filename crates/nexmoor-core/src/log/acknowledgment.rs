//! Decides which submission a decided entry acknowledges.
//!
//! Invariant: a submission is acknowledged only by an entry of this boot that holds its input or a later one (D4). The rule
//! that confirms a boot (D5) is [`BootState`](crate::table::BootState).

use crate::interface::Ticket;
use crate::wire::{Boot, Input};

/// Compares two inputs without their dates, since a table may hold another date than the disk.
pub(super) fn is_same_input(first: Option<&Input>, second: Option<&Input>) -> bool {
    let [first, second] = [first, second].map(|input| input.map(|input| (input.id, &input.reading.values)));
    first == second
}

/// The boot that has signed a record, and the input that a record, an entry or the disk has with it.
pub(super) type BootInput<'a> = (Boot, Option<&'a Input>);

/// The ticket of this boot's latest durable submission, until that is acknowledged.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PendingTicket(pub Option<Ticket>);

impl PendingTicket {
    /// Returns the ticket that the `decided` entry acknowledges, given the running boot with its `stored` input. `admitted` is
    /// the input of the entry's record, with the ticket that was pending when that record was signed.
    pub fn take_acknowledged(
        &mut self,
        (boot, stored): BootInput<'_>,
        (decided_boot, decided): BootInput<'_>,
        admitted: Option<(Option<&Input>, Self)>,
    ) -> Option<Ticket> {
        if decided_boot != boot {
            None
        } else if is_same_input(stored, decided) {
            self.0.take()
        } else {
            admitted.filter(|(input, _)| is_same_input(*input, decided))?.1.0
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Reading, RecordVersion};

    const BOOT: Boot = Boot([1; 6]);

    fn create_input(sequence: u32, submitted_s: u64) -> Input {
        Input {
            id: RecordVersion { boot: BOOT, sequence },
            reading: Reading::new(Some([0.5].into()), submitted_s),
        }
    }

    fn create_ticket(index: u64) -> PendingTicket {
        PendingTicket(Some(Ticket::Input(index)))
    }

    #[test]
    fn the_stored_input_is_acknowledged_once_whatever_its_date_and_only_under_this_boot() {
        let (mut pending, stored, decided) = (create_ticket(2), create_input(2, 10), create_input(2, 99));
        let tickets = [Boot([2; 6]), BOOT, BOOT]
            .map(|boot| pending.take_acknowledged((BOOT, Some(&stored)), (boot, Some(&decided)), None));
        assert_eq!(tickets, [None, Some(Ticket::Input(2)), None]);
    }

    #[test]
    fn an_earlier_record_acknowledges_its_own_submission_unless_the_table_has_refused_its_input() {
        let (mut pending, [refusing, earlier, stored]) =
            (create_ticket(3), [1, 2, 3].map(|sequence| create_input(sequence, 0)));
        let tickets = [&refusing, &earlier, &stored].map(|decided| {
            let admitted = Some((Some(&earlier), create_ticket(2)));
            pending.take_acknowledged((BOOT, Some(&stored)), (BOOT, Some(decided)), admitted)
        });
        assert_eq!(tickets, [None, Some(Ticket::Input(2)), Some(Ticket::Input(3))]);
    }
}
