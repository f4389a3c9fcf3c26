//! Watches the values that a device's iterations act on: for each publisher and tag, versions never decrease,
//! and one iteration never gets the same version as new twice.
//!
//! A monitor outlives the agents of its device, so the check also holds across rounds and restarts. Each round has
//! its own tags, so only an honest publisher is held to that. A version starts with its round, but the rest of it
//! must not decrease either, whatever happens to the publisher's disk and clock. A binding round's iteration goes on
//! beside those of later rounds, so the binding rounds form one such sequence and the other rounds another.
//! Only a binding round may go on like that, so no value of another round may follow one of a later binding round.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use nexmoor_core::metering::{Work, record_work};
use nexmoor_core::stage::{
    Algorithm, Context, Estimate, Iteration, IterationStart, Member, Payload, Query, Reduction, Sample,
    StageError, Step, Update,
};
use nexmoor_core::{NodeId, Round, Version, ZoneId};

/// A stage's index, and whether the round is binding.
type Sequence = (usize, bool);
/// The sequence, the subscribing unit, the publishing unit and its host.
type Subscription = (Sequence, u32, u32, NodeId);

struct Violation {
    publisher: NodeId,
    /// Whether the two versions went to one iteration.
    is_same_iteration: bool,
    message: String,
}

/// One update of one unit of an iteration.
#[derive(Clone, Debug, PartialEq, serde::Serialize)]
pub struct IterateSample {
    /// The index of the stage in the workflow.
    pub stage_index: usize,
    /// Whether the round is binding.
    pub is_binding: bool,
    /// The unit, which is the index of a device or of a zone.
    pub unit: u32,
    /// The unit's updates in this round so far, this one included.
    pub count: u32,
    /// The largest change of an element in this update, which is the residual of the fixed-point equation. The first
    /// update has none.
    pub residual: Option<f64>,
    /// The unit's values after the update.
    pub values: Vec<f64>,
}

#[derive(Default)]
struct Observations {
    iterates: Vec<IterateSample>,
    versions: HashMap<Subscription, ((Round, Version), u64)>,
    iteration_count: u64,
    sample_count: u64,
    violations: Vec<Violation>,
}

/// The version check of one device.
#[derive(Clone, Default)]
pub struct VersionMonitor(Arc<Mutex<Observations>>);

impl VersionMonitor {
    /// Returns `stages` with every iteration reporting to this monitor. With `traces_iterations`, it records each update.
    pub fn wrap_stages(
        &self,
        stages: &[Arc<dyn Algorithm>],
        traces_iterations: bool,
    ) -> Arc<[Arc<dyn Algorithm>]> {
        let wrap_stage = |(stage_index, inner): (usize, &Arc<dyn Algorithm>)| -> Arc<dyn Algorithm> {
            Arc::new(MonitoredAlgorithm {
                inner: inner.clone(),
                stage_index,
                monitor: self.clone(),
                traces_iterations,
            })
        };
        stages.iter().enumerate().map(wrap_stage).collect()
    }

    /// Returns the violations since the previous call.
    pub fn take_violations(&self, is_corrupt: impl Fn(NodeId) -> bool) -> Vec<String> {
        let violations = std::mem::take(&mut self.lock_observations().violations).into_iter();
        violations
            .filter(|violation| violation.is_same_iteration || !is_corrupt(violation.publisher))
            .map(|violation| violation.message)
            .collect()
    }

    /// Returns the updates since the previous call.
    pub fn take_iterates(&self) -> Vec<IterateSample> {
        std::mem::take(&mut self.lock_observations().iterates)
    }

    /// Returns the number of new values that were checked.
    pub fn get_sample_count(&self) -> u64 {
        self.lock_observations().sample_count
    }

