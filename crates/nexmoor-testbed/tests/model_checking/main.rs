//! Exhaustive checks of the invariants in `docs/protocol.md`, on committees of four.
//!
//! A vote is an action that the checker may take at any time or never, which covers lost, late and repeated messages,
//! partitions and crashed members. Leaders are arbitrary, and a corrupt member's signature is on every statement.
//! `--nocapture` prints the state counts and the counterexamples.

mod decisions;
mod entries;
mod replication;

use std::fmt::Debug;
use std::hash::Hash;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Committee;
use stateright::{Checker, HasDiscoveries, Model};

/// A set of devices, with one bit for each id.
type Signers = u8;

/// What may happen once to the disk of an honest member.
#[derive(Clone, Copy, Debug, PartialEq)]
enum DiskFault {
    /// The disk is emptied, and the member abstains as specified.
    Empty,
    /// The member loses what it has signed and keeps voting, as on an old disk.
    Rollback,
}

/// The faults of one committee.
#[derive(Clone, Copy, Debug, Default)]
struct Faults {
    corrupt: Signers,
    disk: Option<DiskFault>,
    /// How many signatures every quorum lacks.
    quorum_deficit: u8,
}

const CORRUPT_MEMBER: Faults = Faults { corrupt: 0b100, disk: None, quorum_deficit: 0 };
const CORRUPT_MEMBER_AND_EMPTY_DISK: Faults = Faults { disk: Some(DiskFault::Empty), ..CORRUPT_MEMBER };
const OLD_DISK: Faults = Faults { corrupt: 0, disk: Some(DiskFault::Rollback), quorum_deficit: 0 };
/// These two exceed what the protocol allows, so the checker must find a violation.
const WEAKENED_QUORUM: Faults = Faults { corrupt: 0, disk: None, quorum_deficit: 1 };
const CORRUPT_MEMBER_AND_VOTE_ON_EMPTY_DISK: Faults =
    Faults { disk: Some(DiskFault::Rollback), ..CORRUPT_MEMBER };

impl Faults {
    fn is_quorum(&self, committee: &Committee, honest_vote_count: usize) -> bool {
        let corrupt_count = committee.members.len() - self.list_honest_members(committee).count();
        honest_vote_count + corrupt_count >= usize::from(committee.quorum - self.quorum_deficit)
    }

    fn list_honest_members(&self, committee: &Committee) -> impl Iterator<Item = usize> {
        committee
            .members
            .iter()
            .map(|member| member.to_index())
            .filter(|index| self.corrupt >> index & 1 == 0)
    }
}

fn create_committee(ids: std::ops::Range<u32>) -> Committee {
    let committee = Committee::new(ids.map(NodeId).collect());
    assert_eq!(committee.get_fault_tolerance(), 1);
    committee
}

/// Asserts that every reachable state keeps the invariants, and that each `sometimes` property has an example.
fn assert_invariants<M>(model: M)
where
    M: Model<
            State: Hash + Debug + PartialEq + Clone + Send + Sync,
            Action: Debug + PartialEq + Clone + Send + Sync,
        >,
    M: Send + Sync + 'static,
{
    let checker = model.checker().spawn_dfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

/// Asserts that some schedule violates `invariant`.
fn assert_counterexample<M>(model: M, invariant: &'static str)
where
    M: Model<
            State: Hash + Debug + PartialEq + Clone + Send + Sync,
            Action: Debug + PartialEq + Clone + Send + Sync,
        >,
    M: Send + Sync + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([invariant].into())).spawn_bfs().join();
    let actions = checker.assert_any_discovery(invariant).into_actions();
    println!("{} states, {} steps: {actions:?}", checker.unique_state_count(), actions.len());
}
