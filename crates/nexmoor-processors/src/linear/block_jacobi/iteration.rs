//! The asynchronous iteration of one unit at its host. Nothing here is trusted: the check phase decides the label.
//!
//! Values that stop changing do not show convergence, since a peer may be late. So each publication carries its
//! `contraction`: a bound on its error as a fraction of the mesh's largest initial error, propagated through the
//! subdomain's influences. A host publishes to a peer when that bound has improved enough and the peer still needs
//! it, and commits when it meets the strictest `target` that any peer has reported. See journal/decisions/block-jacobi.md.

use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::stage::{Iteration, Payload, Publication, Query, Sample, StageError, Update};
use nexmoor_core::{Mesh, ZoneId};
use serde::{Deserialize, Serialize};

use super::check::encode_commit;
use super::export::Export;
use super::subdomain::{Extent, Subdomain};
use super::{Attempt, BlockJacobi, BlockJacobiPlan, MAX_MAGNITUDE, ROUNDING_SHARE, UNSOLVABLE};
use crate::linear::direct::factors::index_labels;
use crate::linear::encoding::{Block, Magnitude, decode_block, get_max_magnitude};
use crate::linear::solver::SweepKind;
use crate::linear::system::System;

/// No target is below this, so a corrupt peer cannot demand publications without end.
const MIN_TARGET: f64 = 1e-15;
/// If one exchange gains more than this, a solve without any peer's terms is a better start than an earlier commit.
const MIN_WARM_START_GAIN: f64 = 0.01;
/// After this many restarts, a host also publishes every change, which converges whatever peers claim.
const UNPACED_RESTART_COUNT: u8 = 2;

/// What a publication carries besides its terms.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Progress {
    restart_count: u8,
    contraction: f32,
    target: Magnitude,
    /// The publisher meets its target if the recipient's contraction is within this many targets.
    slack: Magnitude,
}

struct Peer {
    /// The position in the extent of each term that the peer publishes, and the value that it is added to.
    base_terms: Vec<(usize, f64)>,
    export: Export,
    /// The [`Progress::slack`] for this peer.
    slack: Magnitude,
    /// The peer's best publication since the latest restart, and the latest one for it.
    received: Option<Progress>,
    published: Option<Progress>,
}

pub(super) struct UnitIteration {
    system: Arc<System>,
    plan: BlockJacobiPlan,
    subdomain: Subdomain,
    peers: Vec<Peer>,
    /// At the own rows: the solution for the constant part, and the varying part divided by the diagonal.
    baseline: Vec<f64>,
    varying_part: Vec<f64>,
    /// The argument of [`Subdomain::solve_own_rows`].
    terms: Vec<f64>,
    /// The values at the own rows: now, at the latest restart, and when they were last published to all peers.
    values: Vec<f64>,
    initial_values: Vec<f64>,
    published_values: Vec<f64>,
    /// The improvement of a contraction that is worth a publication.
    required_gain: f64,
    restart_count: Option<u8>,
    /// The strictest target of any peer since the latest restart.
    peer_target: f64,
    /// Whether the iteration began with a solve without any terms of peers, whose ghosts have little influence.
    is_cold_start: bool,
    is_converged: bool,
    /// The error that the rounding of the commit may add to a value.
    commit_error: f64,
    /// Whether the host lacks airtime. It then commits at once in every attempt, until the round turns to `direct`.
    is_stopped: bool,
}

fn get_max_difference(first: &[f64], second: &[f64]) -> f64 {
    get_max_magnitude(first.iter().zip(second).map(|(a, b)| a - b))
}

