//! T3 for one region, on the product's [`TableStore`] and [`Sites`].
//!
//! Each site has one honest member. The corrupt ones supply the other signatures of a certificate, and store nothing.

use std::sync::Arc;

use nexmoor_core::manifest::{Committee, Sites};
use nexmoor_core::table::{Entry, Table, TableStore};
use nexmoor_core::{NodeId, Round, ZoneId};
use stateright::{Model, Property};

use crate::{Hashed, assert_counterexample, assert_invariants};

const TWO_SITES: &str = "two sites hold the latest decided table on disk";
const ROUND_COUNT: usize = 2;
/// The tables that batches can produce. The first is the blank one, which needs no disk.
const TABLE_COUNT: usize = 3;
const LEADER: Option<NodeId> = Some(NodeId(9));

/// A rule that the model bypasses.
#[derive(Clone, Copy, PartialEq)]
enum Weakening {
    /// A site summarizes its own batch.
    OneSite,
    /// A member votes before its write is durable.
    EarlyVote,
    /// A member keeps only the latest table that it has signed.
    LatestTable,
}

struct Region {
    sites: Sites,
    /// Past `TABLE_COUNT`: those with which a corrupt leader reaches its limit.
    tables: Vec<Arc<Table>>,
    has_flood: bool,
    weakening: Option<Weakening>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Member {
    /// The number of decisions that it holds.
    round: usize,
    store: Hashed<TableStore>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    /// The table of each round, from the blank one on.
    decided: Vec<usize>,
    /// Each site's honest member, and what its disk holds.
    members: Vec<[Member; 2]>,
    /// For each table: the sites that have certified it for the next round, and whether one has summarized it.
    batches: [u8; TABLE_COUNT],
    summaries: [bool; TABLE_COUNT],
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    SignBatch(usize),
    SignSummary(usize),
    ReachLimit,
    ReceiveDecision,
    FetchTable,
    Write,
    Crash,
    Decide(usize),
}

impl Region {
    fn new(site_count: u32) -> Self {
        let sites = Sites((0..site_count).map(|index| Committee::new(vec![NodeId(index)])).collect());
        let create_table = |accused| Arc::new(Table::new(vec![Entry { accused, ..Entry::default() }]));
        let tables =
            (0..(TABLE_COUNT + TableStore::MAX_TABLES_PER_LEADER) as u16).map(create_table).collect();
        Self { sites, tables, has_flood: false, weakening: None }
    }

    fn holds_table(&self, member: &Member, table: usize) -> bool {
        table == 0 || member.store.0.find_table(self.tables[table].get_digest()).is_some()
    }

    /// Stores `table` for the member's next round, and returns `None` if the store refuses it.
    fn store_table(&self, store: &mut TableStore, state: &State, round: usize, table: usize) -> Option<()> {
        let (next_round, base) = (Round(round as u64 + 1), self.tables[state.decided[round]].get_digest());
        if self.weakening == Some(Weakening::LatestTable) {
            store.drop_tables(next_round, &[base]);
        }
        store.insert_table(self.tables[table].clone(), ZoneId::ROOT, next_round, LEADER).then_some(())
    }
}

impl Model for Region {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let member = Member { round: 0, store: Hashed::new(TableStore::default()) };
        let members = vec![[member.clone(), member]; self.sites.0.len()];
        vec![State { decided: vec![0], members, batches: Default::default(), summaries: Default::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let round = state.decided.len() - 1;
        for (index, [member, _]) in state.members.iter().enumerate() {
            let has_base = self.holds_table(member, state.decided[member.round]);
            let mut enabled = vec![Action::Write, Action::Crash];
            enabled.extend((member.round < round).then_some(Action::ReceiveDecision));
            enabled.extend((!has_base).then_some(Action::FetchTable));
            enabled.extend((self.has_flood && index == 0 && member.round == 0).then_some(Action::ReachLimit));
            for table in (1..TABLE_COUNT).filter(|_| has_base && member.round < ROUND_COUNT) {
                let is_eligible = |site_index: usize| {
                    state.batches[table] >> site_index & 1 == 1
                        && (self.sites.may_summarize(NodeId(index as u32), site_index)
                            || self.weakening == Some(Weakening::OneSite))
                };
                let may_summarize = member.round == round && (0..self.sites.0.len()).any(is_eligible);
                enabled.push(Action::SignBatch(table));
                enabled.extend(may_summarize.then_some(Action::SignSummary(table)));
            }
            actions.extend(enabled.into_iter().map(|action| (index, action)));
        }
        // A region can always be carried.
        let is_proposed = |table: &usize| {
            round < ROUND_COUNT && (state.summaries[*table] || *table == state.decided[round])
        };
        actions.extend((0..TABLE_COUNT).filter(is_proposed).map(|table| (0, Action::Decide(table))));
    }

    fn next_state(&self, state: &State, (index, action): Self::Action) -> Option<State> {
        let (mut next, latest_round) = (state.clone(), state.decided.len() - 1);
        let (mut round, mut store) =
            (state.members[index][0].round, (*state.members[index][0].store.0).clone());
        match action {
            Action::SignBatch(table) => {
                self.store_table(&mut store, state, round, table)?;
                next.batches[table] |= u8::from(round == latest_round) << index;
            }
            Action::SignSummary(table) => {
                self.store_table(&mut store, state, round, table)?;
                next.summaries[table] = true;
            }
            Action::ReachLimit => (TABLE_COUNT..self.tables.len())
                .for_each(|table| _ = self.store_table(&mut store, state, round, table)),
            Action::ReceiveDecision => {
                round += 1;
                store.drop_tables(Round(round as u64), &[self.tables[state.decided[round]].get_digest()]);
            }
            Action::FetchTable => {
                store.insert_table(
                    self.tables[state.decided[round]].clone(),
                    ZoneId::ROOT,
                    Round(round as u64),
                    None,
                );
            }
            Action::Write => {}
            Action::Crash => {
                next.members[index][0] = state.members[index][1].clone();
                return Some(next);
            }
            Action::Decide(table) => {
                next.decided.push(table);
                return Some(State { batches: Default::default(), summaries: Default::default(), ..next });
            }
        }
        let is_vote = matches!(action, Action::SignBatch(_) | Action::SignSummary(_) | Action::ReachLimit);
        let [member, disk] = &mut next.members[index];
        *member = Member { round, store: Hashed::new(store) };
        if action == Action::Write || (is_vote && self.weakening != Some(Weakening::EarlyVote)) {
            *disk = member.clone();
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(TWO_SITES, |model, state| {
                let table = state.decided[state.decided.len() - 1];
                state.members.iter().filter(|[_, disk]| model.holds_table(disk, table)).count() >= 2
            }),
            Property::<Self>::always("a store is bounded", |_, state| {
                let limit = TableStore::MAX_TABLES_PER_LEADER + 1;
                state.members.iter().all(|[member, _]| member.store.0.list_tables().count() <= limit)
            }),
            Property::<Self>::sometimes("each round changes the table", |_, state| {
                state.decided == [0, 1, 2]
            }),
        ]
    }
}

#[test]
fn two_of_three_sites_hold_every_decided_table() {
    assert_invariants(Region::new(3));
}

#[test]
fn a_leader_that_reaches_its_limit_evicts_no_signed_table() {
    assert_invariants(Region { has_flood: true, ..Region::new(2) });
}

#[test]
fn the_checker_finds_a_lost_table_without_each_rule() {
    for weakening in [Weakening::OneSite, Weakening::EarlyVote, Weakening::LatestTable] {
        assert_counterexample(Region { weakening: Some(weakening), ..Region::new(2) }, TWO_SITES);
    }
}