    fn lock_observations(&self) -> MutexGuard<'_, Observations> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn check_samples(
        &self,
        sequence @ (stage_index, is_binding): Sequence,
        unit: u32,
        serial: u64,
        samples: &[Sample<'_>],
    ) {
        let mut observations = self.lock_observations();
        for Sample { peer, publisher, version, is_new, .. } in samples {
            observations.sample_count += u64::from(*is_new);
            let used = observations.versions.insert((sequence, unit, *peer, *publisher), (*version, serial));
            let is_violation = |(used, used_serial): &((Round, Version), u64)| {
                version < used || version.1 < used.1 || (version == used && *is_new && *used_serial == serial)
            };
            let later_binding = (observations.versions.get(&((stage_index, true), unit, *peer, *publisher)))
                .filter(|((round, _), _)| !is_binding && *round > version.0);
            if let Some((used, used_serial)) = used.filter(is_violation).or(later_binding.copied()) {
                observations.violations.push(Violation {
                    publisher: *publisher,
                    is_same_iteration: used_serial == serial,

                    message: format!(
                        "unit {unit} of stage {stage_index} got {version:?} of unit {peer} at node {} after {used:?}",
                        publisher.0
                    ),
                });
            }
        }
    }
}

/// An estimate of a processor's floating-point operations for each real that it reads. Work that is not linear in
/// the input is recorded by the processor itself.
const OPERATIONS_PER_REAL: usize = 25;
/// The reals of one device: its input and upstream values.
const REALS_PER_MEMBER: usize = 8;

/// Records the arithmetic of one call that reads `member_count` members and `payloads`.
fn record_arithmetic<'a>(member_count: usize, payloads: impl IntoIterator<Item = &'a Payload>) {
    let byte_count: usize = payloads.into_iter().map(Payload::get_byte_count).sum();
    record_work(
        Work::FloatOperation,
        OPERATIONS_PER_REAL * (REALS_PER_MEMBER * member_count + byte_count.div_ceil(8)),
    );
}

/// Reports a stage's iterations to the monitor, and its arithmetic to the CPU model.
struct MonitoredAlgorithm {
    inner: Arc<dyn Algorithm>,
    stage_index: usize,
    monitor: VersionMonitor,
    traces_iterations: bool,
}

impl Algorithm for MonitoredAlgorithm {
    fn get_wrapped(&self) -> Option<&dyn Algorithm> {
        Some(&*self.inner)
    }

    fn begin(&self, context: &Context<'_>, survey: Option<&Payload>) -> Result<Step, StageError> {
        record_arithmetic(0, survey);
        self.inner.begin(context, survey)
    }

