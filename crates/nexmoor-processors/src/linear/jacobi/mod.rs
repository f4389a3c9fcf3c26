//! Asynchronous Jacobi: each device updates its own rows from the freshest values of the coupled devices.
//!
//! It uses only the public [`Processor`] trait. The label rests on the residual of the committed vector alone.

mod device;
mod echo;
mod rows;

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::stage::{
    Candidate, Context, Device, Inbox, Member, Payload, Processor, Progress, Residual, Scope, StageError,
};
use nexmoor_core::{Mesh, NodeId};
use serde::{Deserialize, Serialize};

use self::device::DeviceState;
use self::echo::EchoGains;
use self::rows::DeviceRows;
use super::accuracy::IterationTarget;
use super::encoding::get_max_magnitude;
use super::system::System;

/// A device publishes until its bound is this fraction of the one at which it commits, so that its peers reach theirs.
const SILENCE_FRACTION: f64 = 0.5;
/// The residual of the committed vector over the bound at which devices commit. It was at most 0.1 in measurements, since
/// coupled rows have nearly the same error.
const RESIDUAL_PER_BOUND: f64 = 0.3;
/// The least checked error over that bound. Under a dominant diagonal, coupled rows do not share their errors.
const MIN_ERROR_PER_BOUND: f64 = 3.0;
/// The synchronous iterations from whose second half the planner extrapolates.
const MODEL_ITERATION_COUNT: usize = 48;

/// The planner's constants.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct JacobiPlan {
    /// A bound on the largest error per unit of the largest |residual / diagonal|.
    pub residual_gain: f64,
    /// A guess at the smallest magnitude in the solution, or 0 if the solution may change sign.
    pub expected_floor: f64,
    /// The error of a cold start for the constant part, in units of `expected_floor`.
    pub cold_bound: f64,
    /// The predicted iterations of a cold start.
    pub iteration_count: u32,
    /// The fraction by which the slowest bound falls in one iteration.
    pub contraction: f64,
    /// The timeout of the first attempt.
    pub timeout_hops: u32,
    #[serde(skip)]
    pub target: IterationTarget,
}

impl JacobiPlan {
    /// Returns the bound of a value that may be wrong by the largest element of the solution.
    fn get_max_bound(&self) -> f64 {
        1.0 / self.target.floor
    }

    /// Returns how much the value of `row` rises if the right-hand side rises by 1 all around it.
    pub fn estimate_response(&self, system: &System, row: u32) -> f64 {
        let diagonal = system.get_entry(row, row);
        let dominance: f64 = system.get_entries(row).map(|(_, entry)| entry / diagonal).sum();
        1.0 / (diagonal * dominance.max(1.0 / self.residual_gain))
    }
}

pub(super) struct Jacobi {
    system: Arc<System>,
    plan: JacobiPlan,
    gains: EchoGains,
    /// [`Processor::get_max_attempt_count`].
    pub max_attempt_count: u8,
}

/// The elements of [`Residual::maximums`]. A residual or an input is divided by its row's diagonal entry.
struct Maximums {
    residual: f64,
    input_error: f64,
    input: f64,
    value: f64,
    answer: f64,
    negated_answer: f64,
}

impl Maximums {
    fn from_total(total: &Residual) -> Option<Self> {
        let [residual, input_error, input, value, answer, negated_answer] = *total.maximums.first_chunk()?;
        Some(Self { residual, input_error, input, value, answer, negated_answer })
    }
}

impl Jacobi {
    pub fn new(system: Arc<System>, plan: JacobiPlan, cancels_echo: bool) -> Self {
        Self {
            gains: if cancels_echo { EchoGains::new(&system) } else { EchoGains::default() },
            system,
            plan,
            max_attempt_count: u8::MAX,
        }
    }