impl UnitIteration {
    /// Returns `None` if the equations of `unit` are singular or too dense.
    pub fn new(
        jacobi: &BlockJacobi,
        mesh: &Mesh,
        unit: ZoneId,
        right_hand_side: impl Iterator<Item = f64>,
        previous_values: Option<Vec<f64>>,
    ) -> Option<Self> {
        let (system, plan) = (&*jacobi.system, jacobi.plan);
        let subdomain = Subdomain::new(system, Extent::new(mesh, system, plan.decomposition, unit))?;
        let Extent { rows, own_count, solved_count, peers, .. } = &subdomain.extent;
        // If all hosts waited for the full gain of one exchange, none could reach it before another publishes.
        let exchange_gain = subdomain.get_exchange_gain();
        let required_gain = libm::sqrt(exchange_gain).min(0.9999);
        let own_positions = index_labels(&rows[..*own_count]);
        let scale_term = |(row, term): (&u32, f64)| term / system.get_entry(*row, *row);
        let get_baseline = |row: &u32| jacobi.get_baseline()[*row as usize];
        let constant_part =
            rows[..*solved_count].iter().map(|row| scale_term((row, system.get_initial_constant(*row))));
        let mut terms: Vec<f64> =
            constant_part.chain(rows[*solved_count..].iter().map(get_baseline)).collect();
        let scaled_terms = rows.iter().zip(right_hand_side).map(scale_term);
        let varying_part = terms
            .iter_mut()
            .zip(scaled_terms)
            .map(|(term, scaled)| scaled - core::mem::replace(term, scaled))
            .collect();
        let build_peer = |(peer, gain): (&ZoneId, f64)| {
            let peer_extent = Extent::new(mesh, system, plan.decomposition, *peer);
            let positions = subdomain.extent.find_positions(*peer, true);
            Peer {
                base_terms: positions.into_iter().map(|position| (position, terms[position])).collect(),
                export: Export::new(unit, &own_positions, &peer_extent),
                // With any more, hosts could all stop just short of the target.
                slack: Magnitude::round_down(
                    (1.0 + (1.0 - required_gain) / (peers.len() as f64 * gain)).min(1.0 / MIN_TARGET),
                ),
                received: None,
                published: None,
            }
        };
        let peers = peers.iter().zip(subdomain.get_peer_gains()).map(build_peer).collect();
        Some(Self {
            is_cold_start: exchange_gain <= MIN_WARM_START_GAIN,
            values: previous_values
                .filter(|_| exchange_gain > MIN_WARM_START_GAIN)
                .unwrap_or_else(|| subdomain.solve_own_rows(&terms)),
            initial_values: Vec::new(),
            published_values: Vec::new(),
            restart_count: None,
            peer_target: 1.0,
            is_converged: false,
            commit_error: 0.0,
            is_stopped: false,
            baseline: rows[..*own_count].iter().map(get_baseline).collect(),
            system: jacobi.system.clone(),
            plan,
            subdomain,
            peers,
            varying_part,
            terms,
            required_gain,
        })
    }

    /// Keeps the plausible values and forgets all progress, since a failed check voids it.
    fn restart_iteration(&mut self, attempt: &Attempt) {
        for (value, baseline) in self.values.iter_mut().zip(&self.baseline) {
            if get_max_magnitude([*value]) > attempt.plausible_limit {
                *value = *baseline;
            }
        }
        self.peers.iter_mut().for_each(|peer| (peer.received, peer.published) = (None, None));
        (self.initial_values, self.published_values) = (self.values.clone(), self.values.clone());
        self.is_cold_start &= attempt.restart_count == 0;
        (self.restart_count, self.peer_target) = (Some(attempt.restart_count), 1.0);
    }

    fn accept_sample(&mut self, attempt: &Attempt, sample: &Sample<'_>) -> Option<()> {
        let peer_index = self.subdomain.extent.peers.iter().position(|unit| unit.0 == sample.peer)?;
        let peer = &mut self.peers[peer_index];
        let (terms, progress): (_, Progress) = decode_block(sample.value, peer.base_terms.len())?;
        // A host that restarted publishes its initial values again; the better ones already held stay.
        let held_contraction = peer.received.map_or(1.0, |received| received.contraction);
        if progress.restart_count != attempt.restart_count
            || !(0.0..=held_contraction).contains(&progress.contraction)
        {
            return None;
        }
        peer.received = Some(progress);
        self.peer_target = self.peer_target.min(progress.target.to_value());
        for ((position, base), term) in peer.base_terms.iter().zip(terms) {
            self.terms[*position] = base + term.clamp(-MAX_MAGNITUDE, MAX_MAGNITUDE);
        }
        Some(())
    }

    /// Solves the subdomain, and returns the contraction of each own row. Only a cold start goes ahead without the
    /// terms of some peers, as any other start may be better than the result.
    fn update_values(&mut self, attempt: &Attempt) -> Vec<f64> {
        let contractions = self.peers.iter().map(|peer| Some(f64::from(peer.received?.contraction)));
        if !self.is_cold_start && contractions.clone().any(|contraction| contraction.is_none()) {
            return vec![1.0; self.values.len()];
        }
        // Quantization can round a value up, and a commit beyond `MAX_MAGNITUDE` would count as silence.
        let limit = attempt.plausible_limit.min(0.5 * MAX_MAGNITUDE);
        self.values = self.subdomain.solve_own_rows(&self.terms);
        self.values.iter_mut().for_each(|value| *value = value.max(-limit).min(limit));
        self.subdomain.propagate_errors(contractions).into_iter().map(|error| error.min(1.0)).collect()
    }

    /// Estimates the smallest denominator of any device's relative error.
    fn estimate_floor(&self, attempt: &Attempt) -> f64 {
        let certain_floor =
            self.plan.get_floor_fraction(attempt) * get_max_magnitude(self.values.iter().copied());
        let is_near_baseline = get_max_difference(&self.values, &self.baseline) < attempt.expected_floor;
        if is_near_baseline { attempt.expected_floor.max(certain_floor) } else { certain_floor }
    }

