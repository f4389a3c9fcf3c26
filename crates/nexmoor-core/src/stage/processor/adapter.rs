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
use super::runner::{Commit, Runner};
use super::summary::{Tally, Verdict, get_magnitudes};
use super::{Candidate, Processor, Scope};
use crate::crypto::Digest;
use crate::manifest::StageSpec;
use crate::stage::{
    Algorithm, Bounded, Context, Estimate, Iteration, IterationStart, Member, Payload, PayloadValue, Query,
    Reduction, SettingError, Settings, StageError, Step,
};
use crate::{Mesh, NodeId, Reason, ZoneId};

/// A stage that another one reads aims this far below the tolerance, since the reader may amplify its error.
const UPSTREAM_MARGIN: f64 = 1e-4;
/// The largest magnitude of a coupled value. Sums and products of such values stay finite.
const MAX_COUPLED_MAGNITUDE: f64 = 1e150;

pub(super) fn read_target_error(settings: &mut Settings<'_>) -> Result<f64, SettingError> {
    let (workflow, name) = (&settings.get_mesh().get_manifest().workflow, &settings.get_spec().name);
    let mut upstream = workflow.stages.iter().flat_map(|stage| &stage.upstream);
    let is_read = upstream.any(|index| workflow.stages[usize::from(*index)].name == *name);
    let tolerance = workflow.policy.tolerance;
    let default = if is_read { tolerance * UPSTREAM_MARGIN } else { tolerance };
    Ok(settings.get_number_in("target_error", 0.0..=tolerance)?.unwrap_or(default))
}

/// The stage's result.
pub(super) struct Conclusion {
    pub absolute_error: f64,
    /// The largest magnitude of any device's answer.
    pub largest: f64,
    /// The largest relative error of any device's answer. It exceeds the target if the attempts ran out of time.
    relative_error: f64,
    candidate: Vec<f64>,
    total_answer: Option<Vec<f64>>,
}

crate::impl_payload_value!(Conclusion { absolute_error, largest, relative_error, candidate, total_answer });

impl Conclusion {
    fn build_estimate(&self, values: &[f64], method: &'static str) -> Estimate {
        let Self { absolute_error, largest, .. } = *self;
        let elements: Vec<_> = values.iter().map(|value| Bounded { value: *value, absolute_error }).collect();
        Estimate::from_local_elements(&elements, largest - absolute_error, method)
    }
}

fn get_device_name<'a>(context: &Context<'a>, node: NodeId) -> &'a str {
    context.mesh.get_manifest().devices.get(node.to_index()).map_or("?", |device| &device.name)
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
                let (name, error) = (get_device_name(context, member.node), String::from_utf8_lossy(error));
                return Err(StageError::new(
                    Reason::ProcessorError,
                    format!("device {name} reports: {error}"),
                ));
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
            let commit = commit.filter(|Commit { value, .. }| {
                value.len() == dimension && value.iter().all(|element| element.abs() <= MAX_COUPLED_MAGNITUDE)
            });
            sums.summary.is_timed_out |= commit.as_ref().is_some_and(|commit| !commit.is_converged);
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

    /// Returns the stage's result and its largest relative error, if the check covered one whole candidate.
    pub fn conclude_check(
        &self,
        context: &Context<'_>,
        attempt: &Attempt,
        verdict: &Verdict,
    ) -> Result<(Payload, f64), StageError> {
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
        let [largest, negated_smallest] = match &total_answer {
            Some(answer) => get_magnitudes(answer)?,
            None => verdict.magnitudes.as_slice().try_into().map_err(|_| "no device was checked")?,
        };
        let mut conclusion = Conclusion {
            absolute_error,
            largest,
            relative_error: 0.0,
            candidate: attempt.candidate.clone(),
            total_answer,
        };
        conclusion.relative_error =
            conclusion.build_estimate(&[negated_smallest], "").relative_error.min(f64::MAX);
        Ok((conclusion.to_payload(), conclusion.relative_error))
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
                    is_timed_out: !commit.is_converged,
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
            let Tally { is_timed_out, median, missing, .. } = Tally::from_payload(&total)?;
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
        let conclusion = self.conclude_check(context, &attempt, &verdict);
        let excess = match &conclusion {
            Ok((_, relative_error)) if *relative_error > self.target_error => {
                relative_error / self.target_error
            }
            Err(error) if error.reason == Reason::NotConverged => 1.0,
            _ => return conclusion.map(|(result, _)| Step::Done(result)),
        };
        if let Some(sums) = &verdict.sums {
            attempt.schedule.is_timed_out = sums.is_timed_out;
            sums.move_failed_units(&mut plan, excess, attempt.last_check.as_ref(), |node| {
                self.processor.list_peers(context, node)
            });
        }
        let total = (conclusion.is_ok() || P::SCOPE == Scope::Coupled).then_some(verdict.residual);
        // An excess that moved a unit says nothing about the threshold.
        match attempt
            .get_next(context.mesh, if query.iteration.as_ref() == Some(&plan) { excess } else { 1.0 }, total)
            .filter(|next| next.schedule.index < self.processor.get_max_attempt_count())
        {
            Some(attempt) => Ok(attempt.into_step(P::SCOPE, plan.moves)),
            None => conclusion.map(|(result, _)| Step::Done(result)),
        }
    }

    fn evaluate(
        &self,
        _context: &Context<'_>,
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
        Ok(conclusion.build_estimate(&values, self.processor.get_method()))
    }

    fn start_iteration(
        &self,
        context: &Context<'_>,
        start: &IterationStart<'_>,
    ) -> Result<Box<dyn Iteration>, StageError> {
        Ok(Box::new(Runner::new(self.processor.clone(), context, start)?))
    }
}
