//! Records the binding rounds that any device has known, and replays them in a central solver.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nexmoor_core::{Answer, Mesh, NodeId};
use nexmoor_testbed::simulator::Simulation;

use super::super::random_faults::{BALANCE, District, RESET_CYCLE_COUNT};
use super::super::{ALLOCATION, COUPLING, GROUNDWATER, INITIAL_HEAD, LEAKAGE, PERIOD_S, STORAGE};

/// The clocks are wrong by more than this, and a history is shorter, so a round's cycle shows what they read.
pub const MIN_CLOCK_ERROR_S: f64 = 3.0 * 3600.0;
/// After this many steps without pumping, the heads are at equilibrium within rounding.
const MAX_GAP_STEP_COUNT: u64 = 1500;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Clocks {
    Behind,
    Right,
    Ahead,
}

struct BindingRound {
    cycle: u64,
    clocks: Clocks,
    /// Whether some device has reported the round. Otherwise an outage may have hidden its decision.
    is_known: bool,
    mesh: Arc<Mesh>,
    /// The settled answer of each device and stage.
    answers: BTreeMap<(NodeId, usize), Answer>,
}

/// The binding rounds, in the order in which they became known.
#[derive(Default)]
pub struct RoundLog(Vec<BindingRound>);

/// One possible state after a round. Several remain after a round of which no device has had a share.
#[derive(Clone, Debug, PartialEq)]
struct State {
    district: District,
    usages: [f64; 3],
    /// The cycle of the last round that it includes.
    cycle: Option<u64>,
}

/// Returns the heads after one backward Euler step of `length_s` with `shares`, by Gauss-Seidel sweeps.
fn solve_step(previous: &[f64], length_s: f64, shares: &[f64]) -> Vec<f64> {
    let (mut heads, count, length) = (previous.to_vec(), previous.len(), length_s / PERIOD_S);
    for row in (0..count).cycle().take(40 * count) {
        let neighbors = heads[(row + 1) % count] + heads[(row + count - 1) % count];
        let inflow = STORAGE * previous[row] + length * (LEAKAGE * INITIAL_HEAD + COUPLING * neighbors);
        heads[row] = (inflow - shares[row]) / (STORAGE + length * (LEAKAGE + 2.0 * COUPLING));
    }
    heads
}

impl BindingRound {
    fn get_state_version(&self) -> u32 {
        self.mesh.get_manifest().workflow.stages[GROUNDWATER].get_state_version()
    }

    /// Takes the steps of the cycles after `previous_cycle` and before this one, and resets the second farm's usage.
    fn skip_cycles(&self, state: &mut State, previous_cycle: u64) {
        let (policy, no_shares) = (self.mesh.get_policy(), vec![0.0; state.district.heads.len()]);
        for cycle in (previous_cycle + 1..self.cycle).take(MAX_GAP_STEP_COUNT as usize) {
            let length_s = policy.get_cycle_lengths(cycle).1.as_secs_f64();
            state.district.heads = solve_step(&state.district.heads, length_s, &no_shares);
        }
        let get_reset_index = |cycle| policy.get_cycle_start(cycle).as_secs() / (60 * RESET_CYCLE_COUNT);
        if get_reset_index(previous_cycle) != get_reset_index(self.cycle) {
            state.usages[1] = 0.0;
        }
    }

    /// Returns the state after this round if the `uncounted` devices get no water, or an answer that contradicts that.
    fn advance_state(&self, mut state: State, uncounted: &[NodeId]) -> Result<State, String> {
        let workflow = &self.mesh.get_manifest().workflow;
        state.cycle = Some(self.cycle);
        let State { district, usages, .. } = &mut state;
        district.balances =
            [0, 1, 2].map(|farm| (workflow.parameters[1 + farm].default.unwrap() - usages[farm]).max(0.0));
        let has_curtailment = workflow.stages[ALLOCATION].settings.contains_key("curtail.by");
        let shares = district.compute_shares(has_curtailment, |row| !uncounted.contains(&NodeId(row as u32)));
        let length_s = self.mesh.get_policy().get_cycle_lengths(self.cycle).1.as_secs_f64();
        district.heads = solve_step(&district.heads, length_s, &shares);
        district.bound_heads = district.heads.clone();
        shares.iter().enumerate().for_each(|(row, share)| usages[row % 3] += share);
        for ((node, stage_index), answer) in &self.answers {
            let row = node.to_index();
            // Balances are rounded down to 1e-6, which moves the shares by as much.
            let (expected, max_error) = match *stage_index {
                ALLOCATION => (shares[row], 2e-5),
                BALANCE => (district.balances[row % 3], 1e-4),
                _ => (district.heads[row], answer.error_bound.unwrap() * district.heads[row] + 2e-6),
            };
            if (answer.value.as_ref().unwrap()[0] - expected).abs() > max_error {
                return Err(format!("{node:?}: expected {expected}: {answer:?}"));
            }
        }
        Ok(state)
    }