    fn reduce_cell(
        &self,
        context: &Context<'_>,
        query: &Query,
        cell: ZoneId,
        members: &[Member<'_>],
        commits: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        record_arithmetic(members.len(), commits.iter().flatten().copied());
        self.inner.reduce_cell(context, query, cell, members, commits)
    }

    fn reduce_zone(
        &self,
        context: &Context<'_>,
        query: &Query,
        zone: ZoneId,
        children: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        record_arithmetic(0, children.iter().flatten().copied());
        self.inner.reduce_zone(context, query, zone, children)
    }

    fn finish(&self, context: &Context<'_>, query: &Query, total: Payload) -> Result<Step, StageError> {
        record_arithmetic(0, [&total]);
        self.inner.finish(context, query, total)
    }

    fn evaluate_cell(
        &self,
        context: &Context<'_>,
        result: &Payload,
        cell: ZoneId,
        details: &[&Payload],
    ) -> Result<Payload, StageError> {
        record_arithmetic(0, details.iter().copied());
        self.inner.evaluate_cell(context, result, cell, details)
    }

    fn evaluate(
        &self,
        context: &Context<'_>,
        result: &Payload,
        cell_result: &Payload,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        record_arithmetic(1, [result, cell_result]);
        self.inner.evaluate(context, result, cell_result, member)
    }

    fn prepare_unit(
        &self,
        context: &Context<'_>,
        query: &Query,
        shard: ZoneId,
        members: &[Member<'_>],
    ) -> Result<Payload, StageError> {
        record_arithmetic(members.len(), []);
        self.inner.prepare_unit(context, query, shard, members)
    }

    fn start_iteration(
        &self,
        context: &Context<'_>,
        start: &IterationStart<'_>,
    ) -> Result<Box<dyn Iteration>, StageError> {
        let inner = self.inner.start_iteration(context, start)?;
        let mut observations = self.monitor.lock_observations();
        observations.iteration_count += 1;
        Ok(Box::new(MonitoredIteration {
            serial: observations.iteration_count,
            inner,
            stage_index: self.stage_index,
            is_binding: start.is_binding,
            unit: start.unit,
            traced_count: self.traces_iterations.then_some(0),
            monitor: self.monitor.clone(),
        }))
    }
}

struct MonitoredIteration {
    inner: Box<dyn Iteration>,
    stage_index: usize,
    is_binding: bool,
    unit: u32,
    serial: u64,
    /// The number of updates, if they are traced.
    traced_count: Option<u32>,
    monitor: VersionMonitor,
}

#[deny(clippy::missing_trait_methods)]
impl Iteration for MonitoredIteration {
    fn get_peers(&self) -> Vec<u32> {
        self.inner.get_peers()
    }

    fn update(&mut self, query: &Query, samples: &[Sample<'_>]) -> Result<Update, StageError> {
        self.monitor.check_samples((self.stage_index, self.is_binding), self.unit, self.serial, samples);
        record_arithmetic(1, samples.iter().map(|sample| sample.value));
        let Some(count) = &mut self.traced_count else { return self.inner.update(query, samples) };
        let previous = self.inner.get_iterate().to_vec();
        let (update, values) = (self.inner.update(query, samples), self.inner.get_iterate().to_vec());
        let changes = values.iter().zip(previous).map(|(value, previous)| (value - previous).abs());
        let residual = changes.reduce(f64::max).filter(|_| *count > 0);
        *count += 1;
        let sample = IterateSample {
            stage_index: self.stage_index,
            is_binding: self.is_binding,
            unit: self.unit,
            count: *count,
            residual,
            values,
        };
        self.monitor.lock_observations().iterates.push(sample);
        update
    }

    fn stop_iterating(&mut self) {
        self.inner.stop_iterating();
    }

    fn get_commit(&self) -> Payload {
        self.inner.get_commit()
    }

    fn get_iterate(&self) -> &[f64] {
        self.inner.get_iterate()
    }

    fn save_state(&self) -> Payload {
        self.inner.save_state()
    }

    fn estimate_answer(&self, context: &Context<'_>, member: &Member<'_>) -> Option<Vec<f64>> {
        self.inner.estimate_answer(context, member)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_an_older_version_unless_a_corrupt_publisher_sent_it_to_a_new_iteration() {
        let (monitor, value, age) = (VersionMonitor::default(), Payload::default(), Default::default());
        let count_violations = |(serial, publisher, incarnation, sequence)| {
            let (publisher, version) = (NodeId(publisher), (Round(1), Version { incarnation, sequence }));
            monitor.check_samples(
                (0, true),
                0,
                serial,
                &[Sample { peer: 1, publisher, version, age, is_new: true, value: &value }],
            );
            monitor.take_violations(|node| node == NodeId(2)).len()
        };
        assert_eq!(
            [(0, 1, 5, 9), (0, 1, 5, 9), (0, 1, 6, 0), (0, 1, 5, 9), (1, 1, 5, 8), (2, 1, 5, 8)]
                .map(count_violations),
            [0, 1, 0, 1, 1, 0]
        );
        assert_eq!([(0, 2, 1, 9), (0, 2, 1, 8), (1, 2, 1, 7)].map(count_violations), [0, 1, 0]);
    }

    #[test]
    fn reports_a_lower_incarnation_in_a_later_round() {
        let (monitor, value, age) = (VersionMonitor::default(), &Payload::default(), Default::default());
        for (serial, round, incarnation) in [(0, 1, 6), (1, 2, 5)] {
            let version = (Round(round), Version { incarnation, sequence: 0 });
            let sample = Sample { peer: 1, publisher: NodeId(1), version, age, is_new: true, value };
            monitor.check_samples((0, true), 0, serial, &[sample]);
        }
        assert_eq!(monitor.take_violations(|_| false).len(), 1);
    }

    #[test]
    fn only_a_binding_round_goes_on_beside_a_later_round() {
        let (monitor, value) = (VersionMonitor::default(), &Payload::default());
        let steps = [(1, true, 0), (2, false, 0), (1, true, 0), (3, true, 0), (2, false, 1)];
        for (sequence, (round, is_binding, expected_count)) in (0..).zip(steps) {
            let version = (Round(round), Version { incarnation: 1, sequence });
            let sample = Sample {
                peer: 1,
                publisher: NodeId(1),
                version,
                age: Default::default(),
                is_new: true,
                value,
            };
            monitor.check_samples((0, is_binding), 0, round, &[sample]);
            assert_eq!(monitor.take_violations(|_| false).len(), expected_count, "step {sequence}");
        }
    }
}
