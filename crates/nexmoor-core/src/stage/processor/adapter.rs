//! Drives a [`Processor`] as an [`Algorithm`]: iterate, freeze, check, and repeat while the check fails.
//!
//! An answer always comes from the values that the last check read, never from a device's live state.

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use super::attempt::Attempt;
use super::coupled::ZoneSums;
use super::forecast::{Forecast, compute_forecast};
use super::runner::{Commit, MAX_ERROR_BYTES, Runner};
use super::summary::{Tally, Verdict, get_magnitudes};
use super::{Candidate, Processor, Scope};
use crate::crypto::Digest;
use crate::manifest::{Policy, StageSpec};
use crate::stage::{
    Algorithm, Bounded, Context, Estimate, Iteration, IterationStart, MAGNITUDE_FLOOR, Member, Payload,
    PayloadValue, Query, ROUNDING_LIMIT, Reduction, SettingError, Settings, StageError, Step,
};
use crate::{Mesh, NodeId, Reason, ZoneId};

/// A stage that another one reads aims this far below the tolerance, since the reader may amplify its error.
const UPSTREAM_MARGIN: f64 = 1e-4;
/// The largest magnitude of a coupled value. Sums and products of such values stay finite.
const MAX_COUPLED_MAGNITUDE: f64 = 1e150;
/// An attempt whose error bound is above this fraction of the previous one has made no progress.
const STAGNATION_RATIO: f64 = 0.9;
/// An error of a coupled unit is the processor's, not a corrupt host's, once the unit has moved this often.
const CONFIRMING_MOVE_COUNT: u8 = 2;

/// Returns the relative error at which an iteration of the stage `spec` ends by default.
pub fn compute_target_error(mesh: &Mesh, spec: &StageSpec) -> f64 {
    let workflow = &mesh.get_manifest().workflow;
    workflow.policy.tolerance * if workflow.has_downstream(spec) { UPSTREAM_MARGIN } else { 1.0 }
}

pub(super) fn read_target_error(settings: &mut Settings<'_>) -> Result<f64, SettingError> {
    let (mesh, spec) = (settings.get_mesh(), settings.get_spec());
    let target_error = settings.get_number_in("target_error", 0.0..=mesh.get_policy().tolerance)?;
    Ok(target_error.unwrap_or_else(|| compute_target_error(mesh, spec)))
}

/// The stage's result.
pub(super) struct Conclusion {
    pub absolute_error: f64,
    /// The largest magnitude of any device's answer.
    pub largest: f64,
    /// Exceeds the target, by the factor that the error has yet to fall, if the attempts ended before they reached it.
    relative_error: f64,
    candidate: Vec<f64>,
    total_answer: Option<Vec<f64>>,
}

crate::impl_payload_value!(Conclusion { absolute_error, largest, relative_error, candidate, total_answer });

impl Conclusion {
    fn build_estimate(&self, policy: &Policy, values: &[f64], method: &'static str) -> Estimate {
        let Self { absolute_error, largest, .. } = *self;
        let elements: Vec<_> = values.iter().map(|value| Bounded { value: *value, absolute_error }).collect();
        let mut estimate = Estimate::from_elements_with_tolerance(
            &elements,
            largest - absolute_error,
            policy.tolerance,
            method,
        );
        // An element that is certainly not 0 lacks digits only because the iteration has ended, so it gets no floor.
        if !policy.has_legacy_numerics() && absolute_error > ROUNDING_LIMIT * largest {
            let nonzero = elements.iter().filter(|element| element.value.abs() > absolute_error);
            let errors = nonzero.map(|element| element.compute_relative_error(0.0));
            estimate.relative_error = errors.fold(estimate.relative_error, f64::max);
        }
        estimate
    }
}

/// The outcome of a check that covered one whole candidate.
pub(super) struct Check {
    pub conclusion: Conclusion,
    /// Whether the candidate settles, and misses the target only at an element close to 0.
    is_acceptable: bool,
}

fn get_device_name<'a>(context: &Context<'a>, node: NodeId) -> &'a str {
    context.mesh.get_manifest().devices.get(node.to_index()).map_or("?", |device| &device.name)
}

fn build_device_error(context: &Context<'_>, node: NodeId, message: &[u8]) -> StageError {
    let (name, message) = (get_device_name(context, node), String::from_utf8_lossy(message));
    StageError::new(Reason::ProcessorError, format!("device {name} reports: {message}"))
}