    /// Returns the magnitude that the precision of the commit refers to. Without an expected floor, the solution may cross zero
    /// in another unit.
    fn estimate_commit_floor(&self, attempt: &Attempt) -> f64 {
        let is_near_baseline = get_max_difference(&self.values, &self.baseline) < attempt.expected_floor;
        match is_near_baseline {
            true => attempt.expected_floor,
            false => 0.1 * self.plan.target.floor * get_max_magnitude(self.values.iter().copied()),
        }
    }

    /// Returns the contraction at which this unit, and every unit that it has heard of, expects to pass the check.
    fn compute_target(&self, attempt: &Attempt) -> f64 {
        let floor = self.estimate_floor(attempt);
        // A cold start lacks the peers' varying parts, whose effect is like that of this unit's own.
        let start = if self.is_cold_start { &self.baseline } else { &self.initial_values };
        // A larger initial error may lie beyond the units heard of, so it is never negligible.
        let initial_error = get_max_difference(&self.values, start).max(0.01 * floor);
        let ratio = if floor > 0.0 { floor / initial_error } else { self.plan.target.floor };
        // A failed check may mean that these estimates were wrong, so each restart iterates longer.
        let caution = libm::pow(0.25, f64::from(attempt.restart_count));
        let target = (self.plan.error_budget * ratio * caution).min(self.peer_target).max(MIN_TARGET);
        Magnitude::round_down(target).to_value()
    }

    fn is_publication_due(&self, peer: &Peer, contraction: f32, target: f64) -> bool {
        let Some(published) = peer.published else { return true };
        // Until the peer has stated its slack, this unit's own is a good guess.
        let needed = target * peer.received.map_or(peer.slack, |received| received.slack).to_value();
        let published_contraction = f64::from(published.contraction);
        let has_improved = published_contraction > needed
            && f64::from(contraction) <= needed.max(self.required_gain * published_contraction);
        // The peer has met a target that has since become stricter, so it will not publish again unless told.
        let reached_target =
            peer.received.map_or(0.0, |received| f64::from(received.contraction)) / peer.slack.to_value();
        has_improved || (target < reached_target && reached_target <= published.target.to_value())
    }
}

impl Iteration for UnitIteration {
    fn get_peers(&self) -> Vec<u32> {
        self.subdomain.extent.peers.iter().map(|unit| unit.0).collect()
    }

    fn update(&mut self, query: &Query, samples: &[Sample<'_>]) -> Result<Update, StageError> {
        let SweepKind::BlockJacobi(attempt) = SweepKind::from_query(query)? else {
            return Ok(Update::default());
        };
        let is_restart = self.restart_count != Some(attempt.restart_count);
        if is_restart {
            self.restart_iteration(&attempt);
        }
        for sample in samples.iter().filter(|sample| sample.is_new || is_restart) {
            self.accept_sample(&attempt, sample);
        }
        let (contractions, target) = (self.update_values(&attempt), self.compute_target(&attempt));
        self.commit_error = ROUNDING_SHARE * self.plan.error_budget * self.estimate_commit_floor(&attempt);
        if self.is_stopped {
            self.is_converged = false;
            return Ok(Update { publications: Vec::new(), is_converged: true });
        }
        let has_changed = attempt.restart_count >= UNPACED_RESTART_COUNT
            && get_max_difference(&self.values, &self.published_values)
                > 0.1 * self.plan.error_budget * self.estimate_floor(&attempt);
        if has_changed {
            self.published_values.clone_from(&self.values);
        }
        let deviations: Vec<f64> =
            self.values.iter().zip(&self.baseline).map(|(value, base)| value - base).collect();
        let mut publications = Vec::new();
        for (index, unit) in self.subdomain.extent.peers.iter().enumerate() {
            let peer = &self.peers[index];
            let contraction = peer.export.get_ghost_error(&contractions) as f32;
            if has_changed || self.is_publication_due(peer, contraction, target) {
                let (target, slack) = (Magnitude::round_down(target), peer.slack);
                let progress = Progress { restart_count: attempt.restart_count, contraction, target, slack };
                let own_rows = &self.subdomain.extent.rows;
                let terms =
                    peer.export.condense_terms(&self.system, own_rows, &self.varying_part, &deviations);
                let mut terms = terms.ok_or(UNSOLVABLE)?;
                let block = Block::quantize(&mut terms, self.plan.get_value_bytes());
                publications.push(Publication { peer: Some(unit.0), value: block.into_payload(&progress) });
                self.peers[index].published = Some(progress);
            }
        }
        self.is_converged = get_max_magnitude(contractions) <= target;
        Ok(Update { publications, is_converged: self.is_converged })
    }

    fn stop_iterating(&mut self) {
        self.is_stopped = true;
    }

    fn get_iterate(&self) -> &[f64] {
        &self.values
    }

    fn get_commit(&self) -> Payload {
        encode_commit(self.values.clone(), self.commit_error, self.is_converged)
    }
}
