//! Answers fetches.

use alloc::vec::Vec;

use crate::environment::Environment;
use crate::runtime::{Runtime, Verdict};
use crate::timer::Timer;
use crate::wire::{ConfirmationStatus, Dependency, Item};
use crate::{Instant, NodeId};

/// The most dependencies that one fetch is answered for.
const MAX_DEPENDENCY_COUNT: usize = 64;

/// What a device's roles hold of a dependency.
#[derive(Default)]
pub(crate) struct Holdings {
    pub items: Vec<Item>,
    /// Whether the requester has to ask another member for the rest.
    pub is_partial: bool,
}

#[derive(Default)]
pub(crate) struct FetchServer {
    /// When this device last answered fetches.
    reply_time: Option<Instant>,
}

impl FetchServer {
    /// Returns whether fetches are answered now. While this device's queue is long, what they ask for is probably in it,
    /// so they are answered once in a timeout, and all requesters of an item share one multicast.
    fn poll_reply_turn(&mut self, environment: &mut Environment) -> bool {
        let interval = environment.timing.get_local_timeout();
        let has_turn = self.reply_time.filter(|_| environment.is_backlogged).is_none_or(|time| {
            time == environment.now || environment.poll_deadline(Timer::FetchReplyLimit, time + interval)
        });
        if has_turn {
            self.reply_time = Some(environment.now);
        }
        has_turn
    }

    /// Sends `requester` what it lacks, or tells it to ask another member. `find_holdings` looks into the roles' memory.
    pub fn handle_fetch(
        &mut self,
        runtime: &mut Runtime,
        (requester, dependencies): (NodeId, &[Dependency]),
        mut find_holdings: impl FnMut(&Runtime, Dependency) -> Holdings,
    ) -> Verdict {
        if !self.poll_reply_turn(&mut runtime.environment) {
            return Verdict::Deferred;
        }
        for dependency in dependencies.iter().copied().take(MAX_DEPENDENCY_COUNT) {
            let Holdings { mut items, is_partial } = find_holdings(runtime, dependency);
            match dependency {
                Dependency::Decision(round, first) if first <= runtime.get_latest_proposal().round => {
                    runtime.send_decisions(requester, Some(round))
                }
                Dependency::Table(id) | Dependency::TableDelta(id, _) if items.is_empty() => {
                    let table = runtime.get_member_state().tables.find_table(id);
                    items.extend(table.map(|table| Item::Table(id, table.encode_entries())));
                }
                Dependency::Proposal(prefix) => items
                    .extend(runtime.endorsements.find_endorsement(prefix).cloned().map(Item::Endorsement)),
                _ => {}
            }
            items.iter().for_each(|item| runtime.send_reply(requester, item));
            if let Some(id) = dependency.find_fetch_id().filter(|_| items.is_empty() || is_partial) {
                runtime.send_confirmation(requester, id, ConfirmationStatus::Unable);
            }
        }
        Verdict::Done
    }
}