    /// Returns the synchronous iterations in which every bound falls by the factor `reduction`.
    pub fn predict_iteration_count(&self, mesh: &Mesh, reduction: f64) -> u32 {
        let build_rows = |node| {
            let mut rows =
                DeviceRows::new(&self.system, &self.gains, node, vec![0.0; self.get_device_dimension(node)]);
            rows.reset_bounds(1.0);
            rows
        };
        let (mut devices, mut bounds): (Vec<_>, Vec<f64>) =
            (mesh.get_nodes().map(build_rows).collect(), Vec::new());
        while bounds.len() < MODEL_ITERATION_COUNT
            && bounds.last().is_none_or(|bound| bound * reduction > 1.0)
        {
            devices.iter_mut().for_each(|rows| rows.relax_rows(1.0 / reduction));
            bounds.push(get_max_magnitude(devices.iter().map(DeviceRows::get_bound)));
            let mut deliveries = Vec::new();
            for (node, rows) in mesh.get_nodes().zip(&devices) {
                for (peer, couplings) in &rows.couplings {
                    let pairs = couplings.iter().zip(&devices[peer.to_index()].couplings[&node]);
                    deliveries.extend(
                        pairs.map(|(own, far)| (*peer, far.received_index, rows.compute_message(own))),
                    );
                }
            }
            for (peer, index, iterate) in deliveries {
                devices[peer.to_index()].iterates[index] = iterate;
            }
        }
        let (count, last) = (bounds.len(), bounds[bounds.len() - 1]);
        let decay_rate = libm::log(bounds[(count - 1) / 2] / last) / (count / 2) as f64;
        let remaining_count = libm::log(last * reduction) / decay_rate.max(1.0 / self.plan.residual_gain);
        (count as f64 + remaining_count.max(0.0)) as u32
    }
}

impl Processor for Jacobi {
    type State = DeviceState;
    const SCOPE: Scope = Scope::Coupled;

