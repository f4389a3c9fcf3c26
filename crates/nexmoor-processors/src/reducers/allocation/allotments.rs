//! The processor `allotment`: what each group of devices may still get from an allocation until its next reset.
//!
//! A region's state is the sum of each group's shares since that reset. Input collection adds those up, so the
//! balances take no phase, and the allocation reads them as further caps.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::crypto::Digest;
use nexmoor_core::manifest::{Recurrence, Setting, StageSpec};
use nexmoor_core::stage::{
    Algorithm, Bounded, Context, Estimate, FinishedDevice, Member, Payload, PayloadValue, Query, Reduction,
    SettingError, Settings, StageError, StateElement, Stateful, Step, Survey,
};
use nexmoor_core::wire::StateStatus;
use nexmoor_core::{Mesh, NodeId, Reason, ZoneId};

use super::groups::parse_group;

pub(super) const PROCESSOR: &str = "allotment";
pub(super) const ALLOCATION_KEY: &str = "allocation";
const GROUPS_KEY: &str = "groups";
const EXPECTED_FORMAT: &str = "expected a list of [parameter name, [device name, ...], resets], each optionally followed \
    by the group's name and by the amount that it has used before the first cycle";
/// A balance is rounded down to a multiple of the reciprocal of this, which takes about 5 bytes.
const STEPS_PER_UNIT: f64 = 1e6;
/// Keeps the rounding of the sums from costing a whole step.
const ROUNDING_STEPS: f64 = 1e-3;

pub(super) struct Allotment {
    /// The index of the parameter that holds the amount.
    pub parameter_index: usize,
    /// The indexes of the group's devices, ascending.
    pub devices: Vec<usize>,
    resets: Recurrence,
    name: String,
    initial_usage: f64,
}

fn parse_allotment(mesh: &Mesh, setting: &Setting) -> Result<Allotment, String> {
    let Setting::List(items) = setting else { return Err(EXPECTED_FORMAT.into()) };
    let [Setting::Text(parameter), devices, Setting::Text(resets), rest @ ..] = &items[..] else {
        return Err(EXPECTED_FORMAT.into());
    };
    let (name, initial_usage) = match rest {
        [] => (parameter, 0.0),
        [Setting::Text(name)] => (name, 0.0),
        [Setting::Text(name), Setting::Number(usage)] if usage.is_finite() && *usage >= 0.0 => (name, *usage),
        _ => return Err(EXPECTED_FORMAT.into()),
    };
    let (parameter_index, devices) = parse_group(mesh, parameter, devices)?;
    let resets = resets.parse().map_err(|cause| format!("the resets of {parameter}: {cause}"))?;
    Ok(Allotment { parameter_index, devices, resets, name: name.clone(), initial_usage })
}

/// Returns the groups of the `allotment` stage of `settings`.
pub(super) fn read_allotments(settings: &mut Settings<'_>) -> Result<Vec<Allotment>, SettingError> {
    let allotments: Result<Vec<_>, _> = match settings.get_setting(GROUPS_KEY) {
        Some(Setting::List(items)) => {
            items.iter().map(|item| parse_allotment(settings.get_mesh(), item)).collect()
        }
        _ => Err(EXPECTED_FORMAT.into()),
    };
    let allotments = allotments.map_err(|cause| settings.build_error(GROUPS_KEY, cause))?;
    let mut names = BTreeMap::new();
    for Allotment { parameter_index, name, .. } in &allotments {
        if let Some(other) = names.insert(parameter_index, name) {
            let message = format!(
                "the groups {other} and {name} have the same parameter, which also names a group's usage"
            );
            return Err(settings.build_error(GROUPS_KEY, message));
        }
    }
    Ok(allotments)
}

/// Returns the balance of each group, from the finished pre-aggregation.
pub(super) fn decode_balances(payload: &Payload) -> Result<Vec<f64>, StageError> {
    Ok(Vec::<u64>::from_payload(payload)?.into_iter().map(|count| count as f64 / STEPS_PER_UNIT).collect())
}

/// Groups, ascending, each with its usage.
type Usages = Vec<(usize, f64)>;

struct Balances {
    stage_index: usize,
    allocation_index: usize,
    allotments: Vec<Allotment>,
    /// The groups of each device, the smallest first.
    device_groups: Vec<Vec<usize>>,
}

pub(in crate::reducers) fn build_allotment(
    mesh: &Mesh,
    spec: &StageSpec,
) -> Result<Arc<dyn Algorithm>, SettingError> {
    let (mut settings, workflow) = (Settings::new(mesh, spec), &mesh.get_manifest().workflow);
    let name = settings.require(ALLOCATION_KEY, Settings::get_text)?;
    let allocation_index = (workflow.find_stage_index(name))
        .filter(|index| workflow.stages[*index].processor == "allocation")
        .ok_or_else(|| {
            settings.build_error(ALLOCATION_KEY, format!("no stage {name} has the processor allocation"))
        })?;
    if !spec.upstream.is_empty() {
        return Err(settings.build_error("upstream", "the balances precede every other stage; remove it"));
    }
    let (allotments, mut device_groups) =
        (read_allotments(&mut settings)?, vec![Vec::new(); mesh.get_node_count()]);
    settings.refuse_unknown_keys()?;
    for (group, allotment) in allotments.iter().enumerate() {
        allotment.devices.iter().for_each(|device| device_groups[*device].push(group));
    }
    device_groups.iter_mut().for_each(|groups| groups.sort_by_key(|group| allotments[*group].devices.len()));
    let stage_index = workflow.find_stage_index(&spec.name).unwrap_or_default();
    Ok(Arc::new(Balances { stage_index, allocation_index, allotments, device_groups }))
}

