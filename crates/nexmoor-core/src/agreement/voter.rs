//! The voting rules of one council member in one round. They alone make the decision unique.

use serde::{Deserialize, Serialize};

/// What a member has promised. It must be durable before a vote is sent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voter<V> {
    view: u64,
    /// The latest view in which the member has prepared a value, and that value.
    prepared: Option<(u64, V)>,
    /// The same for the commit phase.
    lock: Option<(u64, V)>,
}

impl<V> Default for Voter<V> {
    fn default() -> Self {
        Self { view: 0, prepared: None, lock: None }
    }
}

impl<V: PartialEq> Voter<V> {
    /// Returns the lowest view in which the member still votes.
    pub fn get_view(&self) -> u64 {
        self.view
    }

    /// Returns the value that the member has committed, unless a later lock has shown that commit to be void.
    pub fn get_locked_value(&self) -> Option<&V> {
        self.lock.as_ref().map(|(_, value)| value)
    }

    /// Returns whether the member has voted in either phase.
    pub fn has_voted(&self) -> bool {
        self.prepared.is_some() || self.lock.is_some()
    }

    /// Gives up all views below `view`.
    pub fn enter_view(&mut self, view: u64) {
        self.view = self.view.max(view);
    }

    /// Returns whether the member prepares `value` in `view`. `lock_view` is a view in which a quorum prepared it.
    pub fn prepare_value(&mut self, view: u64, value: V, lock_view: Option<u64>) -> bool {
        let is_allowed = view >= self.view
            && self
                .prepared
                .as_ref()
                .is_none_or(|(prepared_view, prepared)| *prepared_view < view || *prepared == value)
            && self
                .lock
                .as_ref()
                .is_none_or(|(own_view, locked)| *locked == value || lock_view > Some(*own_view));
        if is_allowed {
            // Members that kept superseded locks could leave a log migration without an agreeing quorum.
            self.lock.take_if(|(_, locked)| *locked != value);
            (self.view, self.prepared) = (view, Some((view, value)));
        }
        is_allowed
    }

    /// Returns whether the member locks and commits `value`, which a quorum has prepared in `view`.
    pub fn commit_value(&mut self, view: u64, value: V) -> bool {
        let is_allowed = view >= self.view;
        if is_allowed {
            (self.view, self.lock) = (view, Some((view, value)));
        }
        is_allowed
    }
}

/// What a member's disk and the other devices show about the votes that the member may have cast before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct DiskHistory {
    /// Whether the disk was marked as the device's first.
    pub is_founder: bool,
    /// The disk has every vote of the member in this round and later ones.
    pub complete_from: Option<crate::Round>,
    /// Whether the latest decision, or its table, shows that the log has never heard the member. Otherwise a mark may be a copy.
    pub is_unstarted: bool,
    /// Whether every quorum holds another member whose disk is complete, and so remembers for this one.
    pub is_remembered: bool,
}

impl DiskHistory {
    /// Returns whether the member may vote in `round`, whose predecessor's decision it holds. No number of empty disks may
    /// decide `first_round` again.
    pub fn allows_vote(self, round: crate::Round, first_round: crate::Round) -> bool {
        self.complete_from.is_some_and(|complete_from| complete_from <= round)
            || (round == first_round && self.is_founder)
            || (round > first_round && (self.is_remembered || (self.is_founder && self.is_unstarted)))
    }
}