    fn get_method(&self) -> &'static str {
        "jacobi"
    }

    fn get_device_dimension(&self, node: NodeId) -> usize {
        self.system.get_device_rows(node).len()
    }

    fn list_peers(&self, _context: &Context<'_>, node: NodeId) -> Vec<NodeId> {
        self.system.list_coupled_devices(node)
    }

    fn get_timeout_hops(&self) -> u32 {
        self.plan.timeout_hops
    }

    fn get_max_attempt_count(&self) -> u8 {
        self.max_attempt_count
    }

    /// A message alternates values and bounds. A bound takes 4 bytes.
    fn encode_message(&self, message: Vec<f64>) -> Result<Payload, StageError> {
        let pairs = message.as_chunks().0.iter();
        let bytes =
            pairs.clone().flat_map(|[_, bound]| (*bound as f32).min(f32::MAX).to_le_bytes()).collect();
        Ok(Payload { reals: pairs.map(|[value, _]| *value).collect(), bytes })
    }

    fn decode_message(&self, payload: Payload) -> Option<Vec<f64>> {
        let bounds = payload.bytes.as_chunks().0.iter().map(|bytes| f32::from_le_bytes(*bytes).abs());
        Some(payload.reals.into_iter().zip(bounds).flat_map(|(value, bound)| [value, bound.into()]).collect())
    }

    fn start(&self, context: &Context<'_>, device: &Device<'_>) -> Result<DeviceState, StageError> {
        let (node, elements) = (device.member.node, self.system.read_device_terms(context, device.member)?);
        let right_hand_side = elements.iter().map(|element| element.value).collect();
        let rows = DeviceRows::new(&self.system, &self.gains, node, right_hand_side);
        Ok(DeviceState::new(&self.system, &self.plan, node, rows, device.saved_state))
    }

    fn save_state(&self, state: &DeviceState) -> Vec<f64> {
        state.save_state()
    }

    fn update(&self, state: &mut DeviceState, inbox: &Inbox<'_>) -> Result<Progress, StageError> {
        let gain = self.plan.residual_gain;
        if state.attempt_index != inbox.attempt_index
            && let Some(largest) = inbox.last_check.and_then(Maximums::from_total)
        {
            let floor = (-largest.negated_answer).max(self.plan.target.floor * largest.answer);
            let bound =
                ((gain * largest.residual).min(largest.answer) / floor).min(self.plan.get_max_bound());
            state.start_attempt(inbox.attempt_index, bound, 2.0 * gain * largest.input);
        }
        inbox.messages.iter().for_each(|message| state.accept_message(message.publisher, message.values));
        let error_per_bound = (RESIDUAL_PER_BOUND * gain).max(MIN_ERROR_PER_BOUND);
        let silence_bound = SILENCE_FRACTION * inbox.threshold / error_per_bound;
        state.rows.relax_rows(silence_bound);
        let bound = state.rows.get_bound();
        // Withholding changes below the contraction cannot stall the iteration. 1 / gain is a proven lower bound on that.
        let min_change = 0.9 * if inbox.attempt_index < 2 { self.plan.contraction } else { 1.0 / gain };
        Ok(Progress {
            value: state.rows.get_own_iterates().iter().map(|iterate| iterate.value).collect(),
            distance: error_per_bound * bound,
            messages: Some(state.build_messages(min_change, bound <= silence_bound)),
        })
    }

    /// The terms are the device's right-hand side and the products of its own columns.
    fn list_terms(
        &self,
        context: &Context<'_>,
        candidate: &Candidate<'_>,
    ) -> Result<Vec<(NodeId, Vec<f64>)>, StageError> {
        let (system, mut terms) = (&*self.system, BTreeMap::new());
        let elements = system.read_device_terms(context, candidate.member)?;
        let columns = system.get_device_rows(candidate.member.node).iter().zip(candidate.value).zip(elements);
        for ((column, value), element) in columns {
            let rows = system.get_coupled_rows(*column).iter().chain([column]);
            let products = rows.map(|row| (*row, -system.get_entry(*row, *column) * value));
            for (row, term) in products.chain([(*column, element.value)]) {
                let node = system.get_row_device(row);
                let sums = terms.entry(node).or_insert_with(|| vec![0.0; self.get_device_dimension(node)]);
                sums[system.get_device_rows(node).partition_point(|other| *other < row)] +=
                    term / system.get_entry(row, row);
            }
        }
        Ok(terms.into_iter().collect())
    }

    fn check(&self, context: &Context<'_>, candidate: &Candidate<'_>) -> Result<Residual, StageError> {
        let elements = self.system.read_device_terms(context, candidate.member)?;
        let rows = self.system.get_device_rows(candidate.member.node).iter();
        let inputs = elements.iter().zip(rows.map(|row| self.system.get_entry(*row, *row)));
        let answer = self.get_answer(candidate.member, candidate.value)?;
        let maximums = vec![
            0.0,
            get_max_magnitude(inputs.clone().map(|(element, diagonal)| element.absolute_error / diagonal)),
            get_max_magnitude(inputs.map(|(element, diagonal)| element.value / diagonal)),
            get_max_magnitude(candidate.value.iter().copied()),
            get_max_magnitude(answer.iter().copied()),
            // A missing commit counts as zeros, which say nothing about the floor.
            answer.iter().filter(|value| **value != 0.0).map(|value| -value.abs()).fold(f64::MIN, f64::max),
        ];
        Ok(Residual { sums: Vec::new(), maximums })
    }

    fn get_error_bound(&self, _context: &Context<'_>, total: &Residual) -> f64 {
        let Some(largest) = Maximums::from_total(total) else { return f64::INFINITY };
        let rounding_errors = self.system.get_rows().map(|row| {
            let weights =
                self.system.get_entries(row).map(|(_, entry)| entry / self.system.get_entry(row, row));
            let magnitude = largest.input + weights.map(f64::abs).sum::<f64>() * largest.value;
            (self.system.get_coupled_rows(row).len() + 4) as f64 * f64::EPSILON * magnitude
        });
        self.plan.residual_gain
            * (largest.residual + largest.input_error + get_max_magnitude(rounding_errors))
    }

    fn get_answer(&self, member: &Member<'_>, value: &[f64]) -> Result<Vec<f64>, StageError> {
        let rows = self.system.get_device_rows(member.node).iter().zip(value);
        Ok(rows.filter(|(row, _)| self.system.is_answer_row(**row)).map(|(_, value)| *value).collect())
    }
}