/// A device that is neither excluded nor suspended, with its commit if that is well formed.
type Participant<'a> = (&'a Member<'a>, Option<Commit>);

pub(super) struct Adapter<P> {
    pub processor: Arc<P>,
    pub target_error: f64,
}

impl<P: Processor> Adapter<P> {
    fn read_participants<'a>(
        &self,
        context: &Context<'_>,
        members: &'a [Member<'a>],
        commits: &[Option<&Payload>],
    ) -> Result<Vec<Participant<'a>>, StageError> {
        let is_active = |(_, member): &(usize, &Member<'_>)| !context.inactive.contains(&member.node);
        let participants = members.iter().enumerate().filter(is_active).map(|(index, member)| {
            let payload = commits.get(index).copied().flatten();
            let commit = payload.and_then(|payload| Commit::from_payload(payload).ok());
            if let Some(Commit { error: Some(error), .. }) = &commit {
                return Err(build_device_error(context, member.node, error));
            }
            Ok((member, commit.filter(|commit| commit.value.len() == self.processor.get_dimension())))
        });
        participants.collect()
    }

    pub fn check_device(
        &self,
        context: &Context<'_>,
        candidate: &Candidate<'_>,
        verdict: &mut Verdict,
    ) -> Result<(), StageError> {
        let answer = self.processor.get_answer(candidate.member, candidate.value)?;
        let magnitudes = (P::SCOPE != Scope::Coupled || !answer.is_empty())
            .then(|| get_magnitudes(&answer))
            .transpose()?;
        verdict.add_term(&self.processor.check(context, candidate)?, magnitudes.as_slice().as_flattened())
    }

    /// Checks a cell's snapshots. Its detail holds them, so that each device answers with the checked one.
    fn check_snapshots(
        &self,
        context: &Context<'_>,
        cell: ZoneId,
        participants: &[Participant<'_>],
    ) -> Result<Reduction, StageError> {
        let dimension = self.processor.get_dimension();
        let values: BTreeMap<NodeId, &[f64]> = participants
            .iter()
            .filter_map(|(member, commit)| Some((member.node, commit.as_ref()?.value.as_slice())))
            .collect();
        let mut verdict = Verdict::default();
        let mut borders = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (member, commit) in participants {
            let nodes = self.processor.list_peers(context, member.node);
            let is_complete = |commit: &&Commit| commit.neighbor_values.len() == nodes.len() * dimension;
            let Some(commit) = commit.as_ref().filter(is_complete) else {
                verdict.unchecked.get_or_insert(member.node.0);
                continue;
            };
            let mut neighbors = Vec::new();
            for (node, copy) in nodes.into_iter().zip(commit.neighbor_values.chunks(dimension.max(1))) {
                neighbors.push((node, values.get(&node).copied().unwrap_or(copy)));
                let other_cell = context.mesh.get_cell(node);
                if other_cell != cell {
                    let border = borders.entry([cell.min(other_cell), cell.max(other_cell)]).or_default();
                    border.insert((member.node, node), commit.value.as_slice());
                    border.insert((node, member.node), copy);
                }
            }
            let candidate = Candidate { member, value: &commit.value, neighbors: &neighbors };
            self.check_device(context, &candidate, &mut verdict)?;
        }
        for ([first, second], ends) in borders {
            verdict.borders.push((first.0, second.0, Digest::compute("border", &ends).0.into()));
        }
        let snapshots: Vec<_> = values.into_iter().map(|(node, value)| (node.0, value.to_vec())).collect();
        Ok(Reduction { upward: verdict.to_payload(), detail: Some(snapshots.to_payload()) })
    }

    /// Adds up the terms of a cell's commits. A device without a valid one counts with zeros, and fails the check.
    fn check_terms(
        &self,
        context: &Context<'_>,
        cell: ZoneId,
        members: &[Member<'_>],
        commits: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        let (mut verdict, mut sums, mut values) =
            (Verdict::default(), ZoneSums::new(&*self.processor, context), Vec::new());
        for (index, member) in members.iter().enumerate() {
            let dimension = self.processor.get_device_dimension(member.node);
            let commit = commits.get(index).and_then(|payload| Commit::from_payload((*payload)?).ok());
            if let Some(error) = commit.as_ref().and_then(|commit| commit.error.as_ref()) {
                sums.summary.error.get_or_insert_with(|| {
                    (member.node.0, error.iter().copied().take(MAX_ERROR_BYTES).collect())
                });
            }
            let commit = commit.filter(|Commit { value, error, .. }| {
                error.is_none()
                    && value.len() == dimension
                    && value.iter().all(|element| element.abs() <= MAX_COUPLED_MAGNITUDE)
            });
            sums.summary.is_timed_out |= commit.as_ref().is_some_and(|commit| !commit.is_converged());
            sums.summary.is_stopped |= commit.as_ref().is_some_and(Commit::is_stopped);
            sums.summary.missing.extend((commit.is_none() && dimension > 0).then_some(member.node.0));
            let value = commit.map_or_else(|| vec![0.0; dimension], |commit| commit.value);
            let candidate = Candidate { member, value: &value, neighbors: &[] };
            self.check_device(context, &candidate, &mut verdict)?;
            for (node, term) in self.processor.list_terms(context, &candidate)? {
                sums.add_term(node, &term)?;
            }
            values.push((member.node.0, value));
        }
        verdict.set_sums(sums.into_summary(cell))?;
        Ok(Reduction { upward: verdict.to_payload(), detail: Some(values.to_payload()) })
    }

    /// Fails unless the check covered one whole candidate.
    pub fn conclude_check(
        &self,
        context: &Context<'_>,
        attempt: &Attempt,
        verdict: &Verdict,
    ) -> Result<Check, StageError> {
        let incomplete = |message| Err(StageError::new(Reason::NotConverged, message));
        if let Some(node) = verdict.unchecked.map(NodeId) {
            return incomplete(format!(
                "the check lacks a snapshot at device {}",
                get_device_name(context, node)
            ));
        }
        if let Some((first, second, _)) = verdict.borders.first() {
            return incomplete(format!("cells {first} and {second} checked different values"));
        }
        let absolute_error = self.processor.get_error_bound(context, &verdict.residual);
        if absolute_error.is_nan() || absolute_error < 0.0 {
            return Err(format!("the error bound is {absolute_error}; expected at least 0").as_str().into());
        }
        let absolute_error = absolute_error.min(f64::MAX);
        let total_answer = self.processor.get_total_answer(&verdict.residual);
        let [largest, negated_smallest, negated_nonzero] = match &total_answer {
            Some(answer) => get_magnitudes(answer)?,
            None => verdict.magnitudes.as_slice().try_into().map_err(|_| "no device was checked")?,
        };
        let is_exact = largest == 0.0 && self.processor.is_zero_exact(&attempt.candidate, &verdict.residual);
        let absolute_error = if is_exact { 0.0 } else { absolute_error };
        let (policy, smallest) =
            (context.mesh.get_policy(), Bounded { value: negated_smallest, absolute_error });
        let floored_error =
            smallest.compute_relative_error(MAGNITUDE_FLOOR * (largest - absolute_error).max(0.0));
        // An element that is exactly 0, as under a lasso, has no relative bound after any number of iterations.
        let smallest = Bounded { value: negated_nonzero.max(-largest), ..smallest };
        let excess = smallest.compute_error_excess(largest, policy.tolerance);
        let relative_error = match excess > 1.0 && !policy.has_legacy_numerics() {
            true => floored_error.max(excess * self.target_error).min(f64::MAX),
            false => floored_error,
        };
        let conclusion = Conclusion {
            absolute_error,
            largest,
            relative_error,
            candidate: attempt.candidate.clone(),
            total_answer,
        };
        let is_acceptable = floored_error <= self.target_error
            && conclusion.build_estimate(policy, &[smallest.value], "").relative_error <= policy.tolerance;
        Ok(Check { conclusion, is_acceptable })
    }

    /// Returns whether the error bound of `check` is hardly smaller than that of the previous attempt.
    fn is_stagnant(&self, context: &Context<'_>, attempt: &Attempt, check: &Check) -> bool {
        attempt.last_check.as_ref().is_some_and(|total| {
            check.conclusion.absolute_error
                > STAGNATION_RATIO * self.processor.get_error_bound(context, total)
        })
    }
}

fn find_snapshot(cell_result: &Payload, node: NodeId) -> Option<Vec<f64>> {
    let snapshots = Vec::<(u32, Vec<f64>)>::from_payload(cell_result).ok()?;
    snapshots.into_iter().find_map(|(index, value)| (index == node.0).then_some(value))
}

impl<P: Processor> Algorithm for Adapter<P> {
    fn is_verifiable(&self) -> bool {
        self.processor.is_verifiable()
    }

    fn has_iterations(&self) -> bool {
        true
    }

    fn forecast_iterations(&self, mesh: &Mesh, spec: &StageSpec) -> Result<Option<Forecast>, StageError> {
        if P::SCOPE == Scope::Coupled {
            return Err("the planner does not run a processor with Scope::Coupled".into());
        } else if !spec.upstream.is_empty() {
            return Err("the values of its upstream stages are unknown when planning".into());
        }
        compute_forecast(self, mesh).map(Some)
    }

    fn begin(&self, context: &Context<'_>, _survey: Option<&Payload>) -> Result<Step, StageError> {
        Ok(Attempt::new(context.mesh, &*self.processor, self.target_error).into_step(P::SCOPE, Vec::new()))
    }

    fn reduce_cell(
        &self,
        context: &Context<'_>,
        query: &Query,
        cell: ZoneId,
        members: &[Member<'_>],
        commits: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        if P::SCOPE == Scope::Coupled {
            return self.check_terms(context, cell, members, commits);
        }
        let attempt = Attempt::from_payload(&query.data)?;
        let participants = self.read_participants(context, members, commits)?;
        let upward = if !attempt.schedule.is_checking {
            let tallies = participants.iter().map(|(member, commit)| match commit {
                Some(commit) => Tally {
                    is_timed_out: !commit.is_converged(),
                    is_stopped: commit.is_stopped(),
                    value_count: 1,
                    missing: Vec::new(),
                    median: if P::SCOPE == Scope::Common { commit.value.clone() } else { Vec::new() },
                },
                None => Tally { is_timed_out: true, missing: vec![member.node.0], ..Tally::default() },
            });
            Tally::merge(&tallies.collect::<Vec<_>>()).to_payload()
        } else if P::SCOPE == Scope::Common {
            let mut verdict = Verdict::default();
            for (member, _) in participants {
                let candidate = Candidate { member, value: &attempt.candidate, neighbors: &[] };
                self.check_device(context, &candidate, &mut verdict)?;
            }
            verdict.to_payload()
        } else {
            return self.check_snapshots(context, cell, &participants);
        };
        Ok(Reduction { upward, detail: None })
    }

    fn reduce_zone(
        &self,
        context: &Context<'_>,
        query: &Query,
        zone: ZoneId,
        children: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        let children = children.iter().flatten().copied();
        if P::SCOPE != Scope::Coupled && !Attempt::from_payload(&query.data)?.schedule.is_checking {
            let tallies = children.map(Tally::from_payload).collect::<Result<Vec<_>, _>>()?;
            return Ok(Reduction { upward: Tally::merge(&tallies).to_payload(), detail: None });
        }
        let (mut verdict, mut sums) = (Verdict::default(), ZoneSums::new(&*self.processor, context));
        for (child, payload) in context.mesh.get_zone(zone).children.iter().zip(children) {
            let mut part = Verdict::from_payload(payload)?;
            part.sums.take().map(|summary| sums.add_child(*child, summary)).transpose()?;
            verdict.add_zone(part)?;
        }
        if P::SCOPE == Scope::Coupled {
            verdict.set_sums(sums.into_summary(zone))?;
        }
        Ok(Reduction {
            upward: verdict.to_payload(),
            detail: (P::SCOPE != Scope::Common).then(Payload::default),
        })
    }

    fn finish(&self, context: &Context<'_>, query: &Query, total: Payload) -> Result<Step, StageError> {
        let mut attempt = Attempt::from_payload(&query.data)?;
        let mut plan = query.iteration.clone().ok_or("the query has no iteration")?;
        if P::SCOPE != Scope::Coupled && !attempt.schedule.is_checking {
            let Tally { is_timed_out, is_stopped, median, missing, .. } = Tally::from_payload(&total)?;
            if is_stopped {
                attempt.end_attempts();
            }
            missing.into_iter().for_each(|unit| plan.move_unit(unit));
            attempt.schedule.is_checking = true;
            attempt.schedule.is_timed_out = is_timed_out;
            attempt.candidate = median;
            if P::SCOPE == Scope::Common {
                // If no device committed, the zero vector is as valid a candidate as any.
                attempt.candidate.resize(self.processor.get_dimension(), 0.0);
            }
            return Ok(attempt.into_step(P::SCOPE, plan.moves));
        }
        let verdict = Verdict::from_payload(&total)?;
        let build_result = |check: Check| Step::Done(check.conclusion.to_payload());
        let mut check = self.conclude_check(context, &attempt, &verdict);
        let excess = match &check {
            Ok(check)
                if check.conclusion.relative_error > self.target_error
                    && !(check.is_acceptable && self.is_stagnant(context, &attempt, check)) =>
            {
                check.conclusion.relative_error / self.target_error
            }
            Err(error) if error.reason == Reason::NotConverged => 1.0,
            _ => return check.map(build_result),
        };
        if let Some((unit, message)) = verdict.sums.as_ref().and_then(|sums| sums.error.as_ref()) {
            check = Err(build_device_error(context, NodeId(*unit), message));
            if plan.get_move_count(*unit) >= CONFIRMING_MOVE_COUNT {
                return check.map(build_result);
            }
        }
        if P::SCOPE == Scope::Common
            && usize::from(attempt.schedule.index) + 1 < Step::MAX_SWEEP_COUNT / 2
            && let Some(next) = self.processor.find_next_candidate(
                context,
                &attempt.candidate,
                &verdict.residual,
                self.target_error,
            )
        {
            return Ok(attempt.into_next_check(next, verdict.residual).into_step(P::SCOPE, plan.moves));
        }
        // An exact value of 0 settles only on exactly 0, which an iteration from another value never reaches.
        if P::SCOPE == Scope::Common
            && attempt.schedule.index == 0
            && attempt.candidate.iter().any(|element| *element != 0.0)
            && let Ok(Check { conclusion, .. }) = &check
            && conclusion.absolute_error >= conclusion.largest
        {
            let mut step = attempt.into_zero_check(verdict.residual).into_step(P::SCOPE, plan.moves);
            // The iterate's conclusion follows the attempt. It is the result if 0 fails and no time is left.
            if let Step::Sweep(query) = &mut step {
                conclusion.write_to(&mut query.data);
            }
            return Ok(step);
        }
        if let Some(sums) = &verdict.sums {
            attempt.schedule.is_timed_out = sums.is_timed_out;
            if sums.is_stopped {
                attempt.end_attempts();
            }
            let excess_at_largest = check.as_ref().map_or(excess, |Check { conclusion, .. }| {
                excess.min(conclusion.absolute_error / (self.target_error * conclusion.largest))
            });
            sums.move_failed_units(
                &mut plan,
                excess,
                excess_at_largest,
                attempt.last_check.as_ref(),
                |node| self.processor.list_peers(context, node),
            );
        }
        let total = match attempt.is_zero_check() {
            true => attempt.last_check.clone(),
            false => (check.is_ok() || P::SCOPE == Scope::Coupled).then_some(verdict.residual),
        };
        // An excess that moved a unit says nothing about the threshold.
        match attempt
            .get_next(
                context.mesh,
                P::SCOPE,
                if query.iteration.as_ref() == Some(&plan) { excess } else { 1.0 },
                total,
            )
            .filter(|next| next.schedule.index < self.processor.get_max_attempt_count())
        {
            Some(attempt) => Ok(attempt.into_step(P::SCOPE, plan.moves)),
            None => match <(Attempt, Conclusion)>::from_payload(&query.data) {
                Ok((_, conclusion)) => Ok(Step::Done(conclusion.to_payload())),
                Err(_) => check.map(build_result),
            },
        }
    }

    fn evaluate(
        &self,
        context: &Context<'_>,
        result: &Payload,
        cell_result: &Payload,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        let conclusion = Conclusion::from_payload(result)?;
        let values = match (&conclusion.total_answer, P::SCOPE) {
            (Some(answer), _) => answer.clone(),
            (None, Scope::Common) => self.processor.get_answer(member, &conclusion.candidate)?,
            (None, _) => {
                let value = find_snapshot(cell_result, member.node).ok_or_else(|| {
                    StageError::new(
                        Reason::NotCounted,
                        "an excluded or suspended device has no value in this stage",
                    )
                })?;
                self.processor.get_answer(member, &value)?
            }
        };
        Ok(conclusion.build_estimate(context.mesh.get_policy(), &values, self.processor.get_method()))
    }

    fn start_iteration(
        &self,
        context: &Context<'_>,
        start: &IterationStart<'_>,
    ) -> Result<Box<dyn Iteration>, StageError> {
        Ok(Box::new(Runner::new(self.processor.clone(), context, start)?))
    }
}