impl Balances {
    /// Returns `usage`, or 0 if `group` has had a reset since the stored cycle. A clock that goes back resets nothing.
    fn apply_reset(&self, context: &Context<'_>, group: usize, usage: f64) -> f64 {
        let locate_period = |cycle: Option<u64>| {
            Some(
                self.allotments[group]
                    .resets
                    .locate_period(context.mesh.get_policy().get_cycle_start(cycle?).as_secs()),
            )
        };
        let periods =
            locate_period(context.cycle).zip(locate_period(context.get_state_cycle(self.stage_index)));
        if periods.is_some_and(|(current, stored)| current > stored) { 0.0 } else { usage }
    }

    fn list_usages(&self, member: &Member<'_>) -> impl Iterator<Item = (usize, f64)> {
        let usages = member.stored.get_elements(self.stage_index).iter().copied();
        self.device_groups[member.node.to_index()].iter().copied().zip(usages)
    }
}

impl Survey for Balances {
    fn maps_all_devices(&self) -> bool {
        true
    }

    fn map(&self, _: &Context<'_>, member: &Member<'_>) -> Result<Payload, StageError> {
        Ok(Usages::from_iter(self.list_usages(member)).to_payload())
    }

    fn merge(&self, _: &Context<'_>, terms: &[&Payload]) -> Result<Payload, StageError> {
        let mut totals = BTreeMap::<usize, f64>::new();
        for term in terms {
            Usages::from_payload(term)?
                .into_iter()
                .for_each(|(group, usage)| *totals.entry(group).or_default() += usage);
        }
        Ok(Usages::from_iter(totals).to_payload())
    }

    fn finish(&self, context: &Context<'_>, total: Payload) -> Result<Payload, StageError> {
        let name = &context.mesh.get_manifest().workflow.stages[self.stage_index].name;
        match context.state.statuses.get(self.stage_index) {
            Some(StateStatus::Lost) => {
                Err(StageError::new(Reason::StateLost, format!("the state of stage {name} is lost")))
            }
            Some(StateStatus::Pending) => Err(StageError::new(
                Reason::StatePending,
                format!("stage {name} lacks the last binding round"),
            )),
            _ => Ok(()),
        }?;
        let usages = BTreeMap::from_iter(Usages::from_payload(&total)?);
        let compute_balance = |(group, allotment): (usize, &Allotment)| {
            let usage = self.apply_reset(context, group, *usages.get(&group).ok_or("a group has no usage")?);
            Ok(
                ((context.get_parameter(allotment.parameter_index)? - usage) * STEPS_PER_UNIT
                    + ROUNDING_STEPS) as u64,
            )
        };
        let balances: Result<Vec<u64>, StageError> =
            self.allotments.iter().enumerate().map(compute_balance).collect();
        Ok(balances?.to_payload())
    }
}

impl Stateful for Balances {
    fn list_elements(&self, mesh: &Mesh, node: NodeId) -> Vec<StateElement> {
        let create_element = |group: &usize| {
            let Allotment { parameter_index, devices, initial_usage, .. } = &self.allotments[*group];
            StateElement {
                key: Digest::compute(
                    "allotment",
                    &mesh.get_manifest().workflow.parameters[*parameter_index].name,
                )
                .to_short(),
                initial: if devices[0] == node.to_index() { *initial_usage } else { 0.0 },
            }
        };
        self.device_groups[node.to_index()].iter().map(create_element).collect()
    }

    fn is_additive(&self) -> bool {
        true
    }

    fn list_evaluated_stages(&self) -> Vec<usize> {
        vec![self.allocation_index]
    }

    fn compute_elements(
        &self,
        context: &Context<'_>,
        device: &FinishedDevice<'_>,
    ) -> Result<Vec<f64>, StageError> {
        let share = match (device.evaluate_stage)(self.allocation_index) {
            Ok(estimate) => estimate.values.iter().sum(),
            Err(error) if error.reason == Reason::InProgress => return Err(error),
            // No valve has got a share.
            Err(_) => 0.0,
        };
        Ok(self
            .list_usages(device.member)
            .map(|(group, usage)| self.apply_reset(context, group, usage) + share)
            .collect())
    }
}

impl Algorithm for Balances {
    fn get_survey(&self) -> Option<&dyn Survey> {
        Some(self)
    }

    fn get_state(&self) -> Option<&dyn Stateful> {
        Some(self)
    }

    fn begin(&self, _: &Context<'_>, survey: Option<&Payload>) -> Result<Step, StageError> {
        Ok(Step::Done(survey.ok_or("the usages are missing")?.clone()))
    }

    fn reduce_cell(
        &self,
        _: &Context<'_>,
        _: &Query,
        _: ZoneId,
        _: &[Member<'_>],
        _: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        Err("the stage has no phase".into())
    }

    fn reduce_zone(
        &self,
        _: &Context<'_>,
        _: &Query,
        _: ZoneId,
        _: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        Err("the stage has no phase".into())
    }

    fn finish(&self, _: &Context<'_>, _: &Query, _: Payload) -> Result<Step, StageError> {
        Err("the stage has no phase".into())
    }

    fn evaluate(
        &self,
        _: &Context<'_>,
        result: &Payload,
        _: &Payload,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        let balances = decode_balances(result)?;
        let own = self.device_groups[member.node.to_index()].iter().filter_map(|group| balances.get(*group));
        Ok(Estimate::from_elements(&Vec::from_iter(own.copied().map(Bounded::from)), "certified"))
    }

    fn list_group_values(&self, _: &Context<'_>, result: &Payload) -> Vec<(String, Vec<f64>)> {
        let balances = decode_balances(result).unwrap_or_default();
        self.allotments
            .iter()
            .zip(balances)
            .map(|(allotment, balance)| (allotment.name.clone(), vec![balance]))
            .collect()
    }
}