    /// Returns the states that can follow `state`. Without a settled share, the round may have allocated nothing.
    fn list_successors(
        &self,
        state: &State,
        suspensions: &BTreeSet<Vec<NodeId>>,
    ) -> Vec<Result<State, String>> {
        let sets = match self.answers.values().next() {
            Some(answer) => vec![answer.suspended.clone()],
            None => suspensions.iter().cloned().collect(),
        };
        let mut results = Vec::from_iter(sets.iter().map(|set| self.advance_state(state.clone(), set)));
        if self.answers.keys().all(|(_, stage_index)| *stage_index == BALANCE)
            && let Ok(mut idle) = self.advance_state(state.clone(), &Vec::from_iter(self.mesh.get_nodes()))
        {
            results.push(Ok(idle.clone()));
            idle.district.bound_heads.clone_from(&state.district.bound_heads);
            results.push(Ok(idle));
        }
        results
    }
}

impl RoundLog {
    fn insert_round(&mut self, cycle: u64, mesh: &Arc<Mesh>, unix_s: f64) -> &mut BindingRound {
        let index = self.0.iter().rposition(|round| round.cycle == cycle).unwrap_or_else(|| {
            let clocks = match mesh.get_policy().get_cycle_start(cycle).as_secs_f64() - unix_s {
                error_s if error_s > MIN_CLOCK_ERROR_S / 2.0 => Clocks::Ahead,
                error_s if error_s < -MIN_CLOCK_ERROR_S / 2.0 => Clocks::Behind,
                _ => Clocks::Right,
            };
            let (mesh, answers) = (mesh.clone(), BTreeMap::new());
            self.0.push(BindingRound { cycle, clocks, is_known: false, mesh, answers });
            self.0.len() - 1
        });
        &mut self.0[index]
    }

    fn insert_known_round(&mut self, cycle: u64, mesh: &Arc<Mesh>, unix_s: f64) -> &mut BindingRound {
        let round = self.insert_round(cycle, mesh, unix_s);
        if !round.is_known {
            (round.is_known, round.mesh) = (true, mesh.clone());
            let version = mesh.get_manifest().version;
            println!("  cycle {cycle} is bound under version {version}; the clocks are {:?}", round.clocks);
            if round.clocks == Clocks::Right {
                // An earlier manifest with a shorter period has higher cycle numbers, and cannot have bound any of those.
                self.0.retain(|other| {
                    other.is_known || other.cycle <= cycle || other.mesh.get_manifest().version >= version
                });
            }
        }
        self.insert_round(cycle, mesh, unix_s)
    }

    /// Allows for a round of the present cycle that is decided, and whose outcome no device gets because of an outage.
    pub fn record_interruption(&mut self, mesh: &Arc<Mesh>, unix_time: Duration) {
        self.insert_round(mesh.get_policy().locate_cycle(unix_time).0, mesh, unix_time.as_secs_f64());
    }

    /// Adds what the running devices know now, and asserts that no cycle has two rounds with a settled answer.
    pub fn record_rounds(&mut self, simulation: &Simulation) {
        let unix_s = simulation.get_unix_time().as_secs_f64();
        for node in simulation.get_mesh().get_nodes() {
            let Some(agent) = simulation.get_agent(node) else { continue };
            for answer in agent.get_binding_answers().iter().filter(|answer| answer.reason.is_none()) {
                let round =
                    self.insert_known_round(answer.binding_cycle.unwrap(), agent.get_binding_mesh(), unix_s);
                if let Some(other) = round.answers.values().next() {
                    assert_eq!(other.round, answer.round, "cycle {} has two binding rounds", round.cycle);
                }
                round.mesh = agent.get_binding_mesh().clone();
                round.answers.entry((node, answer.stage_index)).or_insert_with(|| answer.clone());
            }
            if let Some(cycle) = agent.get_latest_binding_cycle() {
                self.insert_known_round(cycle, agent.get_mesh(), unix_s);
            }
        }
    }

    /// Asserts that every settled answer is the central solver's. `suspensions` has each set that the operator has signed.
    pub fn check_answers(&self, suspensions: &BTreeSet<Vec<NodeId>>) {
        let heads = vec![INITIAL_HEAD; self.0[0].mesh.get_node_count()];
        let district = District { bound_heads: heads.clone(), heads, balances: [0.0; 3] };
        let initial = State { district, usages: [0.0; 3], cycle: None };
        let (mut states, mut previous, mut state_version) = (vec![initial.clone()], None::<&BindingRound>, 0);
        for round in &self.0 {
            if round.is_known && round.get_state_version() > state_version {
                (states, previous, state_version) = (vec![initial.clone()], None, round.get_state_version());
            }
            // Such a state includes time that has not passed, so no answer of right clocks follows from it.
            let has_returned = previous.is_some_and(|previous| previous.cycle > round.cycle);
            if round.clocks == Clocks::Behind || has_returned {
                let answer = round.answers.first_key_value();
                assert!(answer.is_none(), "cycle {} precedes the state's: {answer:?}", round.cycle);
                continue;
            }
            let mut results = Vec::new();
            for mut state in states {
                // Without a decision, the next round skips this cycle, by a schedule that may give it another length.
                results.extend((!round.is_known).then(|| Ok(state.clone())));
                if let Some(cycle) = state.cycle {
                    round.skip_cycles(&mut state, cycle);
                }
                results.extend(round.list_successors(&state, suspensions));
            }
            states = Vec::new();
            for state in results.iter().flatten() {
                states.extend((!states.contains(state)).then(|| state.clone()));
            }
            let errors = BTreeSet::from_iter(results.iter().filter_map(|result| result.as_ref().err()));
            assert!(!states.is_empty(), "cycle {}: {errors:#?}", round.cycle);
            previous = Some(round);
        }
    }
}
